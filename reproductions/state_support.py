"""Measures how one statement affects the workers and an unrelated view."""

import threading
import time
from dataclasses import dataclass, field

MAX_STALENESS_MILLIS = 8000


@dataclass
class Observation:
    statement_result: object = None
    statement_seconds: float = 0
    max_staleness_millis: int = 0
    reset_causes: list = field(default_factory=list)
    dead_workers: set = field(default_factory=set)

    def has_interference(self):
        return self.max_staleness_millis > MAX_STALENESS_MILLIS or bool(self.reset_causes or self.dead_workers)

    def describe_interference(self):
        return (
            f"the unrelated view was up to {self.max_staleness_millis} ms stale; its resets: {self.reset_causes}; "
            f"workers reported DEAD: {sorted(self.dead_workers)}"
        )


def create_unrelated_view(connection, worker_count):
    """Creates a view with a task on every worker, over a table of its own."""
    connection.execute("CREATE TABLE heartbeats (id integer)")
    connection.execute(
        f"CREATE MATERIALIZED VIEW unrelated WITH (parallelism = {worker_count}) AS "
        "SELECT id, count(*) FROM heartbeats GROUP BY id"
    )


def observe_statement(cluster, statement, timeout_seconds):
    """Runs statement, and samples the view of create_unrelated_view until the statement returns."""
    observation = Observation()

    def run_statement():
        start_time = time.time()
        observation.statement_result = cluster.try_sql(statement, timeout_seconds)
        observation.statement_seconds = time.time() - start_time

    thread = threading.Thread(target=run_statement)
    with cluster.connect() as connection:
        thread.start()
        while thread.is_alive():
            connection.execute("INSERT INTO heartbeats VALUES (1)")
            staleness_millis = connection.execute(
                "SELECT staleness_ms FROM termflow.views WHERE view_name = 'unrelated'"
            ).fetchone()[0]
            observation.max_staleness_millis = max(observation.max_staleness_millis, staleness_millis)
            dead_rows = connection.execute(
                "SELECT node_id FROM termflow.nodes WHERE role = 'worker' AND state = 'DEAD'"
            )
            observation.dead_workers.update(row[0] for row in dead_rows)
            thread.join(0.5)
        causes = connection.execute(
            "SELECT cause FROM termflow.resets WHERE view_name = 'unrelated' AND cause <> 'rebalance'"
        )
        observation.reset_causes = [row[0] for row in causes]
    return observation
