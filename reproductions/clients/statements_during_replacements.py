"""Exits 1 if a statement that names a view fails, or loses its write id, while that view is replaced again and again."""
import collections, itertools
from operator_support import *

DURATION_SECONDS = 30
DEFINITION = "MATERIALIZED VIEW totals WITH (rebuild = true) AS SELECT count(*) AS row_count FROM events"


def copy_rows(connection, _):
    with connection.cursor().copy("COPY (TABLE dependent) TO STDOUT") as rows:
        list(rows)


def insert_twice(connection, index):
    for _ in range(2):
        connection.execute(f"SET termflow.write_id = 'producer:{index}'")
        connection.execute(f"INSERT INTO copies SELECT {index} FROM totals")


def subscribe(_, index):
    with cluster.connect() as connection:
        result = connection.pgconn.exec_(b"COPY (SUBSCRIBE totals) TO STDOUT")
        connection.close()
        if result.status != psycopg.pq.ExecStatus.COPY_OUT:
            raise psycopg.Error(result.error_message.decode())


def create_action(*statements):
    return lambda connection, _: [connection.execute(statement) for statement in statements]


ACTIONS = {
    "replace": create_action("FLUSH" if IS_CONTROL else "CREATE OR REPLACE " + DEFINITION),
    "copy": copy_rows,
    "insert": insert_twice,
    "subscribe": subscribe,
    "flush": create_action("INSERT INTO events VALUES (1)", "FLUSH"),
    "block": create_action("BEGIN", "TABLE totals", "TABLE dependent", "COMMIT"),
    "comment": create_action("COMMENT ON MATERIALIZED VIEW totals IS 'text'"),
    "policy": create_action("ALTER MATERIALIZED VIEW dependent SET (on_error = 'skip')", "ALTER MATERIALIZED VIEW dependent RESET (on_error)"),
    "index": create_action("CREATE INDEX by_count ON dependent (row_count)", "DROP INDEX by_count"),
}


def repeat_action(name, deadline):
    with cluster.connect() as connection:
        for index in itertools.takewhile(lambda _: time.time() < deadline, itertools.count(1)):
            try:
                ACTIONS[name](connection, index)
                counts[name] += 1
            except psycopg.Error as error:
                errors[f"{name}: {error.sqlstate} {error}"] += 1
                connection.execute("ROLLBACK")
            time.sleep(0.05 if name in ("comment", "policy", "index") else 0)


def has_bug():
    with cluster:
        for statement in ["CREATE TABLE events (id int)", "CREATE TABLE copies (id int)", "CREATE " + DEFINITION,
                          "CREATE MATERIALIZED VIEW dependent AS TABLE totals"]:
            cluster.run_sql(statement)
        threads = [threading.Thread(target=repeat_action, args=(name, time.time() + DURATION_SECONDS)) for name in ACTIONS]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()
        duplicates = cluster.run_sql("SELECT id FROM copies GROUP BY id HAVING count(*) > 1")
    print(f"completed: {dict(counts)}\nexpected: no error and no duplicate\nerrors: {dict(errors)}\nduplicates: {duplicates}")
    check_setup(errors or counts["replace"] >= 5, "too few replacements")
    return bool(errors or duplicates)


cluster = Cluster("during_replacements", 21600, workers=2)
counts, errors = collections.Counter(), collections.Counter()
run_main(has_bug)
