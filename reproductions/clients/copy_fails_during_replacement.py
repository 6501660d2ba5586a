"""Exits 1 if COPY ... TO or INSERT ... SELECT reports 42P01 for a view that CREATE OR REPLACE only replaces."""
from operator_support import *

DEFINITION = "CREATE OR REPLACE MATERIALIZED VIEW totals WITH (rebuild = true) AS SELECT n FROM events"
READS = [] if IS_CONTROL else ["COPY (TABLE totals) TO STDOUT", "COPY dependent TO STDOUT", "INSERT INTO reports TABLE totals"]
# Each entry has the statements of one client and its pause in seconds. The other clients make the race more likely.
CLIENTS = [([statement], 0.003) for statement in [DEFINITION, *READS, "TABLE dependent", "FLUSH", "TABLE termflow.views",
           "SELECT * FROM termflow.get_epoch('dependent')", "SELECT * FROM termflow.get_prefix('dependent')"]] + [
    (["BEGIN", "TABLE totals", "TABLE dependent", "COMMIT"], 0.003),
    (["CREATE INDEX dependent_n ON dependent (n)", "DROP INDEX dependent_n"], 0.3),
    (["COMMENT ON MATERIALIZED VIEW dependent IS 'x'"], 0.3),
    (["ALTER MATERIALIZED VIEW dependent SET (on_error = 'skip')"], 0.3)]


def has_bug():
    with Cluster("copy_during_replacement", 21480, workers=2, frontends=2) as cluster:
        for statement in ("CREATE TABLE events (n int)", "CREATE TABLE reports (n int)", "INSERT INTO events VALUES (1)", DEFINITION,
                          "CREATE MATERIALIZED VIEW dependent AS TABLE totals"):
            cluster.run_sql(statement)
        deadline, errors = time.time() + 35, []

        def repeat_statements(statements, pause_seconds, frontend_index):
            with cluster.connect(frontend_index) as connection:
                while time.time() < deadline and not errors:
                    try:
                        for statement in statements:
                            if statement.startswith("COPY"):
                                with connection.cursor().copy(statement) as copy:
                                    list(copy)
                            else:
                                connection.execute(statement)
                    except psycopg.errors.UndefinedTable as error:
                        errors.append(f"{statement}: {error}")
                    time.sleep(pause_seconds)

        def repeat_backup():
            while time.time() < deadline and not errors:
                with create_backup_path() as backup_path:
                    run_on_frontend(cluster, "backup", backup_path)

        threads = [threading.Thread(target=repeat_statements, args=(*client, index % 2)) for index, client in enumerate(CLIENTS)]
        threads.append(threading.Thread(target=repeat_backup))
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()
        print(f"errors={errors}")
        return bool(errors)


run_main(has_bug)
