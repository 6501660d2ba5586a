"""Deploys, changes, backs up, loses, restores and upgrades a cluster under load, while retention removes its rows."""

import contextlib
import threading

import pytest

from harness import wait_until
from upgrades.test_rolling_upgrade import (
    CURRENT_BUILD,
    TIMEOUT_SECONDS,
    get_active_version,
    restart_node,
    run_command,
    start_node,
)
from upgrades.workload import FailoverClient

TRUCK_COUNT = 100
RECENT = "FROM pings WHERE sent_at > now() - interval '2 seconds' GROUP BY truck"
DEPLOYMENT = [
    "odometer AS SELECT truck, max(step) step, count(*) ping_count, sum(meters) meters FROM pings GROUP BY truck",
    f"activity AS SELECT truck, max(step) AS recent_step {RECENT}",
]
JOINED_VIEWS = [
    f"counts AS SELECT truck, count(*) AS recent_count {RECENT}",
    "board AS SELECT * FROM odometer LEFT JOIN activity USING (truck) LEFT JOIN counts USING (truck)",
]


class Load:
    """Step n adds n + truck meters to each truck, so an all-time total follows from the last step."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.step = 0
        self.read_step = 0
        self.queries = ["SELECT truck, step, ping_count, meters, step FROM odometer"]
        self.failures = []

    @contextlib.contextmanager
    def run(self):
        is_stopped = threading.Event()

        def repeat_action(action, frontend_index):
            client = FailoverClient(self.cluster, frontend_index)
            try:
                while not is_stopped.wait(0.02):
                    action(client)
            except Exception as failure:
                self.failures.append(failure)
            client.close_connection()

        threads = [
            threading.Thread(target=repeat_action, args=pair) for pair in ((self.write_step, 0), (self.check_totals, 1))
        ]
        for thread in threads:
            thread.start()
        try:
            yield
        finally:
            is_stopped.set()
            for thread in threads:
                thread.join()
        assert self.failures == []

    def write_step(self, client):
        step = self.step + 1
        rows = f"SELECT {step}, truck, {step} + truck, now() FROM generate_series(1, {TRUCK_COUNT}) truck"
        client.run_sql(f"SET termflow.write_id = 'gps:{step}'; INSERT INTO pings {rows}")
        self.step = step

    def check_totals(self, client):
        steps = []
        for query in list(self.queries):
            rows = sorted(client.run_sql(query))
            step = rows[0][1] if rows else 0
            trucks = range(1, TRUCK_COUNT + 1) if rows else []
            assert rows == [(truck, step, step, step * (step + 1) // 2 + step * truck, step) for truck in trucks], query
            steps.append(step)
        self.read_step = min(steps)

    def wait_for_removal(self):
        """Returns when retention has removed a new step, and every checked view contains it."""
        step = self.step + 1
        query = f"SELECT count(*) FROM pings WHERE step <= {step}"
        assert wait_until(lambda: self.failures or self.read_step >= step, TIMEOUT_SECONDS)
        assert wait_until(lambda: self.failures or self.cluster.retry_sql(query) == [(0,)], TIMEOUT_SECONDS)
        assert self.failures == []


def deploy_views(cluster, definitions):
    for definition in definitions:
        cluster.run_sql(f"CREATE OR REPLACE MATERIALIZED VIEW {definition}", TIMEOUT_SECONDS)


@pytest.mark.cpu_load(4)
@pytest.mark.memory(8)
def test_life_cycle(start_network_cluster, next_build, tmp_path):
    cluster = start_network_cluster(worker_count=3, java_options="-XX:TieredStopAtLevel=1")
    node_ids = cluster.list_nodes()
    cluster.run_sql(
        "CREATE TABLE pings (step int, truck int, meters int, sent_at timestamptz) WITH (retention = '3 s')"
    )
    deploy_views(cluster, DEPLOYMENT)
    replaced_input = f"activity AS SELECT truck, max(step) AS recent_step, max(meters) AS top {RECENT}"
    load = Load(cluster)

    with load.run():
        load.wait_for_removal()
        deploy_views(cluster, DEPLOYMENT + JOINED_VIEWS)
        load.queries.append("SELECT truck, step, ping_count, meters, coalesce(recent_step, step) FROM board")
        load.wait_for_removal()
        deploy_views(cluster, [replaced_input])
        load.wait_for_removal()
        saved_step = load.step
        backup = run_command(cluster, CURRENT_BUILD, "backup", tmp_path / "backup")
        assert backup.returncode == 0, backup.stderr

    cluster.kill_nodes(*node_ids)
    for node_id in node_ids:
        cluster.clear_directory(node_id)
        start_node(cluster, node_id, CURRENT_BUILD)
    assert cluster.wait_until_alive(TIMEOUT_SECONDS)
    restore = run_command(cluster, CURRENT_BUILD, "restore", tmp_path / "backup")
    assert restore.returncode == 0, restore.stderr
    [(restored_step,)] = cluster.run_sql("SELECT max(step) FROM board")
    assert restored_step >= saved_step
    load.step, load.read_step = restored_step - 1, 0  # The producer repeats the last saved write.

    with load.run():
        deploy_views(cluster, [DEPLOYMENT[0], replaced_input, JOINED_VIEWS[0]])
        load.wait_for_removal()
        old_version = get_active_version(cluster)
        for node_id in node_ids:
            restart_node(cluster, node_id, next_build)
        assert run_command(cluster, next_build, "finalize-upgrade").returncode == 0
        assert get_active_version(cluster) == old_version + 1
        deploy_views(cluster, DEPLOYMENT)
        load.wait_for_removal()

    cluster.run_sql("FLUSH", TIMEOUT_SECONDS)
    load.check_totals(FailoverClient(cluster, 0))
    assert load.read_step == load.step
