# Expected failure: PROMISE-884
"""Exits 1 if the copy of a partition that does not fit its target group stops the writes to another table there.

With --control, the partition fits.
"""

import time

from operator_support import IS_CONTROL, NodeCluster, check_setup, run_main

TARGET_IDS = ["l3", "l4", "l5"]
# It leaves about 150 MiB above the reserve of a disk of 1 GiB.
FILLER_BYTES = 360 << 20
STATEMENT_COUNT = 2 if IS_CONTROL else 12
OBSERVATION_SECONDS = 15
INSERT_NOTES = "INSERT INTO {} SELECT repeat(md5(n::text), 300) FROM generate_series(1, {}) n"


def has_bug():
    with NodeCluster("oversized_move", 25000) as cluster:
        cluster.launch_cluster(["l0"])
        cluster.launch_log_group(TARGET_IDS, "--join", "--disk", "1GB")
        cluster.wait_for_nodes(TARGET_IDS, "DRAINING")
        cluster.run_sql("CALL termflow.add_log_group('l3')", 90)
        # The table with id T starts in group T mod 2.
        cluster.run_sql("CREATE TABLE orders (note text) WITH (partitions = 1)")
        cluster.run_sql("CREATE TABLE archive (note text) WITH (partitions = 1)")
        for _ in range(STATEMENT_COUNT):
            cluster.run_sql(INSERT_NOTES.format("archive", 2000))
        for node_id in TARGET_IDS:
            with open(cluster.get_node_directory(node_id) + "/filler", "w") as filler:
                filler.truncate(FILLER_BYTES)
        time.sleep(2)
        check_setup(cluster.try_sql(INSERT_NOTES.format("orders", 500)) == "INSERT 0 500", "the target is full")

        print(cluster.try_sql("CALL termflow.remove_log_group('l0')", 20))
        results = []
        for _ in range(OBSERVATION_SECONDS):
            results.append(cluster.try_sql(INSERT_NOTES.format("orders", 500)))
            time.sleep(1)
        errors = [result for result in results if result.startswith("ERROR")]
        print(f"{len(errors)} of {len(results)} writes to orders failed: {errors[-1:]}")
        return results[-1].startswith("ERROR")


run_main(has_bug)
