"""A source database, a broker, a Debezium connector and a cluster, which the tests of a module share."""

import tempfile

from clients_support import KafkaBroker
from debezium.servers import ConnectWorker
from harness import wait_until
from support.servers import LocalCluster

TIMEOUT_SECONDS = 120
SETTLE_SECONDS = 60


class CompactingBroker(KafkaBroker):
    """Compacts the topics whose cleanup.policy says so."""

    def start_broker(self):
        with open(f"{self.directory}/server.properties", "a") as settings:
            settings.write(
                "\nlog.cleaner.enable=true\nlog.cleaner.backoff.ms=200\nlog.cleaner.dedupe.buffer.size=8000000"
            )
            settings.write("\nlog.retention.check.interval.ms=500\nlog.initial.task.delay.ms=0\n")
        super().start_broker()


class Pipeline:
    def __init__(self, stack, source_class, setup, port):
        self.broker = stack.enter_context(CompactingBroker(port))
        self.source = stack.enter_context(source_class(port + 10))
        self.source.run_sql(setup)
        options = {"name": "shop", "topic.prefix": "shop", "topic.creation.groups": "compacted,expiring"}
        for group, settings in {
            "compacted": {"cleanup.policy": "compact", "segment.ms": 500, "min.cleanable.dirty.ratio": 0.01},
            "expiring": {"retention.ms": 15000, "segment.ms": 500},
        }.items():
            options |= {f"topic.creation.{group}.{key}": value for key, value in settings.items()}
            options[f"topic.creation.{group}.include"] = f".*{group}.*"
        options |= self.source.create_options("shop", 0, self.broker)
        directory = stack.enter_context(tempfile.TemporaryDirectory())
        self.worker = ConnectWorker(directory, port + 20, self.broker, self.source.template_name, [options])
        stack.enter_context(self.worker)
        self.cluster = stack.enter_context(LocalCluster(f"changes-{port}", port + 30, workers=1))

    def format_topic(self, name):
        return f"shop.{self.source.topic_infix}.{name}"

    def create_table(self, name, columns, options=""):
        source = f"{self.broker.format_options(self.format_topic(name))}, envelope = 'debezium'{options}"
        statement = f"CREATE TABLE {name} ({columns}) WITH ({source})"
        assert wait_until(lambda: "ERROR" not in self.cluster.try_sql(statement), TIMEOUT_SECONDS), (
            self.cluster.try_sql(statement)
        )

    def get_rows(self, name, columns="*"):
        query = f"SELECT {columns} FROM {name} ORDER BY 1"
        return [tuple(map(str, row)) for row in self.cluster.run_sql(query)], self.source.run_sql(query)

    def is_equal(self, name, columns="*"):
        actual, expected = self.get_rows(name, columns)
        return actual == expected

    def get_stops(self, name):
        query = f"SELECT last_error FROM termflow.kafka_readers WHERE table_name = '{name}' AND state = 'STOPPED'"
        return self.cluster.run_sql(query)

    def wait_until_equal(self, name, columns="*"):
        wait_until(lambda: self.is_equal(name, columns) or self.get_stops(name), TIMEOUT_SECONDS)
        assert self.is_equal(name, columns), (self.get_rows(name, columns), self.get_stops(name))

    def assert_equal_or_stopped(self, name, columns="*"):
        """Inserts a last row, so that the table has read every earlier event."""
        self.source.run_sql(f"INSERT INTO {name} (id) VALUES (999)")
        query = f"SELECT id FROM {name} WHERE id = 999"
        assert wait_until(lambda: self.cluster.run_sql(query) or self.get_stops(name), TIMEOUT_SECONDS)
        wait_until(lambda: self.is_equal(name, columns) or self.get_stops(name), SETTLE_SECONDS)
        actual, expected = self.get_rows(name, columns)
        print(name, self.get_stops(name))
        assert self.get_stops(name) or actual == expected, f"RUNNING with {actual=}, {expected=}"
