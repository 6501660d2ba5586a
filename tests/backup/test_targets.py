"""Repeated, interrupted, concurrent and damaged backups, in a directory and on an S3 server."""

import contextlib
import json
import os
import re
import socket
import subprocess
import threading
import zipfile
from pathlib import Path

import pytest

from backup.freight import TIMEOUT_SECONDS, run_command
from harness import wait_until

KEY_ID, SECRET = "backup-test", "secret-of-the-test"
TOTALS = "SELECT count(*), sum(id), count(DISTINCT note) FROM events"
CLEAN_ENVIRONMENT = {name: value for name, value in os.environ.items() if not name.startswith("AWS_")}


@pytest.fixture
def s3_environment(private_ports, exit_stack, tmp_path, output_directory):
    """The variables for the bucket "backups" of a SeaweedFS server on loopback."""
    port, directory = next(private_ports), tmp_path / "seaweedfs"
    directory.mkdir()
    identity = {"name": "test", "credentials": [{"accessKey": KEY_ID, "secretKey": SECRET}], "actions": ["Admin"]}
    (directory / "s3.json").write_text(json.dumps({"identities": [identity]}))
    program = Path(os.environ["TERMFLOW_SEAWEEDFS_DIRECTORY"], "bin/weed")
    master = f"-master=127.0.0.1:{port + 1}.{port + 11}"
    # "weed server" would put sockets into /tmp, which tests share.
    options_by_role = {
        "s3": [
            f"-filer=127.0.0.1:{port + 3}.{port + 13}",
            "-config=s3.json",
            "-port.iceberg=0",
            "-localSocket=s3.sock",
        ],
        "master": ["-ip=127.0.0.1", "-mdir=.", "-peers=none", "-telemetry=false", "-volumeSizeLimitMB=256"],
        "volume": ["-ip=127.0.0.1", master, "-dir=.", "-max=32", "-minFreeSpace=0"],
        "filer": ["-ip=127.0.0.1", master, "-localSocket=filer.sock"],
    }
    for index, (role, options) in enumerate(options_by_role.items()):
        addresses = ["-ip.bind=127.0.0.1", f"-port={port + index}", f"-port.grpc={port + 10 + index}"]
        log = exit_stack.enter_context((output_directory / f"seaweedfs-{role}.log").open("w"))
        server = subprocess.Popen([program, role, *addresses, *options], cwd=directory, stdout=log, stderr=log)
        exit_stack.enter_context(server)
        exit_stack.callback(server.kill)

    def put_object(path):
        request = ["curl", "-sf", "--noproxy", "*", "-X", "PUT", "--aws-sigv4", "aws:amz:us-east-1:s3"]
        request += ["-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD", "-u", f"{KEY_ID}:{SECRET}"]
        request += ["--data", "ready"] if "/" in path else []
        return subprocess.run([*request, f"http://127.0.0.1:{port}/{path}"], capture_output=True).returncode == 0

    assert wait_until(lambda: put_object("backups"), TIMEOUT_SECONDS)
    assert wait_until(lambda: put_object("backups/probe"), TIMEOUT_SECONDS)
    return CLEAN_ENVIRONMENT | {
        "AWS_ENDPOINT_URL": f"http://127.0.0.1:{port}",
        "AWS_REGION": "us-east-1",
        "AWS_ACCESS_KEY_ID": KEY_ID,
        "AWS_SECRET_ACCESS_KEY": SECRET,
    }


@pytest.fixture(params=["directory", "s3"])
def target(request, tmp_path):
    """The argument TARGET, and the environment that it needs."""
    if request.param == "s3":
        return "s3://backups/daily/termflow", request.getfixturevalue("s3_environment")
    return tmp_path / "backup", CLEAN_ENVIRONMENT


def insert_events(connection, first_id, row_count):
    for start in range(first_id, first_id + row_count, 100_000):
        last_id = min(start + 100_000, first_id + row_count) - 1
        connection.execute(
            f"INSERT INTO events SELECT n, repeat(md5(n::text), 3) FROM generate_series({start}, {last_id}) n"
        )


def parse_sizes(output):
    return tuple(map(int, re.search(r"(\d+) bytes, of which (\d+) are new", output).groups()))


