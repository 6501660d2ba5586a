"""A subscription to a query equals that query, however many subscribers share the view's epochs."""

import random
from collections.abc import Callable

import psycopg
import pytest

from harness import wait_until
from subscriptions.clients import CopySubscriber, flush_view, read_metric, read_rows
from support.servers import LocalCluster

Subscribe = Callable[..., CopySubscriber]

# By column: its type, and values that are close to each other, or equal in SQL but not as bytes.
COLUMNS = {
    "small": ("smallint", ["-32768", "32767", *map(str, range(-6, 7))]),
    "big": ("bigint", ["'-9223372036854775808'", "9223372036854775807", "4294967296", *map(str, range(-6, 7))]),
    "ratio": (
        "float8",
        ["'NaN'", "'-0'", "0", "'Infinity'", "'-Infinity'", "0.1", "-0.1", "1e300", "1", "2", "3", "4"],
    ),
    "single": ("real", ["'NaN'", "'-0'", "0", "0.1", "0.5", "-0.5", "1", "2", "3", "4"]),
    "price": ("numeric(8,2)", ["1.5", "1.50", "1.505", "1.51", "-1.5", "0", "15", "150", "1", "2", "3"]),
    "amount": ("numeric", ["1.5", "1.50", "1.505", "-1.5", "0", "0.00", "1e20", "1", "2", "3", "4"]),
    "name": ("text", ["''", "'a'", "'a '", "'A'", "'ä'", *(f"'warehouse-{index}'" for index in range(8))]),
    "code": ("char(3)", ["''", "'a'", "'a '", "'ab'", "'b'", "'c'", "'d'", "'e'", "'f'"]),
    "day": ("date", ["'infinity'", *(f"'2030-01-0{index}'" for index in range(1, 10))]),
    "span": ("interval", ["'1 day'", "'24 hours'", "'1 month'", "'30 days'", *(f"'{n} seconds'" for n in range(6))]),
    "flag": ("boolean", ["true", *["false"] * 9]),
}
ROW_COUNT = 400


def create_condition(generator: random.Random, column: str) -> str:
    first, second = generator.choices(COLUMNS[column][1], k=2)
    operator = generator.choice(["=", "=", "<", "<=", ">", ">=", "<>"])
    return generator.choice(
        [
            f"{column} {operator} {first}",
            f"{first} {operator} {column}",
            f"{column} = {first}",
            f"{column} IN ({first}, {second}, NULL)",
            f"{column} BETWEEN {first} AND {second}",
            f"({column} = {first} OR {column} IS NULL)",
            f"({column} = {first} OR id / 10 = {generator.randrange(40)} OR flag)",
            f"{column} {operator} {first} AND id % 7 = {generator.randrange(7)} AND id < {generator.randrange(400)}",
        ]
    )


