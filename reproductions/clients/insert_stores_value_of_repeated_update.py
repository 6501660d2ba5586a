"""An INSERT ... SELECT with a write id stores a value that an earlier UPDATE of its query never committed (WRONG-54).

The INSERT computes its rows from a dry run of the UPDATE. Its write id then commits the UPDATE, which conflicts and runs
again with another result. The INSERT keeps the rows of the first run, so clients that each increment a counter and store
its value get equal numbers. With --control the INSERT has no write id.
"""
from concurrent.futures import ThreadPoolExecutor
from operator_support import *

CLIENT_COUNT, QUERY_COUNT = 4, 50


def allocate_numbers(cluster, client_index):
    with cluster.connect() as connection:
        for sequence in range(1, QUERY_COUNT + 1):
            setting = "" if IS_CONTROL else f"SET termflow.write_id = 'client-{client_index}:{sequence}';"
            # 40001 means that the query changed nothing.
            with contextlib.suppress(psycopg.errors.SerializationFailure):
                connection.execute(f"UPDATE numbers SET value = value + 1 WHERE id = 0; {setting}"
                                   f"INSERT INTO numbers SELECT {client_index * QUERY_COUNT + sequence}, value FROM numbers WHERE id = 0")


def has_bug():
    with Cluster("repeated-update", 7400, workers=1) as cluster:
        cluster.run_sql("CREATE TABLE numbers (id int PRIMARY KEY, value int)")
        cluster.run_sql("INSERT INTO numbers VALUES (0, 0)")
        with ThreadPoolExecutor(CLIENT_COUNT) as executor:
            list(executor.map(lambda client_index: allocate_numbers(cluster, client_index), range(CLIENT_COUNT)))
        [(row_count, distinct_count)] = cluster.run_sql("SELECT count(*), count(DISTINCT value) FROM numbers WHERE id > 0")
        check_setup(row_count > QUERY_COUNT, f"only {row_count} queries succeeded")
        print(f"expected: {row_count} distinct numbers\nactual: {distinct_count}")
        return distinct_count != row_count


run_main(has_bug)
