# Expected failure: LOSS-7
"""Exits 1 if a backup of a keyed table with wide rows succeeds, but a cluster with the same memory cannot restore it."""
from operator_support import *

ROW_COUNT = 1000
VALUE_BYTES = int(os.environ.get("VALUE_BYTES", 100_000))
CHECK_QUERY = "SELECT count(*), sum(length(body)) FROM documents"


def has_bug():
    with create_backup_path() as backup_path:
        with Cluster("wide_keyed_source", 21200, workers=1, heap_options={"FRONTEND": "-Xmx1g", "LOG": "-Xmx1g"}) as source:
            source.run_sql(f"CREATE TABLE documents (id int {'' if IS_CONTROL else 'PRIMARY KEY'}, body text)")
            with source.connect() as connection:
                for first_id in range(0, ROW_COUNT, 20):
                    with connection.cursor().copy("COPY documents FROM STDIN") as copy:
                        for row_id in range(first_id, first_id + 20):
                            copy.write_row((row_id, os.urandom(VALUE_BYTES // 2).hex()))
            print(require_command(source, "backup", backup_path))
        with Cluster("wide_keyed_target", 21200, workers=1, heap_options={"FRONTEND": "-Xmx1g", "LOG": "-Xmx1g"}) as target:
            status, output = run_on_frontend(target, "restore", backup_path)
            expected, actual = [(ROW_COUNT, ROW_COUNT * VALUE_BYTES)], target.try_sql(CHECK_QUERY)
            print(f"restore exited with {status}: {output}\nexpected={expected} actual={actual}")
            return status != 0 or actual != expected


run_main(has_bug)
