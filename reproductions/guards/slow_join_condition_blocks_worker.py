"""Exits 1 if a slow call in a join condition, in HAVING or on a failing row delays an unrelated view, or changes a result."""
from guards_support import *

PATTERN = "damaged" if IS_CONTROL else r"(\w+\W+){1,60}damaged"
QUERIES = {
    "hash_join": "SELECT r.id, s.id AS match FROM reports r LEFT JOIN searches s ON r.kind = s.id AND r.body ~ s.pattern",
    "lookup_join": "SELECT r.id, k.id AS match FROM reports r LEFT JOIN kinds k ON r.kind = k.id AND r.body ~ k.pattern",
    "filtered_groups": f"SELECT id, min(title) FROM reports GROUP BY id HAVING max(body) ~ '{PATTERN}'",
    "failing_row": f"SELECT id, 1 / (body ~ '{PATTERN}')::int FROM reports",
}
EXPECTED_ROWS = {"hash_join": [(1, None), (2, 1)], "lookup_join": [(1, None), (2, 1)], "filtered_groups": [(2, "b")], "failing_row": [(2, 1)]}

with Cluster("slow_join_condition", 17360, workers=1) as cluster:
    cluster.run_sql("CREATE TABLE reports (id int PRIMARY KEY, kind int, title text, body text)")
    for table, constraint in (("searches", ""), ("kinds", "PRIMARY KEY")):
        cluster.run_sql(f"CREATE TABLE {table} (id int {constraint}, pattern text)")
        cluster.run_sql(f"INSERT INTO {table} VALUES (1, '{PATTERN}')")
    for name, query in QUERIES.items():
        cluster.run_sql(f"CREATE MATERIALIZED VIEW {name} WITH (on_error = 'skip') AS {query}")
    unrelated_view = UnrelatedView(cluster)
    cluster.run_sql("INSERT INTO reports VALUES (1, 1, 'a', repeat(' the pallet arrived on time', 60000)), (2, 1, 'b', 'it is damaged')")
    run_with_deadline(cluster, "FLUSH", 120)
    delay_seconds = unrelated_view.get_max_delay_seconds()
    rows = {name: run_with_deadline(cluster, f"SELECT * FROM {name} ORDER BY id") for name in QUERIES}
    unrelated_view.stop()
print(f"expected: a delay of at most {MAX_EXTRA_DELAY_SECONDS} s, {EXPECTED_ROWS}\nactual:   {delay_seconds} s, {rows}")
sys.exit(delay_seconds > MAX_EXTRA_DELAY_SECONDS or rows != EXPECTED_ROWS)
