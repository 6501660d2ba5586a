# Expected failure: WRONG-10
"""Exits 1 if a view that reads a table directly and through an older view has two different prefixes of it after retention removed rows."""
from recovery_support import *

with Cluster("two_prefixes", 17430, workers=3) as cluster:
    connection = cluster.connect()
    warnings = []
    connection.add_notice_handler(lambda notice: warnings.append(notice.message_primary))
    retention = "unlimited" if IS_CONTROL else "2 seconds"
    connection.execute(f"CREATE TABLE orders (id int, amount int) WITH (partitions = 1, retention = '{retention}')")
    connection.execute("CREATE MATERIALIZED VIEW order_ids AS SELECT id FROM orders")
    connection.execute("CREATE MATERIALIZED VIEW old_total AS SELECT sum(amount) AS total FROM orders")
    connection.execute("INSERT INTO orders SELECT n, 10 FROM generate_series(1, 100) n")
    if not IS_CONTROL:
        require_condition(wait_until(lambda: cluster.run_sql("SELECT count(*) FROM orders") == [(0,)], 60), "retention removes the rows")
    connection.execute("ALTER TABLE orders SET (retention = 'unlimited')")
    connection.execute("INSERT INTO orders SELECT n, 10 FROM generate_series(101, 105) n")
    connection.execute("CREATE MATERIALIZED VIEW new_total AS SELECT sum(amount) AS total FROM orders")
    # With its input views expanded, each query yields 0 on every prefix of the table.
    queries = {
        "table_and_view": "SELECT count(*) AS difference FROM (SELECT id FROM order_ids EXCEPT SELECT id FROM orders) missing",
        "view_and_view": "SELECT old_total.total - new_total.total AS difference FROM old_total, new_total",
    }
    wrong_count = 0
    for name, query in queries.items():
        warnings.clear()
        try:
            connection.execute(f"CREATE MATERIALIZED VIEW {name} AS {query}")
        except psycopg.Error as error:
            print(f"{name}: CREATE was refused with {error.sqlstate}, which is acceptable")
            continue
        with connection.transaction():
            prefix = connection.execute(f"SELECT input_name, start_offset, end_offset FROM termflow.get_prefix('{name}')").fetchall()
            rows = connection.execute(f"SELECT difference FROM {name}").fetchall()
        print(f"{name}: expected [(0,)], actual {rows}; reported prefix {prefix}; warnings {warnings}")
        wrong_count += rows != [(0,)]
sys.exit(wrong_count > 0)
