# Expected failure: WRONG-13
"""Exits 1 if SET bytea_output = 'escape' succeeds and bytea values are still converted to the hex format."""
import sys
import psycopg
from harness import *

output_format, expected = ("hex", r"\x6101") if "--control" in sys.argv else ("escape", r"a\001")

with Cluster("bytea_output", 18440, workers=1) as cluster:
    connection = cluster.connect()
    try:
        connection.execute(f"SET bytea_output = '{output_format}'")
    except psycopg.Error as error:
        print("the setting is refused with", error.sqlstate)
        sys.exit(0)
    actual = connection.execute(r"SELECT '\x6101'::bytea::text").fetchone()[0]
    print("bytea_output", connection.execute("SHOW bytea_output").fetchone()[0])
    print("expected", expected)
    print("actual  ", actual)
sys.exit(int(actual != expected))
