"""Measures a large table with a primary key in Termflow or PostgreSQL, and checks its content.

Run it in the checkout, with psql and pgbench on the path: measure.py termflow|postgres ROW_COUNT [SECONDS]
The servers' data is in a temporary directory. Termflow has three log servers of 8 GB.
"""

import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

PORT = 5700
FRONTEND_COUNT = 4
LOAD_STEP_ROW_COUNT = 100_000
BATCH_ROW_COUNT = 1_000
ROW = "{0}, 0, {0} % 1000, {0} % 977, 'status-' || {0} % 7, timestamptz '2027-01-01' + {0} * interval '1 second'"
ON_CONFLICT = "ON CONFLICT (id) DO UPDATE SET version = shipments.version + 1, status = excluded.status"


class Server:
    """The database under test, which is reached through psql and pgbench."""

    def __init__(self, directory: Path, is_termflow: bool) -> None:
        self.directory = directory
        self.is_termflow = is_termflow
        self.database = "termflow" if is_termflow else "postgres"
        self.ports = range(PORT, PORT + (FRONTEND_COUNT if is_termflow else 1))

    def control_cluster(self, command: str, *arguments: str) -> None:
        prefix = ["bin/termflow", "cluster", command, "--data-dir", str(self.directory / "data")]
        subprocess.run([*prefix, *arguments], check=True, stdout=subprocess.DEVNULL)

    def control_postgres(self, program: str, *arguments: str) -> None:
        path = Path(subprocess.check_output(["pg_config", "--bindir"], text=True).strip()) / program
        user = "postgres" if os.geteuid() == 0 else None
        command = [str(path), "-D", "data", *arguments]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL, cwd=self.directory, user=user)

    def start_server(self) -> None:
        if self.is_termflow:
            nodes = ["--workers", "2", "--coordinators", "3", "--log-servers", "3", "--frontends", str(FRONTEND_COUNT)]
            memory = "worker=2GB,log=8GB,frontend=2GB,coordinator=512MB"
            self.control_cluster("start", "--port", str(PORT), "--memory", memory, *nodes)
        else:
            self.directory.chmod(0o777)
            self.control_postgres("initdb", "-N", "-U", "termflow", "-A", "trust")
            options = f"-p {PORT} -k '' -c shared_buffers=8GB -c max_connections=400 -c max_wal_size=8GB -c jit=off"
            self.control_postgres("pg_ctl", "-l", "log", "-w", "-o", options, "start")

    def stop_server(self) -> None:
        if self.is_termflow:
            self.control_cluster("stop")
        else:
            self.control_postgres("pg_ctl", "-m", "immediate", "stop")

    def run_sql(self, statement: str) -> str:
        command = ["psql", "-XAtq", "-h", "127.0.0.1", "-p", str(PORT), "-U", "termflow", self.database]
        return subprocess.check_output([*command, "-c", statement], text=True).strip()

    def time_sql(self, label: str, statement: str) -> None:
        start = time.monotonic()
        self.run_sql(statement)
        print(f"{label}: {time.monotonic() - start:.2f} s", flush=True)

    def run_script(self, label: str, script: str, client_count: int, seconds: int, row_count: int = 1) -> int:
        """Prints the rate of rows, and returns the number of executions of script."""
        path = self.directory / "script.sql"
        path.write_text(script + "\n")
        ports = self.ports[:client_count]
        clients = ["-c", str(client_count // len(ports)), "-j", str(8 // len(self.ports)), "-T", str(seconds)]
        command = ["pgbench", "-n", "-M", "prepared", "-h", "127.0.0.1", "-U", "termflow", "-f", str(path), *clients]
        processes = [
            subprocess.Popen([*command, "-p", str(port), self.database], stdout=subprocess.PIPE, text=True)
            for port in ports
        ]
        output = "".join(process.communicate()[0] for process in processes)
        assert not any(process.returncode for process in processes), f"pgbench failed in {label}"
        rate = row_count * sum(map(float, re.findall(r"tps = ([0-9.]+)", output)))
        print(f"{label}, {client_count} clients: {rate:,.0f} rows/s", flush=True)
        return sum(map(int, re.findall(r"actually processed: (\d+)", output)))


def load_table(server: Server, row_count: int) -> None:
    server.run_sql(
        "CREATE TABLE shipments (id bigint PRIMARY KEY, version bigint, customer_id int, weight int,"
        " status text, created_at timestamptz)"
    )
    start = time.monotonic()
    for first_id in range(0, row_count, LOAD_STEP_ROW_COUNT):
        ids = f"generate_series({first_id}::bigint, {min(row_count, first_id + LOAD_STEP_ROW_COUNT) - 1}) i"
        server.run_sql(f"INSERT INTO shipments SELECT {ROW.format('i')} FROM {ids}")
    print(f"load: {row_count / (time.monotonic() - start):,.0f} rows/s", flush=True)


def measure_faults(server: Server) -> int:
    """Returns the number of updates."""
    update = "UPDATE shipments SET version = version + 1 WHERE id = 1"
    leader = server.run_sql("SELECT pid FROM termflow.nodes WHERE role = 'log' AND is_leader")
    os.kill(int(leader), signal.SIGKILL)
    server.time_sql("first write after SIGKILL of the leader", update)
    server.control_cluster("stop")
    server.control_cluster("start", "--port", str(PORT))
    server.time_sql("first write after a restart of all nodes", update)
    return 2


def measure_table(server: Server, row_count: int, seconds: int) -> None:
    load_table(server, row_count)
    key = f"\\set k random(0, {row_count - 1})\n"
    # Ascending keys keep concurrent statements of PostgreSQL from deadlocking.
    stride = row_count // BATCH_ROW_COUNT
    ids = f"(SELECT :k::bigint % {stride} + n * {stride}::bigint i FROM generate_series(0, {BATCH_ROW_COUNT - 1}) n) s"
    batch = f"{key}INSERT INTO shipments SELECT {ROW.format('i')} FROM {ids} {ON_CONFLICT};"
    single = f"{key}INSERT INTO shipments VALUES (:k, 0, 1, 1, 'late', now()) {ON_CONFLICT};"
    read = f"{key}SELECT id, status FROM shipments WHERE id = :k \\gset\n\\if :id != :k\n\\set wrong 1 / 0\n\\endif"

    server.run_script("warm-up of reads", read, 128, seconds // 4)
    server.run_script("reads by key", read, 128, seconds // 4)
    server.run_script("reads by key", read, 1, 2)
    server.time_sql("LIMIT 1", "SELECT * FROM shipments LIMIT 1")
    update_count = server.run_script("single upserts", single, 200, seconds // 4)
    update_count += BATCH_ROW_COUNT * server.run_script("warm-up of upserts", batch, 16, 3, BATCH_ROW_COUNT)
    update_count += BATCH_ROW_COUNT * server.run_script("scattered upserts", batch, 16, seconds, BATCH_ROW_COUNT)
    if server.is_termflow:
        update_count += measure_faults(server)
    totals = server.run_sql("SELECT count(*), sum(version) FROM shipments")
    assert totals == f"{row_count}|{update_count}", f"{totals} instead of {row_count}|{update_count}"
    print("the row count and the sum of versions are exact")


def main() -> None:
    directory = Path(tempfile.mkdtemp())
    server = Server(directory, sys.argv[1] == "termflow")
    server.start_server()
    try:
        measure_table(server, int(sys.argv[2]), int(sys.argv[3]) if len(sys.argv) > 3 else 40)
    finally:
        server.stop_server()
        shutil.rmtree(directory)


if __name__ == "__main__":
    main()
