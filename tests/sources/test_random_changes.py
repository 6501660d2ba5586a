"""After each random step of DDL, maintenance or an outage under writes, a table equals its source or is stopped."""

import contextlib
import os
import random
import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness import wait_until
from sources.database import TIMEOUT_SECONDS, LogicalServer, Replication

SEEDS = [int(seed) for seed in os.environ.get("TERMFLOW_SOURCE_SEEDS", "1,2").split(",")]
TABLES = ("narrow", "wide")
COLUMNS = {"narrow": "id, n, m::text", "wide": "id, n, m::text, pair::text, md5(note)"}
SCHEMA = """
    CREATE TYPE mood AS ENUM ('calm'); CREATE TYPE pair AS (a int);
    CREATE TABLE narrow (id int PRIMARY KEY, n int, m mood, other int); ALTER TABLE narrow REPLICA IDENTITY FULL;
    CREATE TABLE wide (id int PRIMARY KEY, n int, m mood, pair pair, note text, other int);
    CREATE TABLE marker (id int PRIMARY KEY, n int); INSERT INTO marker VALUES (1, 0); CREATE TABLE log (n int)"""
LAST_LABEL = "enum_last(NULL::mood)"
WRITES = (
    f"INSERT INTO {{table}} (id, n, m) VALUES ({{id}}, 0, {LAST_LABEL}) ON CONFLICT (id) DO UPDATE SET m = excluded.m",
    "UPDATE {table} SET n = n + 1, other = {id} WHERE id % 5 = {id} % 5",
    "DELETE FROM {table} WHERE id = {id}",
    """UPDATE wide SET pair.a = {id}, note = (SELECT string_agg(md5(i || '{id}'), '') FROM generate_series(1, 200) i)
       WHERE id % 10 = {id} % 10""",
)
SWAP_NAMES = (
    "ALTER TABLE {table} RENAME n TO k; ALTER TABLE {table} RENAME other TO n; ALTER TABLE {table} RENAME k TO other"
)
UPSERT = "INSERT INTO {table} (id, n) VALUES (1000 + {number}, 1) ON CONFLICT DO NOTHING"

# Transactions that need no operator.
ROUTINE_STEPS = [
    ["VACUUM FULL {table}"],
    ["VACUUM FULL"],
    ["CLUSTER {table} USING {table}_pkey"],
    ["REINDEX TABLE {table}"],
    ["TRUNCATE {table}"],
    ["ALTER TABLE {table} ADD extra_{number} int DEFAULT 1"],
    ["ALTER TABLE {table} ADD extra_{number} float DEFAULT random()", "ALTER TABLE {table} DROP extra_{number}"],
    ["ALTER TABLE {table} ALTER n SET DEFAULT {number}", "VACUUM FULL {table}"],
    ["ALTER TABLE {table} ALTER n TYPE int USING n + 1"],
    [f"ALTER TABLE {{table}} SET UNLOGGED; {UPSERT}; ALTER TABLE {{table}} SET LOGGED"],
    [
        "ALTER TABLE narrow DROP CONSTRAINT narrow_pkey; UPDATE narrow SET id = id + 1;"
        " ALTER TABLE narrow ADD PRIMARY KEY (id)"
    ],
    ["ALTER TYPE mood ADD VALUE 'a{number}'", f"UPDATE {{table}} SET m = {LAST_LABEL}"],
    [
        "ALTER TYPE mood ADD VALUE 'a{number}'",
        f"UPDATE {{table}} SET m = {LAST_LABEL}",
        "ALTER TYPE mood RENAME VALUE 'a{number}' TO 'b{number}'",
    ],
    ["ALTER TYPE pair ADD ATTRIBUTE extra_{number} int"],
    [
        f"ALTER TABLE {{table}} RENAME TO renamed; {UPSERT.replace('{table}', 'renamed')};"
        " ALTER TABLE renamed RENAME TO {table}"
    ],
]
# Transactions after which a table can need RESUME.
BREAKING_STEPS = [
    ["ALTER TABLE {table} ALTER n TYPE bigint", "ALTER TABLE {table} ALTER n TYPE int"],
    [f"{SWAP_NAMES}; {UPSERT}; {SWAP_NAMES}"],
    ["ALTER TABLE {table} DROP n; ALTER TABLE {table} ADD n int DEFAULT {number}"],
    ["ALTER TABLE {table} SET UNLOGGED", UPSERT, "ALTER TABLE {table} SET LOGGED"],
    [
        "ALTER PUBLICATION p SET (publish = 'insert')",
        "UPDATE {table} SET n = -n",
        "ALTER PUBLICATION p SET (publish = 'insert, update, delete, truncate')",
    ],
]