def write_rows(connection: psycopg.Connection, generator: random.Random) -> None:
    rows = ", ".join(
        f"({key}, " + ", ".join(generator.choice([*values, "NULL"]) for _, values in COLUMNS.values()) + ")"
        for key in generator.sample(range(ROW_COUNT), ROW_COUNT // 2)
    )
    updates = ", ".join(f"{name} = excluded.{name}" for name in COLUMNS)
    connection.execute(f"INSERT INTO t VALUES {rows} ON CONFLICT (id) DO UPDATE SET {updates}")


def test_each_of_many_filters_equals_its_query(connection: psycopg.Connection, subscribe: Subscribe) -> None:
    generator = random.Random(1)
    definitions = ", ".join(f"{name} {type_name}" for name, (type_name, _) in COLUMNS.items())
    connection.execute(f"CREATE TABLE t (id int PRIMARY KEY, {definitions})")
    connection.execute("CREATE MATERIALIZED VIEW v WITH (parallelism = 2) AS TABLE t")
    write_rows(connection, generator)
    outputs = ["*", "id, name", "flag", "small / 4 AS quarter, upper(name)", "1"]
    queries = [
        f"SELECT {generator.choice(outputs)} FROM v WHERE {create_condition(generator, column)}"
        for column in COLUMNS
        for _ in range(36)
    ]
    queries += [f"SELECT {output} FROM v" for output in outputs] * 2
    subscribers = [subscribe(f"({query})") for query in queries]
    for _ in range(3):
        write_rows(connection, generator)
        connection.execute(f"DELETE FROM t WHERE id % 11 = {generator.randrange(11)}")
        epoch = flush_view(connection)
        for query, subscriber in zip(queries, subscribers, strict=True):
            subscriber.read_until(epoch)
            assert subscriber.rows == read_rows(connection, query), query


def test_subscribers_share_the_read_of_an_epoch(
    cluster: LocalCluster, connection: psycopg.Connection, subscribe: Subscribe
) -> None:
    connection.execute("CREATE TABLE t (id int)")
    connection.execute("CREATE MATERIALIZED VIEW v AS TABLE t")
    assert wait_until(lambda: read_metric(cluster, "frontend_subscribers") == 0, 60)
    start_count = read_metric(cluster, "frontend_subscription_reads_total")
    first_epoch = flush_view(connection)
    subscribers = [
        subscribe(f"(SELECT id FROM v WHERE id = {index}) WITH (merge_epochs = {index % 2 == 0})")
        for index in range(50)
    ]
    for subscriber in subscribers:
        subscriber.read_epoch()
    for index in range(10):
        connection.execute("INSERT INTO t VALUES (%s)", [index])
        epoch = flush_view(connection)
    for index, subscriber in enumerate(subscribers):
        assert subscriber.read_until(epoch) == [(1, (str(index),))] * (index < 10)
    assert wait_until(lambda: read_metric(cluster, "frontend_subscription_reads_total") >= start_count + 10, 60)
    read_count = read_metric(cluster, "frontend_subscription_reads_total") - start_count
    assert read_count <= flush_view(connection) - first_epoch + 1


def test_change_of_an_omitted_column_sends_nothing(connection: psycopg.Connection, subscribe: Subscribe) -> None:
    connection.execute("CREATE TABLE t (id int PRIMARY KEY, city text, speed int)")
    connection.execute("INSERT INTO t VALUES (1, 'Oslo', 10), (2, 'Oslo', 20), (3, 'Riga', 30)")
    connection.execute("CREATE MATERIALIZED VIEW v WITH (retain_changes = '1 hour') AS TABLE t")
    first_epoch = flush_view(connection)
    epochs = []
    for update in ("speed = speed + 1", "city = 'Bern' WHERE id <> 2", "speed = 0 WHERE id = 2"):
        connection.execute(f"UPDATE t SET {update}")
        epochs.append(flush_view(connection))
    # Without a subscriber, the workers forget an epoch after about a second, so the stored changes are read.
    assert wait_until(lambda: flush_view(connection) > epochs[-1] + 12, 60)
    subscriber = subscribe(f"(SELECT city FROM v AS x WHERE x.speed > 5) FROM EPOCH {first_epoch}")
    assert subscriber.read_until(epochs[0]) == []
    assert sorted(subscriber.read_until(epochs[1])) == [(-1, ("Oslo",)), (-1, ("Riga",)), (2, ("Bern",))]
    assert subscriber.read_until(epochs[2]) == [(-1, ("Oslo",))]
    connection.execute("UPDATE t SET speed = speed + 1")
    assert subscriber.read_until(flush_view(connection)) == []


def test_failing_filter_ends_only_its_own_subscription(connection: psycopg.Connection, subscribe: Subscribe) -> None:
    connection.execute("CREATE TABLE t (id int)")
    connection.execute("CREATE MATERIALIZED VIEW v AS TABLE t")
    failing = subscribe("(SELECT id FROM v WHERE 100 / id = 5)")
    guarded = [
        subscribe(f"(SELECT id FROM v WHERE id <> 0 AND 100 / id = {quotient})") for quotient in range(100, 60, -1)
    ]
    connection.execute("INSERT INTO t SELECT generate_series(0, 99)")
    epoch = flush_view(connection)
    with pytest.raises(psycopg.errors.DivisionByZero):
        failing.read_until(epoch)
    assert [subscriber.read_until(epoch) for subscriber in guarded] == [[(1, ("1",))], *[[]] * 39]


def test_query_that_cannot_be_maintained_is_refused(connection: psycopg.Connection, subscribe: Subscribe) -> None:
    connection.execute("CREATE TABLE t (id int, seen timestamptz)")
    connection.execute("CREATE MATERIALIZED VIEW v AS TABLE t")
    connection.execute("CREATE VIEW plain AS TABLE v")
    for query in (
        "SELECT count(*) FROM v",
        "SELECT DISTINCT id FROM v",
        "SELECT id FROM v ORDER BY id",
        "SELECT id FROM v LIMIT 1",
        "SELECT id, rank() OVER (ORDER BY id) FROM v",
        "SELECT generate_series(1, id) FROM v",
        "SELECT id FROM v WHERE seen > now()",
        "SELECT id FROM v WHERE seen > statement_timestamp()",
        "SELECT id FROM v WHERE id IN (SELECT id FROM t)",
        "SELECT (SELECT max(id) FROM v) FROM v",
        "SELECT 1 FROM v, t",
        "WITH v AS (TABLE t) TABLE v",
        "SELECT pg_terminate_backend(id) FROM v",
        "SELECT 1",
    ):
        with pytest.raises(psycopg.errors.FeatureNotSupported):
            subscribe(f"({query})")
    for query in ("TABLE t", "TABLE plain"):
        with pytest.raises(psycopg.errors.WrongObjectType):
            subscribe(f"({query})")


def test_costly_filter_of_a_snapshot_stops_no_worker(connection: psycopg.Connection, subscribe: Subscribe) -> None:
    connection.execute("CREATE TABLE t (id int, name text)")
    connection.execute("INSERT INTO t SELECT n, md5(n::text) FROM generate_series(1, 20000) n")
    connection.execute("CREATE MATERIALIZED VIEW v WITH (parallelism = 2) AS TABLE t")
    terms = connection.execute("SELECT term FROM termflow.views").fetchall()
    subscriber = subscribe("(SELECT id FROM v WHERE id > 0 AND length(md5(repeat(name, 200000))) = 5)")
    connection.execute("SET statement_timeout = '60s'")
    last_epoch = flush_view(connection) + 20
    assert wait_until(lambda: flush_view(connection) > last_epoch, 120)
    assert connection.execute("SELECT term FROM termflow.views").fetchall() == terms
    subscriber.connection.cancel()
    with pytest.raises(psycopg.errors.QueryCanceled):
        subscriber.read_epoch()
