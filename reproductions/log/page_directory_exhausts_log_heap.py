"""CRASH-14: the page directory of a table with long primary keys must not exhaust the log server's heap.

Keys that differ early take little memory. Keys that differ only at their end reach the limit and get 53200, and
DELETE and DROP TABLE release the memory.
"""
from operator_support import *

KEY_LENGTH, ROW_COUNT, STATEMENT_ROW_COUNT = 20_000, 3_000, 50


def insert_rows(cluster, table, pad_function, start):
    return cluster.try_sql(f"INSERT INTO {table} SELECT {pad_function}(lpad(number::text, 8, '0'), {KEY_LENGTH}, 'x'), number "
                           f"FROM generate_series({start + 1}, {start + STATEMENT_ROW_COUNT}) number", 60)


def fill_table(cluster, table, pad_function):
    """Returns the number of acknowledged rows and the last result."""
    cluster.run_sql(f"CREATE TABLE {table} (id text PRIMARY KEY, number int)")
    for start in range(0, ROW_COUNT, STATEMENT_ROW_COUNT):
        result = insert_rows(cluster, table, pad_function, start)
        if result.startswith("ERROR"):
            return start, result
    return ROW_COUNT, result


def has_bug():
    with NodeCluster("page-directory", 7800, heap_options={"LOG": ""}) as cluster:
        for node_id in ("c0", "w0", "f0"):
            cluster.launch_node(node_id)
        cluster.launch_log_group(["l0"], "--memory", "128MB")
        cluster.wait_for_nodes(cluster.processes, "ALIVE")
        row_count, result = fill_table(cluster, "common_prefix", "lpad")
        print(f"keys with a common prefix: {row_count} rows, {result}")
        if "primary key indexes" not in result:
            return True
        result = cluster.try_sql("SELECT count(*) FROM common_prefix", 60)
        assert result == [(row_count,)], result
        for end in range(STATEMENT_ROW_COUNT, 4 * STATEMENT_ROW_COUNT, STATEMENT_ROW_COUNT):
            cluster.run_sql(f"DELETE FROM common_prefix WHERE number <= {end}")
        result = insert_rows(cluster, "common_prefix", "lpad", row_count)
        assert not result.startswith("ERROR"), result
        cluster.run_sql("DROP TABLE common_prefix")
        row_count, result = fill_table(cluster, "distinct_prefix", "rpad")
        print(f"keys with distinct prefixes: {row_count} rows, {result}")
        return row_count != ROW_COUNT


run_main(has_bug)
