"""A copy counts only on the node that it was meant for, also if that node's name resolves to another one."""

import contextlib

import psycopg

from durability.named_nodes import NamedCluster
from harness import wait_until


def test_checkpoint_reaches_the_second_worker(tmp_path, output_directory):
    cluster = NamedCluster(tmp_path, output_directory, worker_count=2)
    for worker_id in cluster.worker_ids:
        cluster.set_records(worker_id, dict.fromkeys(cluster.worker_ids, worker_id))
    with cluster:
        cluster.run_sql("CREATE TABLE events (id int)")
        cluster.run_sql("INSERT INTO events VALUES (1)")
        create_view = "CREATE MATERIALIZED VIEW IF NOT EXISTS ids WITH (parallelism = 1) AS TABLE events"

        def count_holders():
            return sum(any(tmp_path.glob(f"{worker_id}/checkpoints/*")) for worker_id in cluster.worker_ids)

        with contextlib.suppress(psycopg.errors.QueryCanceled):
            cluster.run_sql(create_view, 8)
            assert count_holders() == 2, "the view has committed with one copy"
        for worker_id in cluster.worker_ids:
            cluster.set_records(worker_id, {})
        assert wait_until(lambda: cluster.run_sql(create_view) and cluster.run_sql("TABLE ids") == [(1,)], 90)
        assert count_holders() == 2
