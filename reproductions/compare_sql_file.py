"""Runs the statements of one .sql file on a new cluster and on PostgreSQL. Exits 1 if a result differs.

A statement ends with a semicolon at the end of a line. PostgreSQL runs a materialized view as a plain view, and
must accept every statement. Rows are compared as multisets of text. A read of a suspended view is a difference.
"""
import re, sys
from collections import Counter
from pathlib import Path
import psycopg
from clients_support import PostgresServer, exit_on_setup_failure
from harness import Cluster, connect_to_port

TERMFLOW_PORT, POSTGRES_PORT = 21000, 21050
TERMFLOW_ONLY = re.compile(r"FLUSH|ALTER MATERIALIZED VIEW \S+ (RESET|SET \()", re.IGNORECASE)
READ = re.compile(r"SELECT|TABLE", re.IGNORECASE)


def read_statements(path: Path) -> list[str]:
    text = re.sub(r"(?m)^--.*$", "", path.read_text())
    return [statement.strip() for statement in re.split(r"(?m);\s*$", text) if statement.strip()]


def convert_for_postgres(statement: str) -> str:
    statement = re.sub(r"(?i)^(CREATE|DROP|ALTER) MATERIALIZED VIEW", r"\1 VIEW", statement)
    return re.sub(r"(?i)\sWITH \((parallelism|partitions|on_error) = [^)]*\)", "", statement)


def fetch_rows(connection: psycopg.Connection, statement: str) -> Counter:
    result = connection.execute(statement.encode(), prepare=False).pgresult
    return Counter(tuple(result.get_value(row, column) for column in range(result.nfields)) for row in range(result.ntuples))


def find_difference(termflow: psycopg.Connection, postgres: psycopg.Connection, statement: str) -> str | None:
    expected = Counter() if TERMFLOW_ONLY.match(statement) else fetch_rows(postgres, convert_for_postgres(statement))
    try:
        actual = fetch_rows(termflow, statement)
    except psycopg.Error as error:
        return f"ERROR {error.sqlstate} {error}"
    if actual != expected:
        return f"only PostgreSQL: {list(expected - actual)[:5]}; only Termflow: {list(actual - expected)[:5]}"
    suspended = termflow.execute("SELECT view_name, last_error FROM termflow.views WHERE state = 'SUSPENDED'").fetchall()
    suspended = [row for row in suspended if READ.match(statement) and row[0] in re.findall(r"\w+", statement)]
    return f"suspended views: {suspended}" if suspended else None


with (exit_on_setup_failure(), PostgresServer(POSTGRES_PORT) as server, Cluster("sql", TERMFLOW_PORT, workers=2) as cluster,
      cluster.connect() as termflow, connect_to_port(server.port) as postgres):
    termflow.execute("SET statement_timeout = '60s'")
    difference_count = 0
    for statement in read_statements(Path(sys.argv[1])):
        if difference := find_difference(termflow, postgres, statement):
            difference_count += 1
            print(f"{statement}\n  {difference}")
sys.exit(difference_count > 0)
