"""Runs statements so that the outcomes of two servers can be compared."""

from collections import Counter

import psycopg


def fetch_outcome(connection: psycopg.Connection, statement: str) -> Counter | str:
    """Returns the multiset of rows as text, or the SQLSTATE of the error."""
    try:
        result = connection.execute(statement.encode(), prepare=False).pgresult
    except psycopg.Error as error:
        if error.sqlstate is None:
            raise
        return error.sqlstate
    assert result is not None
    columns = range(result.nfields)
    return Counter(tuple(result.get_value(row, column) for column in columns) for row in range(result.ntuples))
