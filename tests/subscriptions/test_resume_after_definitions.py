"""A subscriber cannot resume once the text of its query designates other rows."""

import contextlib

import psycopg
import pytest

from subscriptions.clients import CopySubscriber, flush_view, read_rows

REFUSED = psycopg.errors.ObjectNotInPrerequisiteState
SEARCH_PATH = "SET search_path = team, public"


def subscribe_query(cluster, query, epoch=None):
    connection = cluster.connect()
    connection.execute(SEARCH_PATH)
    return contextlib.closing(CopySubscriber(connection, f"({query})" + (f" FROM EPOCH {epoch}" if epoch else "")))


def read_snapshot(cluster, query):
    with subscribe_query(cluster, query) as subscriber:
        subscriber.read_epoch()
        return subscriber


def resume_subscription(cluster, connection, query, previous, view_name):
    """Returns the rows of the subscriber previous after it has caught up."""
    last_epoch = flush_view(connection, view_name)
    with subscribe_query(cluster, query, previous.epoch) as subscriber:
        subscriber.rows = previous.rows
        subscriber.read_until(last_epoch)
        return {row: count for row, count in subscriber.rows.items() if count}


@pytest.fixture
def view_name(connection, request):
    """The coordinator remembers the names of earlier tests' views, so each test has its own."""
    connection.execute("CREATE SCHEMA team")
    connection.execute(SEARCH_PATH)
    connection.execute("CREATE TABLE public.t (id int PRIMARY KEY, a int, b int)")
    connection.execute("INSERT INTO t VALUES (1, 1, 10), (2, 2, 20)")
    connection.execute("CREATE MATERIALIZED VIEW public.other AS TABLE t")
    return "resumed_" + request.node.name.partition("[")[2].removesuffix("]")


@pytest.mark.parametrize(
    ("statements_before", "statements_after"),
    [
        pytest.param(["CREATE team.{v} a", "CREATE public.{v} b"], ["DROP MATERIALIZED VIEW team.{v}"], id="dropped"),
        pytest.param(["CREATE public.{v} a"], ["CREATE team.{v} b"], id="shadowed"),
        pytest.param(["CREATE team.{v} a"], ["DROP MATERIALIZED VIEW team.{v}", "CREATE public.{v} b"], id="created"),
        pytest.param(
            ["CREATE public.{v} a", "CREATE team.{v}_next b"],
            ["ALTER MATERIALIZED VIEW {v}_next RENAME TO {v}"],
            id="renamed",
        ),
    ],
)
def test_name_resolves_to_another_schema(cluster, connection, view_name, statements_before, statements_after):
    def run_statements(statements):
        for statement in statements:
            command, name, *columns = statement.format(v=view_name).split()
            if command == "CREATE":
                connection.execute(f"CREATE MATERIALIZED VIEW {name} AS SELECT {columns[0]} AS n FROM t")
            else:
                connection.execute(statement.format(v=view_name))

    query = f"TABLE {view_name}"
    run_statements(statements_before)
    previous = read_snapshot(cluster, query)
    run_statements(statements_after)
    with pytest.raises(REFUSED, match="does not belong"):
        resume_subscription(cluster, connection, query, previous, view_name)


def test_view_of_another_schema_does_not_prevent_resuming(cluster, connection, view_name):
    connection.execute("CREATE MATERIALIZED VIEW team.kept AS TABLE t")
    previous = read_snapshot(cluster, "TABLE kept")
    connection.execute("CREATE MATERIALIZED VIEW public.kept AS SELECT id FROM t")
    connection.execute("UPDATE t SET a = 3")
    rows = resume_subscription(cluster, connection, "TABLE kept", previous, "kept")
    assert rows == read_rows(connection, "TABLE kept")


def test_columns_exchange_their_names(cluster, connection, view_name):
    query = "SELECT id, a FROM other"
    previous = read_snapshot(cluster, query)
    connection.execute("ALTER MATERIALIZED VIEW other RENAME a TO c")
    connection.execute("ALTER MATERIALIZED VIEW other RENAME b TO a")
    with pytest.raises(REFUSED, match="does not belong"):
        resume_subscription(cluster, connection, query, previous, "other")
    previous = read_snapshot(cluster, query)
    connection.execute("UPDATE t SET b = b + 1")
    assert resume_subscription(cluster, connection, query, previous, "other") == read_rows(connection, query)


def test_search_path_changes(cluster, connection, view_name):
    connection.execute("CREATE MATERIALIZED VIEW public.doubled AS SELECT a FROM t")
    connection.execute("CREATE MATERIALIZED VIEW team.doubled AS SELECT b FROM t")
    previous = read_snapshot(cluster, "TABLE public.doubled")
    with pytest.raises(REFUSED, match="does not belong"):
        resume_subscription(cluster, connection, "TABLE doubled", previous, "doubled")


def test_subscribers_keep_their_own_epoch_numbers(cluster, connection, view_name):
    connection.execute("CREATE MATERIALIZED VIEW successor AS SELECT count(*) FROM t")
    with subscribe_query(cluster, "TABLE successor") as earlier:
        earlier.read_epoch()
        connection.execute("ALTER MATERIALIZED VIEW other RENAME TO former")
        connection.execute("ALTER MATERIALIZED VIEW successor SET SCHEMA public")
        connection.execute("ALTER MATERIALIZED VIEW successor RENAME TO other")
        with subscribe_query(cluster, "TABLE other") as later:
            later.read_epoch()
            assert later.epoch - earlier.epoch > 10**9
            for row_id in range(3, 8):
                connection.execute("INSERT INTO t VALUES (%s)", [row_id])
                for subscriber in (earlier, later):
                    while not subscriber.read_epoch():
                        pass


def test_views_of_the_fourth_release_resume_until_a_search_path_can_differ(start_cluster, fourth_release):
    cluster = start_cluster(workers=1, release=fourth_release)
    cluster.run_sql("CREATE SCHEMA team; CREATE TABLE t (a int, b int); INSERT INTO t VALUES (1, 2)")
    cluster.run_sql("CREATE MATERIALIZED VIEW team.v AS SELECT a FROM t; CREATE MATERIALIZED VIEW v AS SELECT b FROM t")
    cluster.restart()
    cluster.run_sql("CALL termflow.finalize_upgrade()")
    previous = read_snapshot(cluster, "TABLE v")
    with cluster.connect() as connection:
        connection.execute("CREATE TABLE unrelated (id int)")
        assert resume_subscription(cluster, connection, "TABLE v", previous, "team.v") == {("1",): 1}
        connection.execute("DROP MATERIALIZED VIEW team.v")
        with pytest.raises(REFUSED, match="does not belong"):
            resume_subscription(cluster, connection, "TABLE v", previous, "v")
