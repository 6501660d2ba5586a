"""Records a history of all connectors, subscriptions and definitions at once, on a replicated cluster under faults.

Run it as root from a built checkout, in a private network namespace, and check the result with check_features:
    PYTHONPATH=tests:reproductions python -m audit.record_features --output DIRECTORY --seed 1
"""

import argparse
import contextlib
import os
import random
import shutil
import signal
import subprocess
import sys
import threading
import time

from audit import workload
from audit.feature_clients import HTTP_PORT_OFFSET, Client, parse_changes
from clients_support import KafkaBroker
from harness import Cluster, wait_until
from history_support import NodeCluster, Recorder
from record_history import FaultInjector, monitor_machine
from sinks.http_receiver import HttpReceiver
from sinks.topics import TopicReader
from sources.database import LogicalServer

DEFAULT_FAULTS = (
    "kill,kill,pause,pause,cut,cut,empty,old,one_way,partial,host_kill,host_pause,host_cut,log_majority,"
    "coordinator_majority,both_leaders,all_kill,storm,overlap,flap,frontend,frontend,broker,postgres,receiver"
)
KAFKA_SINKS = {"ledger": "upsert", "bank_replaced": "debezium", "stock_rows": "upsert", "topic_ledger": "debezium"}
POSTGRES_SINKS = ["ledger_joined", "bank_replaced", "stock_rows"]
HTTP_SINKS = ["ledger_fresh", "bank_replaced", "stock_rows"]
COLUMNS = "id bigint PRIMARY KEY, a bigint, b bigint"
TIMEOUT_SECONDS = 90


class ConnectorFaultInjector(FaultInjector):
    def __init__(self, cluster, recorder, seed, broker, server):
        super().__init__(cluster, recorder, seed, None, [])
        self.views, self.broker, self.server, self.is_receiver_down = list(workload.VIEWS) * 2, broker, server, False

    def inject_frontend(self):
        """The frontends run the sinks, the source and the Kafka readers."""
        self.random.choice([self.restart_nodes, self.pause_nodes, self.cut_nodes])([self.choose_node("frontend")])

    def inject_broker(self):
        self.broker.kill_broker()
        self.broker.start_broker()

    def inject_postgres(self):
        self.server.stop_server("immediate")
        self.wait_outage()
        self.server.start_server()

    def inject_receiver(self):
        self.is_receiver_down = True
        self.wait_outage()
        self.is_receiver_down = False

    def choose_http_status(self):
        return 503 if self.is_receiver_down else random.choices([200, 503, 0], [400, 1, 1])[0]


def create_schema(cluster, broker, server, padding_bytes):
    broker.run_command("create", "records", 3)
    for table in ["accounts", "journal", *(f"target_{view}" for view in POSTGRES_SINKS)]:
        server.run_sql(f"CREATE TABLE {table} ({COLUMNS})")
    server.run_sql("ALTER TABLE target_stock_rows ADD COLUMN padding text")
    server.run_sql("CREATE PUBLICATION p FOR TABLE accounts, journal")
    stream = "(number bigint, bit bigint, k int, v int) WITH (partitions = 3, retention = '3 seconds'"
    statements = [
        f"CREATE TABLE events {stream})",
        f"CREATE TABLE records {stream}, {broker.format_options('records')})",
        f"CREATE TABLE stock ({COLUMNS})",
        f"CREATE SOURCE pg WITH ({server.format_options()})",
        *(f"CREATE TABLE {table} FROM pg TABLE 'public.{table}'" for table in ("accounts", "journal")),
        "CREATE TABLE generations (version int)",
        f"INSERT INTO generations SELECT 0 FROM generate_series(1, {workload.GENERATION_ROW_COUNT})",
        "CREATE MATERIALIZED VIEW generation_counts AS SELECT version, count(*) AS n FROM generations GROUP BY 1",
        *(f"CREATE MATERIALIZED VIEW version_{name} AS {workload.VERSION_QUERY.format(0)}" for name in "ab"),
    ]
    for view, (_, options, query) in workload.VIEWS.items():
        statements.append(
            f"CREATE MATERIALIZED VIEW {view} WITH ({options}) AS {query.format(padding_bytes=padding_bytes)}"
        )
        statements.append(f"CREATE INDEX {view}_order ON {view} (a DESC, id)")
    for statement in [*statements, "CREATE USER guest", "GRANT SELECT ON stock_rows TO guest"]:
        cluster.run_sql(statement, TIMEOUT_SECONDS)


