"""A writer and a reader that run during an upgrade. The reader checks every answer, and times every write."""

import threading
import time
from collections import Counter
from collections.abc import Callable
from typing import Any

import psycopg

from history_support import NodeCluster, is_retryable

ROWS_PER_WRITE = 500
KEY_COUNT = 50
REGION_COUNT = 7
INTERVAL_SECONDS = 0.05
RETRY_TIMEOUT_SECONDS = 60
SLOW_WRITE_SECONDS = 0.8

# Each view has the columns (k, row_count, total). The function maps a row's key to its group.
VIEWS: dict[str, tuple[str, Callable[[int], int]]] = {
    "key_sums": ("SELECT k, count(*) AS row_count, sum(v) AS total FROM events GROUP BY k", lambda key: key),
    "region_sums": (
        "SELECT region AS k, count(*) AS row_count, sum(v) AS total FROM events JOIN regions USING (k) GROUP BY 1",
        lambda key: key % REGION_COUNT,
    ),
    "parity_sums": (
        "SELECT k % 2 AS k, sum(row_count)::bigint AS row_count, sum(total) AS total FROM key_sums GROUP BY 1",
        lambda key: key % 2,
    ),
}
ROW_COUNTS_BY_KEY = Counter(index * index % KEY_COUNT for index in range(ROWS_PER_WRITE))


def compute_expected_rows(view_name: str, write_count: int) -> list[tuple[int, int, int]]:
    """All rows of write n have the value n."""
    row_counts: Counter[int] = Counter()
    for key, row_count in ROW_COUNTS_BY_KEY.items():
        row_counts[VIEWS[view_name][1](key)] += row_count
    value_sum = write_count * (write_count + 1) // 2
    return sorted((group, count * write_count, count * value_sum) for group, count in row_counts.items() if write_count)


class FailoverClient:
    """Repeats a statement on the other frontend after a retryable error."""

    def __init__(self, cluster: NodeCluster, frontend_index: int) -> None:
        self.cluster = cluster
        self.frontend_index = frontend_index
        self.connection: psycopg.Connection | None = None

    def run_sql(self, statement: str) -> list[Any]:
        deadline = time.monotonic() + RETRY_TIMEOUT_SECONDS
        while True:
            try:
                self.connection = self.connection or self.cluster.connect(self.frontend_index)
                cursor = self.connection.execute(statement.encode())
                return cursor.fetchall() if cursor.description else []
            except psycopg.Error as error:
                if not is_retryable(error.sqlstate) or time.monotonic() > deadline:
                    raise
                self.close_connection()
                self.frontend_index = 1 - self.frontend_index

    def close_connection(self) -> None:
        if self.connection:
            self.connection.close()
        self.connection = None


class Workload:
    def __init__(self, cluster: NodeCluster) -> None:
        self.cluster = cluster
        self.write_start_times: list[float] = []
        self.visible_write_counts = dict.fromkeys(VIEWS, 0)
        # (start time of a write, seconds until a read of one view has contained it)
        self.delays: list[tuple[float, float]] = []
        self.failures: list[Exception] = []
        self.is_stopped = threading.Event()
        steps = (self.write_rows, self.check_views)
        self.threads = [threading.Thread(target=self.repeat_step, args=item) for item in enumerate(steps)]

    def __enter__(self) -> "Workload":
        self.cluster.run_sql("CREATE TABLE events (k int, v int)")
        self.cluster.run_sql("CREATE TABLE regions (k int PRIMARY KEY, region int)")
        self.cluster.run_sql(f"INSERT INTO regions SELECT k, k % {REGION_COUNT} FROM generate_series(0, {KEY_COUNT}) k")
        for view_name, (query, _) in VIEWS.items():
            self.cluster.run_sql(f"CREATE MATERIALIZED VIEW {view_name} AS {query}")
        for thread in self.threads:
            thread.start()
        return self

    def __exit__(self, *_: object) -> None:
        self.is_stopped.set()
        for thread in self.threads:
            thread.join()
        if self.failures:
            raise self.failures[0]

    def repeat_step(self, frontend_index: int, step: Callable[[FailoverClient], None]) -> None:
        client = FailoverClient(self.cluster, frontend_index)
        try:
            while not self.is_stopped.wait(INTERVAL_SECONDS):
                step(client)
        except Exception as failure:
            self.failures.append(failure)
        finally:
            client.close_connection()

    def write_rows(self, client: FailoverClient) -> None:
        self.write_start_times.append(time.monotonic())
        number = len(self.write_start_times)
        client.run_sql(
            f"SET termflow.write_id = 'upgrade:{number}';"
            f"INSERT INTO events SELECT n * n % {KEY_COUNT}, {number} FROM generate_series(0, {ROWS_PER_WRITE - 1}) n"
        )

    def check_views(self, client: FailoverClient) -> None:
        for view_name, previous_count in self.visible_write_counts.items():
            rows = sorted(client.run_sql(f"TABLE {view_name}"))
            write_count = sum(row[1] for row in rows) // ROWS_PER_WRITE
            if write_count < previous_count or rows != compute_expected_rows(view_name, write_count):
                raise AssertionError(f"{view_name} had {previous_count} writes, and now has the rows {rows}")
            now = time.monotonic()
            self.delays += [(start, now - start) for start in self.write_start_times[previous_count:write_count]]
            self.visible_write_counts[view_name] = write_count

    def has_visible_writes(self, write_count: int) -> bool:
        return min(self.visible_write_counts.values()) >= write_count

    def list_delays(self, first_start_time: float) -> list[float]:
        return [delay for start, delay in self.delays if start >= first_start_time]

    def describe_slow_writes(self) -> dict[str, float]:
        """Returns the longest delay for each second of the wall clock, which the nodes' logs use."""
        clock_offset = time.time() - time.monotonic()
        return {
            time.strftime("%H:%M:%S", time.localtime(start + clock_offset)): round(delay, 2)
            for start, delay in sorted(self.delays, key=lambda entry: entry[1])
            if delay > SLOW_WRITE_SECONDS
        }
