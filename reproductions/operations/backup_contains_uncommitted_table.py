"""Exits 1 if a backup saves the internal table of a create-and-fill block whose COMMIT has not finished."""
from operator_support import *


def has_internal_table(cluster):
    return not isinstance(cluster.try_sql('EXPLAIN SELECT * FROM "loaded (replacement)"'), str)


def has_bug():
    with create_backup_path() as backup_path:
        with Cluster("uncommitted_table", 21530, workers=1, coordinators=3) as source:
            if not IS_CONTROL:
                source.signal_node("log-0", signal.SIGSTOP)
                writer = threading.Thread(target=source.try_sql, args=("BEGIN; CREATE TABLE loaded (id int); INSERT INTO loaded VALUES (1); COMMIT",))
                writer.start()
                check_setup(wait_until(lambda: has_internal_table(source), 20), "the block created no internal table")
                source.kill_nodes("frontend-0")
                writer.join()
                source.signal_node("log-0", signal.SIGCONT)
                source.start_node("frontend-0")
                check_setup(wait_until(lambda: has_internal_table(source), 60), "the internal table is gone")
            require_command(source, "backup", backup_path)
        with Cluster("uncommitted_table_target", 21530, workers=1) as target:
            require_command(target, "restore", backup_path)
            return has_internal_table(target)


run_main(has_bug)