def format_sink_definitions(broker, server, receivers):
    statements = []
    for view, envelope in KAFKA_SINKS.items():
        options = f"{broker.format_options(view)}, envelope = '{envelope}', key = 'id', partitions = 3"
        statements.append(f"CREATE SINK kafka_{view} FROM {view} WITH ({options})")
    for view in POSTGRES_SINKS:
        options = f"url = 'postgresql://termflow@127.0.0.1:{server.port}/termflow', table = 'target_{view}', key = 'id'"
        statements.append(f"CREATE SINK postgres_{view} FROM {view} WITH (connector = 'postgres', {options})")
    for view, receiver in receivers.items():
        options = f"url = '{receiver.url}', max_request_bytes = 3000"
        statements.append(f"CREATE SINK http_{view} FROM {view} WITH (connector = 'http', {options})")
    return [statement.replace("SINK", "SINK IF NOT EXISTS") for statement in statements]


def list_clients(options, broker):
    """Returns the method and arguments of each client."""
    clients = [(Client.write_events,)] * 3 + [(Client.read_views,)] * 2
    clients += [(Client.write_topic, broker), (Client.read_targets, POSTGRES_SINKS)]
    clients += [(Client.subscribe_sql, view, False) for view in workload.CHECKED_VIEWS]
    clients += [(Client.subscribe_sql, view, True) for view in ("ledger", "bank", "stock_rows")]
    clients += [(Client.subscribe_sql, "bank", True, True), (Client.subscribe_sql, "stock_rows", False, False, "guest")]
    clients += [(Client.subscribe_events, view) for view in ("ledger_fresh", "bank_joined")]
    methods = [Client.write_stock, Client.write_bank, Client.flush_views, Client.toggle_privilege]
    methods += [Client.read_as_guest, Client.read_versions, Client.sample_status]
    if not options.no_schema_changes:
        methods += [Client.replace_versions, Client.alter_views, Client.take_backups, Client.copy_source_table]
    return clients + [(method,) for method in methods]


def record_final_state(cluster, client, server):
    """Waits until the connectors have caught up, and reads every view and target."""
    sequence_query = "SELECT a FROM journal"
    lag_query = "SELECT count(*) FROM termflow.kafka_partitions WHERE next_offset < end_offset"
    time.sleep(5)
    wait_until(lambda: cluster.run_sql(sequence_query) == server.run_sql(sequence_query), TIMEOUT_SECONDS)
    wait_until(lambda: cluster.run_sql(lag_query) == [(0,)], TIMEOUT_SECONDS)
    cluster.retry_sql("FLUSH", TIMEOUT_SECONDS)
    epochs = {view: client.read_view(view, is_final=True).get("epoch", 0) for view in workload.CHECKED_VIEWS}
    sink_query = "SELECT view_name, delivered_epoch FROM termflow.sinks"
    wait_until(lambda: all((epoch or 0) >= epochs[view] for view, epoch in cluster.run_sql(sink_query)), 60)
    for view in POSTGRES_SINKS:
        rows, now = server.run_sql(f"SELECT id, a, b FROM target_{view}"), time.time()
        client.recorder.append("target_read", view=view, rows=rows, is_final=True, start=now, end=now)
    queries = {
        "states": "SELECT view_name, state, last_error FROM termflow.views UNION ALL"
        " SELECT sink_name, state, last_error FROM termflow.sinks UNION ALL"
        " SELECT source_name, state, last_error FROM termflow.sources",
        "resets": "SELECT view_name, term, cause, outcome FROM termflow.resets",
        "retained_counts": "SELECT (SELECT count(*) FROM events), (SELECT count(*) FROM records)",
    }
    client.recorder.append("final", end=time.time(), **{name: cluster.retry_sql(q) for name, q in queries.items()})


def remove_padding(value):
    return value and {name: member for name, member in value.items() if name != "padding"}


def record_deliveries(recorder, broker, receivers):
    with contextlib.closing(TopicReader(broker)) as reader:
        for view, envelope in KAFKA_SINKS.items():
            records = [
                (record.partition, record.epoch, record.parse_key()["id"], remove_padding(record.parse_value()))
                for record in reader.read_records(view)
            ]
            recorder.append("topic", view=view, envelope=envelope, records=records, end=time.time())
    for view, receiver in receivers.items():
        requests = [
            {
                "key": request.headers["Idempotency-Key"],
                "is_end": request.headers["Termflow-Epoch-End"] == "true",
                "is_accepted": request.status in (0, 200),
                "epoch": request.parse_body()["epoch"],
                "changes": parse_changes(request.parse_body()),
            }
            for request in receiver.requests
            if request.status != 400
        ]
        recorder.append("requests", view=view, requests=requests, end=time.time())


