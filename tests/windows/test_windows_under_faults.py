"""Windowed views equal PostgreSQL's result through an upgrade, kills and rescaling under continuous input."""

import datetime
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import wait_until
from sql.comparison import fetch_outcome

SCHEMA = """
    CREATE TABLE events (truck text, depot int, n bigint, price numeric(12, 2), speed double precision, at timestamptz);
    CREATE TABLE trucks (truck text PRIMARY KEY, fleet text)"""
RECENT = "at > now() - INTERVAL '12 seconds'"
VIEWS = [
    f"SELECT truck, count(*), count(n) AS c, sum(n), avg(price), sum(speed) AS s FROM events WHERE {RECENT} GROUP BY 1",
    f"SELECT depot, min(n), max(speed), max(truck) AS t FROM events WHERE {RECENT} GROUP BY 1",
    f"SELECT truck, sum(price), min(at) FROM events WHERE {RECENT} GROUP BY 1 HAVING count(*) > 2",
    f"SELECT truck, sum(n) FROM events WHERE {RECENT} GROUP BY 1 ORDER BY 2 DESC NULLS LAST, 1 LIMIT 20",
    f"SELECT depot, count(DISTINCT truck) FROM events WHERE {RECENT} GROUP BY 1",
    f"SELECT fleet, count(*), sum(price), max(n) FROM events JOIN trucks USING (truck) WHERE {RECENT} GROUP BY 1",
    f"SELECT fleet, depot, sum(n) FROM events LEFT JOIN trucks USING (truck) WHERE {RECENT} GROUP BY ROLLUP (1, 2)",
    f"SELECT c, count(*) FROM (SELECT count(*) AS c FROM events WHERE {RECENT} GROUP BY truck) q GROUP BY 1",
    f"SELECT DISTINCT ON (truck) truck, at, n FROM events WHERE {RECENT} ORDER BY truck, at DESC, n",
    f"SELECT truck, fleet, n, at FROM events JOIN trucks USING (truck) WHERE {RECENT} AND depot = 3",
    f"SELECT count(*), sum(CASE WHEN n > 0 THEN price ELSE 0 END), min(price) FROM events WHERE {RECENT}",
    "SELECT truck, count(*), sum(n), min(speed) FROM events WHERE at > now() - INTERVAL '1 hour' GROUP BY 1",
    "SELECT depot, count(*), max(n) FROM events WHERE at::date >= current_date GROUP BY 1",
    f"SELECT i, depot, count(*) FROM events, generate_series(1, 3) i WHERE {RECENT} AND n % 3 < i GROUP BY 1, 2",
    f"""SELECT sum(step) FROM (SELECT n - lag(n) OVER (PARTITION BY truck ORDER BY at, n) AS step
        FROM events WHERE {RECENT}) q WHERE step > 0""",
]
ROUND_COUNT = 4


def create_event(generator, now):
    def choose_nullable(value):
        return None if generator.random() < 0.1 else value

    # Most keys are in use for a few seconds only.
    number = generator.choice([generator.randrange(20), int(now.timestamp()) % 10_000 * 20 + generator.randrange(60)])
    age_seconds = generator.choice([0, 0, 0, generator.uniform(-20, 20), generator.uniform(0, 4000)])
    return (
        choose_nullable(generator.choice([f"T-{number:05}", f"T{number}"])),
        choose_nullable(generator.randrange(8)),
        choose_nullable(generator.choice([generator.randrange(-9, 9), generator.randrange(-(2**60), 2**60)])),
        choose_nullable(generator.randrange(10**6) / 100),
        choose_nullable(generator.randrange(800) / 4),
        now - datetime.timedelta(seconds=age_seconds),
    )


def copy_events(server, events):
    with server.cursor().copy("COPY events FROM STDIN") as copy:
        for event in events:
            copy.write_row(event)


def write_until(cluster, postgres, generator, stop_event):
    with cluster.connect() as connection:
        while not stop_event.wait(0.1):
            now = datetime.datetime.now(datetime.UTC)
            events = [create_event(generator, now) for _ in range(300)]
            truck, fleet = f"T-{generator.randrange(20):05}", f"fleet {generator.randrange(4)}"
            upsert = f"INSERT INTO trucks VALUES ('{truck}', '{fleet}') ON CONFLICT (truck) DO UPDATE"
            upsert += " SET fleet = excluded.fleet"
            change = generator.choice([upsert] * 4 + [f"DELETE FROM trucks WHERE truck = '{truck}'"])
            for server in (connection, postgres):
                copy_events(server, events)
                server.execute(change)


def check_views(cluster, postgres):
    with cluster.connect() as connection:
        connection.execute("SET TIME ZONE 'UTC'; FLUSH")
        for index, query in enumerate(VIEWS):
            with connection.transaction():
                (now,) = connection.execute(f"SELECT max(epoch_time) FROM termflow.get_epoch('v{index}')").fetchone()
                actual = fetch_outcome(connection, f"TABLE v{index}")
            timed = query.replace("now()", f"'{now}'::timestamptz").replace("current_date", f"'{now}'::date")
            expected = fetch_outcome(postgres, timed)
            assert not isinstance(actual, str) and not isinstance(expected, str), (query, actual, expected)
            assert actual == expected, (query, list(actual - expected)[:3], list(expected - actual)[:3])


def inject_faults(cluster, generator):
    worker = f"worker-{generator.randrange(4)}"
    cluster.kill_nodes(worker)
    for index in generator.sample(range(len(VIEWS)), 6):
        cluster.run_sql(f"ALTER MATERIALIZED VIEW v{index} SET (parallelism = {generator.randint(1, 3)})", 120)
    cluster.start_node(worker)
    time.sleep(2)


@pytest.mark.cpu_load(4)
@pytest.mark.parametrize(("is_upgrade", "java_options"), [(True, ""), (False, "-Dtermflow.standby.mib=0")])
def test_views_stay_exact(start_cluster, third_release, postgres, is_upgrade, java_options):
    generator = random.Random(17)
    cluster = start_cluster(workers=4, release=third_release if is_upgrade else None, java_options=java_options)
    postgres.execute(f"SET TIME ZONE 'UTC'; {SCHEMA}")
    cluster.run_sql(SCHEMA)
    for index, query in enumerate(VIEWS):
        cluster.run_sql(f"CREATE MATERIALIZED VIEW v{index} AS {query}", 120)
    for round_index in range(ROUND_COUNT):
        stop_event = threading.Event()
        with ThreadPoolExecutor(1) as pool:
            writer = pool.submit(write_until, cluster, postgres, random.Random(round_index), stop_event)
            try:
                time.sleep(2)
                inject_faults(cluster, generator)
            finally:
                stop_event.set()
            writer.result()
        if is_upgrade and round_index == 0:
            cluster.restart()
            cluster.kill_nodes("worker-0")
            cluster.start_node("worker-0")
        assert wait_until(lambda: cluster.run_sql("SELECT bool_and(state = 'RUNNING') FROM termflow.views")[0][0], 120)
        check_views(cluster, postgres)
