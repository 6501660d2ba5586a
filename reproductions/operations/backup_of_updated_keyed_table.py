"""Exits 1 if a keyed table that exceeds the frontend's memory, and is updated and compacted during its backup, is not restored as of one instant."""
from operator_support import *

ROW_COUNT, STATEMENT_ROW_COUNT = 60_000, 2_000
MEMORY = "frontend=192MB,log=256MB"
VIEW = "CREATE MATERIALIZED VIEW totals AS SELECT count(*), sum(version), count(*) FILTER (WHERE note = repeat(md5((id + version)::text), 32)) AS valid_count FROM shipments"


def has_bug():
    with create_backup_path() as backup_path:
        with SizedCluster("updated_keyed_source", 21900, MEMORY) as source:
            source.run_sql("CREATE TABLE shipments (id int PRIMARY KEY, version int, note text)")
            insert_series(source, "shipments", "n, 0, repeat(md5(n::text), 32)", ROW_COUNT, STATEMENT_ROW_COUNT)
            source.run_sql("DELETE FROM shipments WHERE id < 10")
            source.run_sql(VIEW)
            updated_counts, is_done = [0], threading.Event()

            def update_rows():
                first_id = len(updated_counts) * STATEMENT_ROW_COUNT % ROW_COUNT
                status = source.run_sql("UPDATE shipments SET version = version + 1, note = repeat(md5((id + version + 1)::text), 32)"
                                        f" WHERE id > {first_id} AND id <= {first_id + STATEMENT_ROW_COUNT}")
                updated_counts.append(updated_counts[-1] + int(status.split()[1]))

            def repeat_updates():
                while not is_done.is_set():
                    update_rows()

            while updated_counts[-1] < ROW_COUNT * 0.4:
                update_rows()
            first_index = len(updated_counts) - 1
            (thread := threading.Thread(target=repeat_updates)).start()
            status, output = run_on_frontend(source, "backup", backup_path)
            is_done.set()
            thread.join()
            print(f"exit status of backup: expected=0 actual={status} {output}")
            if status != 0:
                return True
        with SizedCluster("updated_keyed_target", 21900, MEMORY) as target:
            print(run_on_frontend(target, "restore", backup_path))
            actual = target.try_sql("SELECT * FROM totals")
            expected = [[(ROW_COUNT - 10, count, ROW_COUNT - 10)] for count in updated_counts[first_index:]]
            print(f"expected: one of {expected[0]} to {expected[-1]}\nactual: {actual}")
            return actual not in expected


run_main(has_bug)
