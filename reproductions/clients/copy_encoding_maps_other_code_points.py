"""Exits 1 if COPY with ENCODING stores another character than PostgreSQL. --control copies a common ideograph."""
import sys
from harness import *
from clients_support import *

HEX_BY_ENCODING = {"EUC_JP": "a1c1", "GBK": "a892", "GB18030": "a6d9", "BIG5": "a2cc"}


def copy_character(port, encoding):
    with connect_to_port(port) as connection:
        connection.execute(f"CREATE TABLE input_{encoding} (value text)")
        with connection.cursor().copy(f"COPY input_{encoding} FROM STDIN (ENCODING '{encoding}')") as copy:
            copy.write(bytes.fromhex("b0a1" if IS_CONTROL else HEX_BY_ENCODING[encoding]) + b"\n")
        return connection.execute(f"TABLE input_{encoding}").fetchone()[0]


with exit_on_setup_failure(), PostgresServer(17850), Cluster("copy_encoding", 17840, workers=1):
    expected, actual = ({encoding: copy_character(port, encoding) for encoding in HEX_BY_ENCODING} for port in (17850, 17840))
print(f"expected={expected!a} actual={actual!a}")
sys.exit(actual != expected)