def start_paused_backup(cluster, target, exit_stack):
    """Returns a backup whose connection has stalled after 20 MiB, and the event that resumes it."""
    listener = exit_stack.enter_context(socket.create_server(("127.0.0.1", 0)))
    command = ["bin/termflow", "backup", target[0], "--frontend", f"127.0.0.1:{listener.getsockname()[1]}"]
    process = subprocess.Popen(command, env=target[1], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    exit_stack.enter_context(process)
    exit_stack.callback(process.kill)
    listener.settimeout(TIMEOUT_SECONDS)
    client = exit_stack.enter_context(listener.accept()[0])
    server = exit_stack.enter_context(socket.create_connection(("127.0.0.1", cluster.port)))
    is_paused, is_resumed = threading.Event(), threading.Event()
    exit_stack.callback(is_resumed.set)

    def forward_bytes(source, destination):
        byte_count = 0
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                destination.sendall(data)
                byte_count += len(data)
                if byte_count > 20 << 20:
                    is_paused.set()
                    is_resumed.wait()

    for sockets in ((client, server), (server, client)):
        threading.Thread(target=forward_bytes, args=sockets, daemon=True).start()
    assert is_paused.wait(TIMEOUT_SECONDS)
    return process, is_resumed


@pytest.mark.cpu_load(4)
def test_repeated_interrupted_and_concurrent_backups(cluster, connection, target, exit_stack):
    def run_on_target(*arguments):
        return run_command(cluster.port, *arguments, target[0], env=target[1])

    connection.execute("CREATE TABLE events (id int, note text) WITH (partitions = 1)")
    connection.execute("CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM events")
    insert_events(connection, 0, 700_000)
    total_bytes, new_bytes = parse_sizes(run_on_target("backup"))
    assert new_bytes == total_bytes > 64 << 20
    description = run_on_target("backup", "--verify").splitlines()[-1]

    insert_events(connection, 700_000, 1000)
    start_paused_backup(cluster, target, exit_stack)[0].kill()
    assert description in run_on_target("backup", "--verify")

    overtaken, is_resumed = start_paused_backup(cluster, target, exit_stack)
    insert_events(connection, 701_000, 1000)
    total_bytes, new_bytes = parse_sizes(run_on_target("backup"))
    assert new_bytes < 10 << 20  # The last object of the table, and the small records.
    is_resumed.set()
    assert "another backup has completed" in overtaken.stdout.read()
    assert overtaken.wait() == 1

    expected = connection.execute(TOTALS).fetchall()
    cluster.drop_all_objects()
    run_on_target("restore")
    assert connection.execute(TOTALS).fetchall() == expected
    assert connection.execute("TABLE total").fetchall() == [(702_000,)]


@pytest.mark.cpu_load(4)
def test_slow_backup_keeps_the_rows_and_chunks_that_its_views_need(cluster, connection, tmp_path, exit_stack):
    connection.execute("CREATE TABLE events (id int, note text) WITH (partitions = 1)")
    insert_events(connection, 0, 1000)
    connection.execute("CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM events")
    connection.execute("CALL termflow.hold_channels('total', 1)")
    insert_events(connection, 1000, 699_000)
    process, is_resumed = start_paused_backup(cluster, (tmp_path, None), exit_stack)

    # Workers delete the chunks of a dropped view after 31 s. The clock's row expires well after that.
    connection.execute("DROP MATERIALIZED VIEW total")
    connection.execute("ALTER TABLE events SET (retention = '1 millisecond')")
    connection.execute("CREATE TABLE clock (id int) WITH (retention = '40 seconds'); INSERT INTO clock VALUES (1)")
    assert wait_until(lambda: connection.execute("TABLE clock").fetchall() == [], TIMEOUT_SECONDS)
    is_resumed.set()
    assert "is complete" in process.stdout.read()
    cluster.drop_all_objects()
    run_command(cluster.port, "restore", tmp_path)
    assert connection.execute("TABLE total").fetchall() == [(700_000,)]


def test_verify_names_a_damaged_object_and_a_backup_replaces_it(cluster, connection, tmp_path):
    connection.execute("CREATE TABLE events (id int, note text)")
    insert_events(connection, 0, 1000)
    run_command(cluster.port, "backup", tmp_path)
    damaged = max((tmp_path / "objects").iterdir(), key=lambda file: file.stat().st_size)
    damaged.write_bytes(damaged.read_bytes()[::-1])
    assert damaged.name in run_command(cluster.port, "backup", "--verify", tmp_path, expected_status=1)
    damaged.unlink()
    assert "is missing" in run_command(cluster.port, "backup", "--verify", tmp_path, expected_status=1)
    run_command(cluster.port, "backup", tmp_path)
    run_command(cluster.port, "backup", "--verify", tmp_path)

    connection.execute("DROP TABLE events")
    run_command(cluster.port, "backup", tmp_path)
    assert sum(file.stat().st_size for file in (tmp_path / "objects").iterdir()) < 2000
    manifest = tmp_path / "manifest"
    manifest.write_text(re.sub(r"object .*\n", "", manifest.read_text()))
    assert "checksum" in run_command(cluster.port, "backup", "--verify", tmp_path, expected_status=1)


def test_directory_with_other_files_is_refused(cluster, tmp_path):
    (tmp_path / "notes.txt").write_text("mine")
    assert "is not empty" in run_command(cluster.port, "backup", tmp_path, expected_status=1)
    assert [file.name for file in tmp_path.iterdir()] == ["notes.txt"]


def test_s3_errors_name_their_cause_and_no_secret(cluster, s3_environment):
    for url, changes, expected in (
        ("s3://backups/a", {"AWS_SECRET_ACCESS_KEY": ""}, "AWS_SECRET_ACCESS_KEY"),
        ("s3://backups/a", {"AWS_SECRET_ACCESS_KEY": SECRET + "x"}, "403"),
        ("s3://backups/a", {}, "has no manifest"),
        ("s3://", {}, "has no bucket"),
    ):
        output = run_command(cluster.port, "restore", url, expected_status=1, env=s3_environment | changes)
        assert (expected in output, SECRET in output, len(output.splitlines())) == (True, False, 1), output


def test_nodes_do_not_have_the_sdk(cluster):
    for node_id in cluster.list_nodes():
        arguments = Path(f"/proc/{cluster.find_pid(node_id)}/cmdline").read_text().split("\0")
        libraries = arguments[arguments.index("-cp") + 1].split(":")
        assert len(libraries) > 5
        for library in libraries:
            with zipfile.ZipFile(library) as archive:
                assert not [name for name in archive.namelist() if name.startswith("software/amazon/")], library
