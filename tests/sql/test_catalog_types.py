"""An operation on a value of type "char" or oid has PostgreSQL's result, or is refused."""

import pytest

from sql.comparison import fetch_outcome

QUERIES = [
    """SELECT c = 'xyz' FROM (SELECT s::"char" AS c FROM t) AS q""",
    """SELECT coalesce(s::"char", 'abc') FROM t""",
    """SELECT s::"char" FROM t UNION SELECT 'abc'""",
    "SELECT greatest(n::oid, -5) FROM t",
]


@pytest.mark.open_bug("WRONG-105")
@pytest.mark.parametrize("query", QUERIES)
def test_other_operand_takes_the_catalog_type(query, connection, postgres):
    for server in (connection, postgres):
        server.execute("CREATE TABLE t (n int, s text)")
        server.execute("INSERT INTO t VALUES (1, 'x'), (NULL, NULL)")
    assert fetch_outcome(connection, query) in ("0A000", fetch_outcome(postgres, query))
