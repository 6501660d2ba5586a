# Expected failure: HANG-8
"""Exits 1 if one corrupt bit in a segment of the log leader stops retention, and the removal of dropped tables, for other tables."""
from harness import *
from log_support import *

with Cluster("corrupt_retention", 17460, workers=1, log_servers=3) as cluster:
    cluster.run_sql("CREATE TABLE archive (id int, note text) WITH (partitions = 1)")
    with cluster.connect() as connection:
        # Statements under 64 KiB are stored in the segments, and 32 MiB of them close the first segment.
        for index in range(700):
            connection.execute("INSERT INTO archive VALUES (%s, %s)", [index, os.urandom(28000).hex()])
    leader = get_leader(cluster)
    segments = list_files(cluster, leader, "partitions/*/*.segment")
    require_result(len(segments) > 1, "no closed segment")
    if not IS_CONTROL:
        flip_bit(segments[0], 16)
    cluster.run_sql("ALTER TABLE archive SET (retention = '30 days')")
    cluster.run_sql("CREATE TABLE recent (id int) WITH (retention = '2 seconds')")
    cluster.run_sql("INSERT INTO recent VALUES (1)")
    cluster.run_sql("CREATE TABLE dropped (note text)")
    cluster.run_sql("INSERT INTO dropped SELECT md5(i::text) FROM generate_series(1, 200000) i")
    cluster.run_sql("DROP TABLE dropped")
    def get_state():
        return {"recent_row_count": cluster.run_sql("SELECT count(*) FROM recent")[0][0],
                "dropped_row_file_count": sum(len(list_files(cluster, node, "rows/*.rows")) for node in cluster.list_nodes("log"))}
    expected = {"recent_row_count": 0, "dropped_row_file_count": 0}
    wait_until(lambda: get_state() == expected, 40, 1)
    actual = get_state()
    print("archive:", cluster.try_sql("SELECT count(*) FROM archive"))
    print([line for line in read_node_log(cluster, leader).splitlines() if "Retention" in line][-1:])
print(f"expected: {expected}\nactual after up to 40 s: {actual}")
sys.exit(actual != expected)
