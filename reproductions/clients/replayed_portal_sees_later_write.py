"""Exits 1 if a portal that was bound before an INSERT returns its row, because the replay of a speculation runs the query again.

--control omits the FLUSH.
"""
import socket, struct
from operator_support import *


def create_message(kind, body=b""):
    return kind + struct.pack("!i", len(body) + 4) + body


def bind_portal(sql, name=b""):
    return create_message(b"P", b"\0" + sql + b"\0\0\0") + create_message(b"B", name + bytes(8))


def execute_portal(name=b""):
    return create_message(b"E", name + bytes(5))


def read_counts(connection, messages):
    with socket.socket(fileno=os.dup(connection.fileno())) as channel:
        channel.settimeout(20)
        channel.sendall(messages + create_message(b"S"))
        stream, counts, kind = channel.makefile("rb"), [], b""
        while kind != b"Z":
            kind, length = struct.unpack("!ci", stream.read(5))
            body = stream.read(length - 4)
            check_setup(kind != b"E", body)
            counts += [int(body[6:])] if kind == b"D" else []
        return counts


def has_bug():
    with Cluster("replayed_portal", 17710, workers=1) as cluster, cluster.connect() as connection:
        connection.execute("CREATE TABLE events (id int)")
        insert = bind_portal(b"INSERT INTO events VALUES (1)") + execute_portal()
        flush = b"" if IS_CONTROL else bind_portal(b"FLUSH") + execute_portal()
        bind_query = bind_portal(b"SELECT count(*) FROM events", b"early")
        describe_query = create_message(b"D", b"Pearly\0")
        counts = []
        for prefix in [bind_query, bind_query + describe_query, insert + bind_query, insert + bind_query + describe_query]:
            counts += read_counts(connection, prefix + insert + execute_portal(b"early") + flush + insert)
        expected = [0, 2, 5, 8]
        print(f"{expected=} actual={counts}")
        return counts != expected


run_main(has_bug)