def restart_after_crash(server: LogicalServer) -> None:
    server.stop_server("immediate")
    server.start_server()


def end_connections(server: LogicalServer) -> None:
    server.run_sql("SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE application_name = 'termflow'")


def fail_over(server: LogicalServer, keeps_slots: bool) -> None:
    server.stop_server("fast")
    server.promote_standby(keeps_slots)


OUTAGES: list[Callable[[LogicalServer], None]] = [
    restart_after_crash,
    end_connections,
    lambda server: fail_over(server, keeps_slots=True),
    lambda server: fail_over(server, keeps_slots=False),
]


class Scenario(Replication):
    def write_rows(self, seed: int, is_finished: threading.Event) -> None:
        generator = random.Random(seed)
        while not is_finished.wait(0.01):
            statement = generator.choice(WRITES).format(table=generator.choice(TABLES), id=generator.randrange(50))
            with contextlib.suppress(psycopg.Error):
                self.server.run_sql(statement)

    def run_transactions(self, statements: list[str], table: str, number: int) -> None:
        for statement in statements:
            text = statement.format(table=table, number=number)
            # The writer can cause a deadlock.
            assert wait_until(lambda text=text: self.server.run_sql(text) is not None, TIMEOUT_SECONDS), text

    def restore_older_copy(self) -> None:
        self.server.stop_server("fast")
        self.server.copy_files()
        self.server.start_server()
        self.server.run_sql("INSERT INTO narrow (id, n) VALUES (-1, 0) ON CONFLICT (id) DO UPDATE SET n = narrow.n + 1")
        self.check_tables(can_stop=False, compares_rows=False)
        self.server.stop_server("fast")
        self.server.restore_files()
        self.server.start_server(accepts_sources=False)
        self.server.run_sql("INSERT INTO log SELECT generate_series(1, 20000)")
        self.server.restart_server()

    def check_tables(self, can_stop: bool, compares_rows: bool = True) -> None:
        """Compares each table at the first commit that has it and a new marker, and resumes a stopped table."""
        ((marker,),) = self.server.run_sql("UPDATE marker SET n = n + 1 + (random() * 1e6)::int RETURNING n")

        def has_marker() -> bool:
            if stops := self.run_sql("SELECT last_error FROM termflow.source_tables WHERE state = 'STOPPED'"):
                assert can_stop, stops
                self.run_sql("ALTER SOURCE pg RESUME")
            counts = ", ".join(f"(SELECT count(*) FROM {table})" for table in TABLES)
            return bool(self.run_sql(f"SELECT {counts} FROM marker WHERE n = {marker}"))

        assert wait_until(has_marker, TIMEOUT_SECONDS, 0.05), self.run_sql("TABLE termflow.sources")
        for table in TABLES if compares_rows else ():
            query = f"SELECT {COLUMNS[table]} FROM {table} ORDER BY id"
            assert self.run_sql(query) == self.server.run_sql(query)


@pytest.mark.parametrize("seed", SEEDS)
def test_random_steps(replication: Replication, seed: int) -> None:
    generator = random.Random(seed)
    server = replication.server
    scenario = Scenario(replication.cluster, server)
    server.run_sql(SCHEMA)
    scenario.create_source("wide", "marker", published="ALL TABLES")
    scenario.run_sql("CREATE TABLE narrow (id int, n int, m text) FROM pg TABLE 'narrow'")
    scenario.check_tables(can_stop=False)
    steps = [*ROUTINE_STEPS, *BREAKING_STEPS, *OUTAGES, Scenario.restore_older_copy]
    generator.shuffle(steps)
    for number, step in enumerate(steps):
        table, is_disconnected = generator.choice(TABLES), generator.random() < 0.3
        print(f"step {number}: {step}, table = {table}, is_disconnected = {is_disconnected}")
        is_finished = threading.Event()
        with ThreadPoolExecutor() as executor:
            executor.submit(scenario.write_rows, generator.getrandbits(32), is_finished)
            try:
                if isinstance(step, list):
                    with server.exclude_sources() if is_disconnected else contextlib.nullcontext():
                        scenario.run_transactions(step, table, number)
                elif step in OUTAGES:
                    step(server)
                else:
                    scenario.restore_older_copy()
                can_stop = step not in ROUTINE_STEPS and step not in OUTAGES
                # The writes go on until the source has caught up, through any snapshot.
                scenario.check_tables(can_stop, compares_rows=False)
            finally:
                is_finished.set()
        scenario.check_tables(can_stop=False)
