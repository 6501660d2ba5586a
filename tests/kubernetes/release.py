"""A release of the chart whose pods run, and a writer that counts what it has written."""

import concurrent.futures
import contextlib
import random
import subprocess
import threading
import time
from pathlib import Path
from typing import Any

import psycopg

from harness import wait_until
from kubernetes.control_plane import APPS_PATH, CORE_PATH, NAMESPACE, RELEASE, ControlPlane
from kubernetes.kubelet import Kubelet

SQL_HOST = f"{RELEASE}.{NAMESPACE}.svc"
TIMEOUT_SECONDS = 400
MEMORY_MIB = {"coordinator": 256, "log": 512, "worker": 384, "frontend": 384}


def is_pod_ready(pod: Any) -> bool:
    conditions = {condition["type"]: condition["status"] for condition in pod["status"].get("conditions", [])}
    return conditions.get("Ready") == "True" and "deletionTimestamp" not in pod["metadata"]


def is_rolled_out(stateful_set: Any) -> bool:
    status, replica_count = stateful_set["status"], stateful_set["spec"]["replicas"]
    return status.get("observedGeneration") == stateful_set["metadata"]["generation"] and all(
        status.get(field) == replica_count for field in ("replicas", "updatedReplicas", "readyReplicas")
    )


class Release:
    def __init__(self, control_plane: ControlPlane, kubelet: Kubelet, credentials_directory: Path) -> None:
        self.control_plane, self.kubelet, self.credentials_directory = control_plane, kubelet, credentials_directory
        self.values: dict[str, Any] = {f"{role}.memoryMiB": size for role, size in MEMORY_MIB.items()}
        self.values |= {f"{role}.javaOptions": "-XX:TieredStopAtLevel=1" for role in MEMORY_MIB}
        command = ["bin/termflow", "credentials", "create", str(credentials_directory), "--sql-hosts", SQL_HOST]
        subprocess.run(command, check=True)
        control_plane.create_secret("credentials", credentials_directory)

    def apply_values(self, values: dict[str, Any]) -> None:
        self.values |= values
        assert self.control_plane.apply_chart(self.values) == ""
        self.wait_for_rollout()

    def wait_for_rollout(self) -> None:
        def is_complete() -> bool:
            self.kubelet.raise_failures()
            stateful_sets = self.control_plane.list_objects(f"{APPS_PATH}/statefulsets").values()
            return all(map(is_rolled_out, stateful_sets)) and all(map(is_pod_ready, self.list_pods().values()))

        assert wait_until(is_complete, TIMEOUT_SECONDS)

    def list_pods(self) -> dict[str, Any]:
        return self.control_plane.list_objects(f"{CORE_PATH}/pods")

    def connect(self) -> psycopg.Connection:
        """Connects to a ready pod that the client Service selects."""
        service = self.control_plane.send_request("GET", f"{CORE_PATH}/services/{RELEASE}")["spec"]
        addresses = [
            pod["status"]["podIP"]
            for pod in self.list_pods().values()
            if service["selector"].items() <= pod["metadata"]["labels"].items() and is_pod_ready(pod)
        ]
        if not addresses:
            raise psycopg.OperationalError(f"Service {RELEASE} has no ready endpoint")
        return psycopg.connect(
            host=SQL_HOST,
            hostaddr=random.choice(addresses),
            port=4566,
            user="termflow",
            password=(self.credentials_directory / "administrator.password").read_text().strip(),
            sslmode="verify-full",
            sslrootcert=str(self.credentials_directory / "sql.crt"),
            gssencmode="disable",
            autocommit=True,
            connect_timeout=10,
            tcp_user_timeout=5000,
            keepalives_idle=1,
            keepalives_interval=1,
        )

    def run_sql(self, statement: str) -> list[Any]:
        with self.connect() as connection:
            cursor = connection.execute(statement.encode())
            return cursor.fetchall() if cursor.description else []

    def wait_for_rows(self, query: str, expected_rows: list[Any]) -> None:
        assert wait_until(lambda: self.run_sql(query) == expected_rows, TIMEOUT_SECONDS), self.run_sql(query)


class Writer:
    """Inserts the numbers from 1, and repeats each with its write id until it is acknowledged."""

    def __init__(self, release: Release, exit_stack: contextlib.ExitStack) -> None:
        self.release = release
        self.acknowledged_count = 0
        self.max_latency_seconds = 0.0
        self.stop_event = threading.Event()
        release.run_sql("CREATE TABLE numbers (number bigint)")
        release.run_sql(
            "CREATE MATERIALIZED VIEW totals WITH (parallelism = 3) AS "
            "SELECT number % 7 AS bucket, count(*) AS row_count, sum(number) AS total FROM numbers GROUP BY 1"
        )
        self.future = exit_stack.enter_context(concurrent.futures.ThreadPoolExecutor()).submit(self.write_rows)
        exit_stack.callback(self.stop_event.set)

    def write_rows(self) -> None:
        start_seconds = time.monotonic()
        while not self.stop_event.wait(0.05):
            with contextlib.suppress(psycopg.OperationalError), self.release.connect() as connection:
                while True:
                    number = self.acknowledged_count + 1
                    connection.execute(f"SET termflow.write_id = 'writer:{number}'".encode())
                    connection.execute(f"INSERT INTO numbers VALUES ({number})".encode())
                    self.acknowledged_count = number
                    self.max_latency_seconds = max(self.max_latency_seconds, time.monotonic() - start_seconds)
                    if self.stop_event.wait(0.05):
                        return
                    start_seconds = time.monotonic()

    def wait_for_progress(self) -> None:
        expected_count = self.acknowledged_count + 10
        assert wait_until(lambda: self.future.done() or self.acknowledged_count >= expected_count, TIMEOUT_SECONDS)
        assert not self.future.done(), self.future.exception()

    def stop_and_check_totals(self) -> None:
        self.wait_for_progress()
        self.stop_event.set()
        self.future.result()
        count = self.acknowledged_count
        print(f"{count} writes; the slowest took {self.max_latency_seconds:.1f} s with its retries")
        # A write that failed just before the stop has an unknown outcome.
        (stored_count,) = wait_until(lambda: self.release.run_sql("SELECT count(*) FROM numbers"), TIMEOUT_SECONDS)[0]
        assert stored_count in (count, count + 1)
        expected_rows = [(stored_count, stored_count * (stored_count + 1) // 2)]
        self.release.wait_for_rows("SELECT sum(row_count), sum(total) FROM totals", expected_rows)
