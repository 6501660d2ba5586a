"""Shared functions of the overload reproductions."""

import multiprocessing
import os
import re
import sys
import threading
import time
import traceback

import psycopg

from harness import Cluster, connect_to_port

IS_CONTROL = "--control" in sys.argv
# The defaults of `cluster start` with 4 workers on a machine of 16 GiB, rounded.
DEFAULT_MEMORY = "worker=2GB,log=2GB,frontend=2GB,coordinator=1GB"


def exit_on_setup_failure(*exception_info):
    traceback.print_exception(*exception_info)
    sys.stdout.flush()
    os._exit(2)


sys.excepthook = exit_on_setup_failure


def require_condition(condition, description):
    """Ends the script with status 2 if a precondition of the reproduction does not hold."""
    if not condition:
        raise RuntimeError(f"setup failed: {description}")
    return condition


def create_cluster(name, port, memory=DEFAULT_MEMORY, arguments=(), **options):
    """Returns a Cluster whose JVM options are those that `--memory` selects, without the harness's -Xmx."""
    heap_options = {
        role: os.environ.get(f"TERMFLOW_{role}_JAVA_OPTIONS", "")
        for role in ("WORKER", "LOG", "FRONTEND", "COORDINATOR")
    }
    return Cluster(name, port, heap_options=heap_options, arguments=["--memory", memory, *arguments], **options)


def list_exited_nodes(cluster):
    return [node_id for node_id in cluster.list_nodes() if not cluster.find_pid(node_id)]


def search_logs(cluster, pattern):
    """Returns the lines of all node logs that match the regular expression `pattern`."""
    return [
        f"{node_id}: {line.strip()[:300]}"
        for node_id in cluster.list_nodes()
        for line in open(f"{cluster.directory}/logs/{node_id}.log", errors="replace")
        if re.search(pattern, line)
    ]


def insert_series(cluster, table_name, select_list, row_count, first_row=0, statement_rows=250_000, thread_count=2):
    """Inserts `select_list` for i in [first_row, first_row + row_count), in statements of `statement_rows` rows."""
    offsets, errors = iter(range(first_row, first_row + row_count, statement_rows)), []

    def insert_statements():
        try:
            with cluster.connect() as connection:
                for offset in offsets:
                    last_row = min(offset + statement_rows, first_row + row_count) - 1
                    connection.execute(
                        f"INSERT INTO {table_name} SELECT {select_list} FROM "
                        f"generate_series({offset}::bigint, {last_row}) AS s(i)"
                    )
        except psycopg.Error as error:
            errors.append(f"{error.sqlstate} {error}")

    threads = [threading.Thread(target=insert_statements) for _ in range(thread_count)]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    require_condition(not errors, f"all inserts into {table_name} succeed: {errors[:1]}")


def run_probe(port, view_names, stop_event, result_queue):
    """Inserts one row per 100 ms into `heartbeats`, and reads each light view. Sends (time, kind, seconds,
    detail) records."""
    acknowledgements = []

    def repeat_statement(kind, run_statement, interval_seconds):
        connection = None
        while not stop_event.is_set():
            start_time = time.time()
            try:
                connection = connection or connect_to_port(port)
                run_statement(connection)
                result_queue.put((time.time(), kind, time.time() - start_time, ""))
            except psycopg.Error as error:
                result_queue.put(
                    (time.time(), kind + "_error", time.time() - start_time, f"{error.sqlstate} {str(error)[:260]}")
                )
                if connection and connection.broken:
                    connection = None
            time.sleep(interval_seconds)

    def insert_heartbeat(connection):
        sequence = time.time_ns()
        connection.execute(f"INSERT INTO heartbeats VALUES ({sequence})")
        acknowledgements.append((sequence, time.time()))

    def read_view(connection, view_name):
        start_time = time.time()
        latest_sequence = connection.execute(f"SELECT latest FROM {view_name}").fetchone()[0] or 0
        oldest_missing_time = start_time
        for sequence, acknowledged_time in reversed(acknowledgements[:]):
            if sequence <= latest_sequence:
                break
            oldest_missing_time = min(oldest_missing_time, acknowledged_time)
        result_queue.put((time.time(), "staleness", start_time - oldest_missing_time, view_name))

    threads = [threading.Thread(target=repeat_statement, args=("write", insert_heartbeat, 0.1), daemon=True)]
    threads += [
        threading.Thread(
            target=repeat_statement,
            args=("read", lambda connection, name=name: read_view(connection, name), 0.2),
            daemon=True,
        )
        for name in view_names
    ]
    for thread in threads:
        thread.start()
    stop_event.wait()
    for thread in threads:
        thread.join(2)


class LightViews:
    """Views of one row on the table `heartbeats`, and a separate process that measures their staleness."""

    def __init__(self, cluster, view_count=4):
        self.cluster, self.records = cluster, []
        self.view_names = [f"light_{index}" for index in range(view_count)]
        cluster.run_sql("CREATE TABLE IF NOT EXISTS heartbeats (sequence bigint)")
        for name in self.view_names:
            cluster.run_sql(
                f"CREATE MATERIALIZED VIEW IF NOT EXISTS {name} WITH (parallelism = 1) AS SELECT "
                f"max(sequence) AS latest FROM heartbeats"
            )

    def __enter__(self):
        self.initial_terms = self.get_terms()
        self.stop_event, self.result_queue = multiprocessing.Event(), multiprocessing.Queue()
        self.process = multiprocessing.Process(
            target=run_probe, args=(self.cluster.port, self.view_names, self.stop_event, self.result_queue), daemon=True
        )
        self.process.start()
        threading.Thread(
            target=lambda: [self.records.append(record) for record in iter(self.result_queue.get, None)], daemon=True
        ).start()
        return self

    def __exit__(self, *_):
        self.stop_event.set()
        self.process.join(15)

    def get_terms(self):
        return dict(self.cluster.run_sql("SELECT view_name, term FROM termflow.views WHERE view_name LIKE 'light%'"))

    def list_resets(self):
        rows = self.cluster.run_sql("SELECT view_name, term, cause FROM termflow.resets WHERE view_name LIKE 'light%'")
        return [row for row in rows if row[1] > self.initial_terms[row[0]]]

    def get_maximum_seconds(self, kind, start_time=0):
        return max(
            (
                seconds
                for end_time, record_kind, seconds, _ in self.records[:]
                if record_kind == kind and end_time >= start_time
            ),
            default=0,
        )

    def list_errors(self, start_time=0):
        return [
            (kind, detail)
            for end_time, kind, _, detail in self.records[:]
            if kind.endswith("_error") and end_time >= start_time
        ]

    def format_summary(self, start_time=0):
        errors = self.list_errors(start_time)
        maxima = ", ".join(
            f"{kind} {self.get_maximum_seconds(kind, start_time):.1f} s" for kind in ("staleness", "read", "write")
        )
        return f"maximum {maxima}, {len(errors)} errors {errors[:1] or ''}"