def record_restores(options, recorder):
    """Restores the last two complete backups, each into a new cluster."""
    directory = f"{options.output}/backups"
    names = sorted(os.listdir(directory), key=int) if os.path.exists(directory) else []
    for target in [path for name in names if os.path.exists((path := f"{directory}/{name}") + "/manifest")][-2:]:
        with Cluster("audit-restore", options.port + 200, workers=2, java_options=options.java_options) as cluster:
            command = ["bin/termflow", "restore", target, "--frontend", f"127.0.0.1:{cluster.port}"]
            result = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_SECONDS)
            views = {view: cluster.try_sql(f"SELECT id, a, b FROM {view}") for view in workload.CHECKED_VIEWS}
            outcome = {"exit_code": result.returncode, "message": result.stderr[-600:]}
            recorder.append("restore", target=target, views=views, end=time.time(), **outcome)
    shutil.rmtree(directory, ignore_errors=True)


def run_workload(options, recorder, cluster, broker, server):
    receivers = {view: HttpReceiver() for view in HTTP_SINKS}
    injector = ConnectorFaultInjector(cluster, recorder, options.seed, broker, server)
    for receiver in receivers.values():
        receiver.choose_status = injector.choose_http_status
    create_schema(cluster, broker, server, options.padding_bytes)
    sink_definitions = format_sink_definitions(broker, server, receivers)
    for statement in sink_definitions[::2]:
        cluster.run_sql(statement)
    stop_event, threads = threading.Event(), []
    threading.Thread(target=monitor_machine, args=(cluster, recorder, stop_event), daemon=True).start()
    clients = [*list_clients(options, broker), (Client.create_sinks, sink_definitions[1::2])]
    for number, (method, *arguments) in enumerate(clients, 1):
        client = Client(options, recorder, stop_event, number)
        threads.append(threading.Thread(target=method, args=(client, *arguments), name=method.__name__, daemon=True))
        threads[-1].start()
    time.sleep(15)
    recorder.append("setup", options=vars(options), end=time.time())
    deadline, schedule, fault_names = time.time() + options.seconds, [], options.faults.split(",")
    while time.time() < deadline:
        schedule = schedule or injector.random.sample(fault_names, len(fault_names))
        injector.run_fault(schedule.pop())
        time.sleep(options.interval)
    time.sleep(5)
    failed_clients = [thread.name for thread in threads[:-1] if not thread.is_alive()]
    stop_event.set()
    deadline = time.time() + TIMEOUT_SECONDS
    for thread in threads:
        thread.join(max(0, deadline - time.time()))
    failed_clients += [thread.name for thread in threads if thread.is_alive()]
    recorder.append("stop", failed_clients=failed_clients, end=time.time())
    record_final_state(cluster, Client(options, recorder, stop_event, 99), server)
    record_deliveries(recorder, broker, receivers)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--output", required=True, help="absolute path of a directory that does not exist")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=int, default=240)
    parser.add_argument("--faults", default=DEFAULT_FAULTS)
    parser.add_argument("--interval", type=float, default=3, help="seconds between a recovery and the next fault")
    parser.add_argument("--no-schema-changes", action="store_true", help="also omits backups; needed to judge delays")
    parser.add_argument("--padding-bytes", type=int, default=32, help="20000 gives each epoch several log writes")
    parser.add_argument("--port", type=int, default=7000)
    parser.add_argument("--postgres-port", type=int, default=7300)
    parser.add_argument("--java-options", default="-XX:TieredStopAtLevel=1")
    options = parser.parse_args()
    os.makedirs(options.output)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    recorder = Recorder(options.output, "history")
    cluster = NodeCluster(options.output, options.port, java_options=options.java_options)
    for node in map(cluster.nodes.get, cluster.list_nodes("frontend")):
        node.extra_arguments = ["--http-listen", f"127.0.0.1:{options.port + HTTP_PORT_OFFSET + node.index}"]
    cluster.install_firewall()
    with KafkaBroker(options.port + 400) as broker, LogicalServer(options.postgres_port) as server:
        with cluster:
            run_workload(options, recorder, cluster, broker, server)
        record_restores(options, recorder)


if __name__ == "__main__":
    main()
