"""Measures a snapshot, and the staleness of a view while pgbench updates its PostgreSQL table."""

import os
import statistics
import subprocess
import time
from pathlib import Path

import pytest

from sources.database import Replication

ROW_COUNT = 1_000_000
ROWS_PER_TRANSACTION = 100
WARM_UP_SECONDS = 20
MEASURED_SECONDS = 30
SUMMARY = "SELECT sum(version) AS changes, max(changed_at) AS latest FROM shipments"


def read_cpu_seconds(replication: Replication) -> dict[str, float]:
    def read_process(pid: int) -> float:
        fields = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()
        return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")

    return {node: read_process(replication.cluster.find_pid(node)) for node in replication.cluster.list_nodes()}


@pytest.mark.on_request("a benchmark")
@pytest.mark.timing
@pytest.mark.parametrize("rate", [25_000, 50_000, 100_000])
def test_rate(replication: Replication, rate: int, tmp_path: Path) -> None:
    server = replication.server
    server.run_sql(f"""
        CREATE TABLE shipments (id int PRIMARY KEY, status text, weight numeric(8,2), version int,
            changed_at timestamptz) WITH (fillfactor = 50);
        INSERT INTO shipments SELECT id, 'status ' || id % 7, id / 100.0, 0 FROM generate_series(1, {ROW_COUNT}) id""")
    start = time.monotonic()
    replication.create_source("shipments")
    print(f"snapshot of {ROW_COUNT} rows: {time.monotonic() - start:.1f} s")
    replication.run_sql(f"CREATE MATERIALIZED VIEW summary AS {SUMMARY}")
    script = tmp_path / "update.sql"
    script.write_text(
        f"\\set first random(0, {ROW_COUNT // ROWS_PER_TRANSACTION - 1}) * {ROWS_PER_TRANSACTION}\n"
        "UPDATE shipments SET version = version + 1, changed_at = now()"
        f" WHERE id > :first AND id <= :first + {ROWS_PER_TRANSACTION}"
    )
    options = f"-n -c 2 -M prepared -R {rate // ROWS_PER_TRANSACTION} -T {WARM_UP_SECONDS + MEASURED_SECONDS + 1}"
    target = f"postgresql://termflow@127.0.0.1:{server.port}/termflow"
    command = [f"{server.bin_directory}/pgbench", *options.split(), "-f", str(script), target]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL), replication.cluster.connect() as reader:
        time.sleep(WARM_UP_SECONDS)
        cpu_before, end = read_cpu_seconds(replication), time.monotonic() + MEASURED_SECONDS
        samples = []
        while time.monotonic() < end:
            changes, latest = reader.execute("TABLE summary").fetchone()
            samples.append((changes, 1000 * (time.time() - latest.timestamp())))
            time.sleep(0.02)
        cpu_after = read_cpu_seconds(replication)
    replication.wait_for_rows("TABLE summary", server.run_sql(SUMMARY))
    percentiles = statistics.quantiles([age for _, age in samples], n=100)
    print(f"{(samples[-1][0] - samples[0][0]) / MEASURED_SECONDS:.0f} changes/s")
    print(f"age of the view's newest change: p50 {percentiles[49]:.0f} ms, p99 {percentiles[98]:.0f} ms")
    print("cores:", {node: round((cpu_after[node] - cpu_before[node]) / MEASURED_SECONDS, 2) for node in cpu_after})
