"""The clients of the feature audit. Each appends what it sends and receives to the history."""

import contextlib
import http.client
import itertools
import json
import random
import select
import subprocess
import time
import urllib.parse

import psycopg

from audit import workload
from history_support import describe_error, is_retryable

HTTP_PORT_OFFSET = 5


def connect_port(port, user="termflow"):
    return psycopg.connect(
        host="127.0.0.1", port=port, user=user, dbname="termflow", autocommit=True, connect_timeout=5, sslmode="disable"
    )


def execute_statements(connection, statements):
    for statement in statements:
        connection.execute(statement, prepare=False)


class Client:
    def __init__(self, options, recorder, stop_event, number):
        self.options, self.recorder, self.stop_event, self.number = options, recorder, stop_event, number
        self.random = random.Random(options.seed * 1000 + number)
        self.connection, self.user, self.ports = None, "termflow", [options.port, options.port + 1]

    def count_iterations(self, mean_interval_seconds):
        for count in itertools.count(1):
            if self.stop_event.wait(self.random.random() * 2 * mean_interval_seconds):
                return
            yield count

    def run_operation(self, kind, function, **fields):
        """Calls function(connection, record), and records the result. Changes the frontend at random."""
        while self.connection is None or self.connection.closed:
            try:
                self.connection = connect_port(self.random.choice(self.ports), self.user)
            except psycopg.Error:
                time.sleep(0.1)
        record = dict(fields, client=self.number, port=self.connection.info.port, start=time.time())
        try:
            function(self.connection, record)
        except psycopg.Error as error:
            record["error"] = describe_error(error)
        record["end"] = time.time()
        self.recorder.append(kind, **record)
        if "error" in record or self.random.random() < 0.1:
            self.connection.close()
        return record

    def run_statements(self, kind, statements, **fields):
        return self.run_operation(kind, lambda connection, _: execute_statements(connection, statements), **fields)

    def run_query(self, kind, query, **fields):
        return self.run_operation(
            kind, lambda connection, record: record.update(rows=connection.execute(query).fetchall()), **fields
        )

    def run_write(self, table, number, statements):
        """Retries the write with its write id until its outcome is definite, and sometimes repeats it."""

        def send_write(connection, record):
            execute_statements(connection, [f"SET termflow.write_id = 'p{self.number}:{number}'", *statements])
            record["position"] = connection.execute("SHOW termflow.last_write").fetchone()[0]

        for _ in range(1 + (self.random.random() < 0.1)):
            while error := self.run_operation("write", send_write, table=table, number=number).get("error"):
                if not is_retryable(error["sqlstate"]):
                    break
                time.sleep(0.1)

    def write_events(self):
        for count in self.count_iterations(0.06):
            number = self.number * workload.PRODUCER_STRIDE + count
            values = ",".join(map(str, workload.generate_rows("events", number)))
            self.run_write("events", number, [f"INSERT INTO events VALUES {values}"])

    def write_stock(self):
        for sequence in self.count_iterations(0.06):
            statements = workload.format_statements(sequence, "stock", "stock")
            is_block = self.random.random() < 0.5
            self.run_write("stock", sequence, ["BEGIN", *statements, "COMMIT"] if is_block else [";".join(statements)])

    def write_bank(self):
        self.ports = [self.options.postgres_port]

        def send_transaction(connection, record):
            sequence = connection.execute("SELECT coalesce(max(a), 0) + 1 FROM journal").fetchone()[0]
            record["number"] = sequence
            connection.execute(";".join(workload.format_statements(sequence, "accounts", "journal")))

        for _ in self.count_iterations(0.03):
            self.run_operation("write", send_transaction, table="bank")

    def write_topic(self, broker):
        numbers = itertools.count(1)
        broker.run_command("transactional", "audit")
        for count in self.count_iterations(0.1):
            batch, is_aborted, start = list(itertools.islice(numbers, 10)), self.random.random() < 0.15, time.time()
            rows = [workload.generate_rows("records", number)[0] for number in batch]
            values = [json.dumps(dict(zip(("number", "bit", "k", "v"), row, strict=True))) for row in rows]
            broker.run_command("begin")
            broker.send_records("records", values, count % 3)
            broker.run_command("abort" if is_aborted else "commit")
            for number in [] if is_aborted else batch:
                position = f"{count % 3}:{number}"
                self.recorder.append(
                    "write", table="records", number=number, position=position, start=start, end=time.time()
                )

    def read_view(self, view, **fields):
        def read_epoch(connection, record):
            connection.execute("BEGIN")
            query = f"SELECT epoch, partition_id, end_offset FROM termflow.get_prefix('{view}')"
            prefix = connection.execute(query).fetchall()
            record.update(epoch=prefix[0][0], prefix=[row[1:] for row in prefix], bound=self.random.randrange(300))
            for name, clause in (
                ("top_rows", "ORDER BY a DESC, id LIMIT 7"),
                ("range_rows", f"WHERE a BETWEEN {record['bound']} AND {record['bound'] * 3}"),
                ("rows", ""),
            ):
                record[name] = connection.execute(f"SELECT id, a, b FROM {view} {clause}", prepare=False).fetchall()
            connection.execute("COMMIT")

        return self.run_operation("read", read_epoch, view=view, **fields)

    def read_views(self):
        for _ in self.count_iterations(0.05):
            self.read_view(self.random.choice(workload.CHECKED_VIEWS))

    def flush_views(self):
        for _ in self.count_iterations(3):
            self.run_statements("flush", ["FLUSH"])

    def subscribe_sql(self, view, is_filtered, merges_epochs=False, user="termflow"):
        self.user, last_epoch = user, None
        source = f"(SELECT * FROM {view} WHERE {workload.SUBSCRIPTION_FILTER})" if is_filtered else view
        fields = {"stream": f"sql-{self.number}", "view": view, "user": user}
        fields |= {"is_filtered": is_filtered, "merges_epochs": merges_epochs}

        def receive_epochs(connection, _):
            nonlocal last_epoch
            suffix = f" FROM EPOCH {last_epoch}" * bool(last_epoch) + " WITH (merge_epochs = true)" * merges_epochs
            deadline, changes, raw = time.time() + self.random.choice([2, 10, 40]), [], connection.pgconn
            result = raw.exec_(f"COPY (SUBSCRIBE {source}{suffix}) TO STDOUT".encode())
            while result.status == psycopg.pq.ExecStatus.COPY_OUT:
                if time.time() > deadline or self.stop_event.is_set():
                    return
                size, line = raw.get_copy_data(1)
                if size < 0:
                    result = raw.get_result()
                elif size == 0:
                    select.select([raw.socket], [], [], 0.2)
                    raw.consume_input()
                elif (values := bytes(line).split(b"\t"))[1] != b"0":
                    changes.append([int(value) for value in values[1:5]])
                else:
                    is_snapshot, last_epoch = last_epoch is None, int(values[0])
                    self.recorder.append(
                        "epoch", **fields, epoch=last_epoch, changes=changes, is_snapshot=is_snapshot, end=time.time()
                    )
                    changes = []
            raise psycopg.errors.error_from_result(result)

        for _ in self.count_iterations(15 if merges_epochs else 1):
            error = self.run_operation("subscribe", receive_epochs, **fields).get("error")
            self.connection.close()
            if error and error["sqlstate"] == "55000":
                last_epoch = None

    def subscribe_events(self, view):
        query = urllib.parse.urlencode({"query": f"SELECT * FROM {view} WHERE {workload.SUBSCRIPTION_FILTER}"})
        fields, headers = {"stream": f"sse-{self.number}", "view": view, "is_filtered": True}, {}
        for _ in self.count_iterations(0.5):
            port = self.random.choice(self.ports) + HTTP_PORT_OFFSET
            connection, deadline = http.client.HTTPConnection("127.0.0.1", port, timeout=10), time.time() + 15
            with contextlib.closing(connection), contextlib.suppress(OSError, http.client.HTTPException):
                connection.request("GET", f"/api/subscribe?{query}", headers=headers)
                response, event = connection.getresponse(), {}
                if response.status != 200:
                    error = json.loads(response.read())
                    self.recorder.append("subscribe", **fields, error=error, start=time.time(), end=time.time())
                    headers = {} if response.status == 410 else headers
                    continue
                while time.time() < deadline and (line := response.readline().decode()).endswith("\n"):
                    if line.strip():
                        name, _, event[name] = line.strip().partition(": ")
                        continue
                    if "id" in event and "data" in event:
                        changes = parse_changes(json.loads(event["data"]))
                        epoch, now = int(event["id"]), time.time()
                        self.recorder.append(
                            "epoch", **fields, epoch=epoch, changes=changes, is_snapshot=not headers, end=now
                        )
                        headers = {"Last-Event-ID": event["id"]}
                    event = {}

    def read_targets(self, views):
        self.ports = [self.options.postgres_port]
        for _ in self.count_iterations(0.05):
            view = self.random.choice(views)
            self.run_query("target_read", f"SELECT id, a, b FROM target_{view}", view=view)

    def retry_statement(self, statement):
        while "error" in self.run_statements("alter", [statement], statement=statement[:80]):
            time.sleep(0.2)

    def create_sinks(self, statements):
        """Spreads the sinks' snapshots over the first half of the faults."""
        for statement in self.random.sample(statements, len(statements)):
            time.sleep(self.options.seconds / 2 / len(statements))
            self.retry_statement(statement)

    def copy_source_table(self):
        """Takes a new snapshot of a replicated table, and reads it together with a table that is streaming."""
        query = workload.BANK_QUERY.replace("accounts", "copied_accounts")
        for _ in self.count_iterations(2):
            self.retry_statement("CREATE TABLE IF NOT EXISTS copied_accounts FROM pg TABLE 'public.accounts'")
            self.retry_statement(f"CREATE MATERIALIZED VIEW IF NOT EXISTS copied_bank AS {query}")
            for text in [query, "SELECT * FROM copied_bank", workload.BANK_QUERY] * 10:
                self.run_query("source_read", text, statement=text)
                time.sleep(0.1)
            self.retry_statement("DROP TABLE IF EXISTS copied_accounts CASCADE")

    def toggle_privilege(self):
        for count in self.count_iterations(2):
            statement = "REVOKE SELECT ON stock_rows FROM guest" if count % 2 else "GRANT SELECT ON stock_rows TO guest"
            while "error" in self.run_statements("privilege", [statement], is_granted=count % 2 == 0):
                time.sleep(0.1)

    def read_as_guest(self):
        self.user = "guest"
        for _ in self.count_iterations(0.04):
            self.run_query("guest_read", "SELECT count(*) FROM stock_rows")

    def replace_versions(self):
        """Replaces two views and truncates a stream in one transaction, which sometimes fails or rolls back."""
        for version in self.count_iterations(2):
            query = workload.VERSION_QUERY.format(version)
            ending = self.random.choice(["COMMIT"] * 4 + ["ROLLBACK", "SELECT 1 / 0"])
            statements = [
                "BEGIN",
                f"CREATE OR REPLACE MATERIALIZED VIEW version_a AS {query}",
                f"CREATE OR REPLACE MATERIALIZED VIEW version_b AS {query}",
                "TRUNCATE generations",
                f"INSERT INTO generations SELECT {version} FROM generate_series(1, {workload.GENERATION_ROW_COUNT})",
                ending,
            ]
            self.run_statements("definition", statements, version=version, is_commit=ending == "COMMIT")

    def read_versions(self):
        query = "SELECT a.version, b.version, g.version, g.n FROM version_a a, version_b b, generation_counts g"
        for _ in self.count_iterations(0.1):
            self.run_query("version_read", query)

    def alter_views(self):
        for _ in self.count_iterations(3):
            view = self.random.choice(list(workload.VIEWS))
            statement = self.random.choice(
                [
                    f"CREATE OR REPLACE MATERIALIZED VIEW bank_replaced WITH (rebuild = true) AS {workload.BANK_QUERY}",
                    f"CREATE OR REPLACE MATERIALIZED VIEW ledger AS {workload.VIEWS['ledger'][2]}",
                    f"ALTER MATERIALIZED VIEW {view} SET (parallelism = {self.random.randint(1, 4)})",
                    f"ALTER MATERIALIZED VIEW {view} SET (freshness = '{self.random.choice([1, 2, 8])} seconds')",
                    f"DROP INDEX IF EXISTS {view}_order; CREATE INDEX {view}_order ON {view} (a DESC, id)",
                ]
            )
            self.run_statements("alter", [statement], statement=statement[:80])

    def sample_status(self):
        def read_status(connection, record):
            for name, columns in (
                ("views", "view_name, term, committed_epoch, staleness_ms"),
                ("tasks", "view_name, node_id"),
                ("sinks", "sink_name, state, last_error"),
            ):
                record[name] = connection.execute(f"SELECT {columns} FROM termflow.{name}").fetchall()

        for _ in self.count_iterations(0.1):
            self.run_operation("status", read_status)

    def take_backups(self):
        for count in self.count_iterations(20):
            target, start = f"{self.options.output}/backups/{count}", time.time()
            frontend = f"127.0.0.1:{self.random.choice(self.ports)}"
            result = subprocess.run(
                ["bin/termflow", "backup", target, "--frontend", frontend], capture_output=True, text=True
            )
            outcome = {"exit_code": result.returncode, "message": result.stderr[-300:]}
            self.recorder.append("backup", target=target, start=start, end=time.time(), **outcome)


def parse_changes(document):
    return [[change["weight"], *map(change["row"].get, ("id", "a", "b"))] for change in document["changes"]]
