"""A real Kafka Connect worker with Debezium, and the source databases that it reads."""

import contextlib
import hashlib
import os
import shutil
import subprocess
import tempfile
from pathlib import Path

from clients_support import LIBRARY_CACHE_DIRECTORY, PostgresServer, find_java, is_listening
from harness import connect_to_port, wait_until

POM_PATH = Path(__file__).with_name("pom.xml")


def resolve_connect_classpath():
    """Its first call downloads the libraries, so the scheduler makes it before a test loses the network."""
    path = Path(LIBRARY_CACHE_DIRECTORY) / f"connect-{hashlib.sha256(POM_PATH.read_bytes()).hexdigest()[:12]}.classpath"
    if not path.exists():
        path.parent.mkdir(parents=True, exist_ok=True)
        command = ["mvn", "-B", "-q", "-f", POM_PATH, "dependency:build-classpath", f"-Dmdep.outputFile={path}"]
        subprocess.run(command, check=True)
    return path.read_text()


class ConnectWorker:
    """Runs connectors that have a configuration of packaging/debezium, with overrides."""

    def __init__(self, directory, port, broker, template_name, overrides):
        self.directory, self.process = Path(directory), None
        template = Path("packaging/debezium", template_name).read_text()
        worker = {
            "bootstrap.servers": broker.address,
            "key.converter": "org.apache.kafka.connect.json.JsonConverter",
            "value.converter": "org.apache.kafka.connect.json.JsonConverter",
            "listeners": f"http://127.0.0.1:{port}",
            "plugin.discovery": "service_load",
            "offset.storage.file.filename": "offsets",
            # A crash repeats the events of up to this time.
            "offset.flush.interval.ms": 4000,
        }
        self.file_names = [self.write_properties("worker", "", worker)]
        for options in overrides:
            options = {"topic.creation.default.replication.factor": 1, **options}
            self.file_names.append(self.write_properties(options["name"], template, options))

    def write_properties(self, name, template, options):
        text = template + "".join(f"{key}={value}\n" for key, value in options.items())
        (self.directory / f"{name}.properties").write_text(text)
        return f"{name}.properties"

    def __enter__(self):
        self.start_worker()
        return self

    def __exit__(self, *_):
        self.kill_worker()

    def start_worker(self):
        java = [find_java(), "-Xmx700m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1"]
        program = ["-cp", resolve_connect_classpath(), "org.apache.kafka.connect.cli.ConnectStandalone"]
        with open(self.directory / "connect.log", "a") as log:
            self.process = subprocess.Popen(
                [*java, *program, *self.file_names], cwd=self.directory, stdout=log, stderr=log
            )

    def kill_worker(self):
        self.process.kill()
        self.process.wait()

    def get_offsets_time(self):
        path = self.directory / "offsets"
        return path.stat().st_mtime_ns if path.exists() else 0

    def delete_offsets(self):
        """Leaves the worker as if it had crashed before it first stored its offsets."""
        (self.directory / "offsets").unlink(missing_ok=True)


class PostgresSource(PostgresServer):
    template_name = "postgres.properties"
    topic_infix = "public"

    def __enter__(self):
        super().__enter__()
        self.run_sql("ALTER SYSTEM SET wal_level = logical")
        self.run_program("pg_ctl", "-D", "data", "-l", "server.log", "-w", "restart")
        return self

    def create_options(self, name, _index, _broker):
        return {
            "database.hostname": "127.0.0.1",
            "database.port": self.port,
            "database.user": "termflow",
            "database.dbname": "termflow",
            "slot.name": name,
            "publication.name": name,
        }

    def run_sql(self, statement):
        with connect_to_port(self.port) as connection:
            cursor = connection.execute(statement)
            return [tuple(map(str, row)) for row in cursor] if cursor.description else None

    def open_client(self):
        """Returns a process that runs the statements on its standard input, and continues after an error."""
        environment = {**os.environ, "PGOPTIONS": "-c lock_timeout=200ms"}
        return open_client(["psql", "-qAt", "-h", "127.0.0.1", "-p", str(self.port), "-U", "termflow"], environment)


class MySqlSource:
    template_name = "mysql.properties"
    topic_infix = "shop"

    def __init__(self, port):
        self.port = port
        self.bin_directory = Path(os.environ["TERMFLOW_MYSQL_DIRECTORY"], "bin")
        self.client = [self.bin_directory / "mysql", "--no-defaults", "-h127.0.0.1", f"-P{port}", "-uroot", "-BN"]

    def __enter__(self):
        self.directory = tempfile.mkdtemp(prefix="mysql-")
        server = [self.bin_directory / "mysqld", "--no-defaults", "--user=root", f"--datadir={self.directory}/data"]
        server += [f"--log-error={self.directory}/server.log", "--innodb-redo-log-capacity=16M"]
        subprocess.run([*server, "--initialize-insecure"], check=True)
        server += [f"--port={self.port}", "--bind-address=127.0.0.1", f"--socket={self.directory}/socket"]
        server += ["--mysqlx=OFF", "--gtid-mode=ON", "--enforce-gtid-consistency", "--default-time-zone=+00:00"]
        server += ["--sync-binlog=0", "--innodb-flush-log-at-trx-commit=0", "--innodb-lock-wait-timeout=1"]
        self.process = subprocess.Popen(server)
        assert wait_until(lambda: is_listening(self.port), 120)
        setup = "CREATE DATABASE shop; CREATE USER debezium IDENTIFIED BY 'change-me'; GRANT ALL ON *.* TO debezium"
        subprocess.run([*self.client, "-e", setup], check=True)
        return self

    def __exit__(self, *_):
        self.process.kill()
        self.process.wait()
        shutil.rmtree(self.directory)

    def create_options(self, name, index, broker):
        return {
            "database.hostname": "127.0.0.1",
            "database.port": self.port,
            "database.server.id": 5401 + index,
            "schema.history.internal.kafka.bootstrap.servers": broker.address,
            "schema.history.internal.kafka.topic": f"{name}-schema-history",
        }

    def run_sql(self, statement):
        output = subprocess.check_output([*self.client, "shop", "-e", statement], text=True)
        return [tuple(line.split("\t")) for line in output.replace("NULL", "None").splitlines()]

    def open_client(self):
        """Returns a process that runs the statements on its standard input, and continues after an error."""
        return open_client([*self.client, "--force", "--unbuffered", "shop"], None)


@contextlib.contextmanager
def open_client(command, environment):
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.DEVNULL}
    with subprocess.Popen(command, env=environment, text=True, bufsize=1, **pipes) as process:
        yield process
