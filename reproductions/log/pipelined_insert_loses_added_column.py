# Expected failure: LOSS-1
"""Exits 1 if a pipelined INSERT is acknowledged without its value for a column that another session added during the pipeline.
With --control, the column is added before the pipeline."""
import socket, struct
from harness import *
from log_support import *


def encode_message(kind, body=b""):
    return kind + struct.pack("!i", len(body) + 4) + body


def encode_statement(statement):
    return (encode_message(b"P", b"\0" + statement.encode() + b"\0\0\0") + encode_message(b"B", b"\0" * 8)
            + encode_message(b"E", b"\0" * 5))


def read_until_ready(stream):
    """Returns the command tags and errors before ReadyForQuery."""
    results = []
    while True:
        kind, length = struct.unpack("!ci", stream.read(5))
        body = stream.read(length - 4)
        if kind == b"Z":
            return results
        if kind in (b"C", b"E"):
            results.append(body.replace(b"\0", b" ").decode().strip())


with Cluster("pipelined_column", 17610, workers=1) as cluster:
    cluster.run_sql("CREATE TABLE t (id int, checksum text)")
    if IS_CONTROL:
        cluster.run_sql("ALTER TABLE t ADD COLUMN amount int")
    with cluster.connect() as other_session, socket.create_connection(("127.0.0.1", cluster.port)) as client:
        stream = client.makefile("rb")
        client.sendall(encode_message(b"", struct.pack("!i", 196608) + b"user\0termflow\0database\0termflow\0\0"))
        read_until_ready(stream)
        # The checksums make the pipeline take a few seconds. One send keeps its messages buffered.
        statements = [f"INSERT INTO t (id, checksum) VALUES ({index}, md5(repeat('x', {15000000 + index})))" for index in range(60)]
        statements.append("INSERT INTO t (id, amount) VALUES (-1, 500)")
        client.sendall(b"".join(map(encode_statement, statements)) + encode_message(b"S"))
        if not IS_CONTROL:
            time.sleep(0.7)
            other_session.execute("ALTER TABLE t ADD COLUMN amount int")
        results = read_until_ready(stream)
    require_result(results == ["INSERT 0 1"] * len(statements), f"the pipeline ended with {results[-1]}")
    actual = cluster.run_sql("SELECT id, amount FROM t WHERE id = -1")
print(f"expected: [(-1, 500)]\nactual: {actual}")
sys.exit(actual != [(-1, 500)])
