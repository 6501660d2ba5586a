"""A view with an equality filter is idle while other rows arrive, and misses none of its own."""

from collections.abc import Callable
from typing import Any

import psycopg

from harness import Cluster, wait_until

Connection = psycopg.Connection[tuple[Any, ...]]

# A view is idle after about 20 epochs without input.
IDLE_EPOCH_COUNT = 30
DEVICE_ID = "00000000-0000-0000-0000-000000000007"

# No statement of write_other_rows passes one of these.
FILTERS = [
    "customer_id = 7",
    "customer_id = 7::smallint AND region = 'north'",
    "code = 'c7'",
    f"device_id = '{DEVICE_ID}'",
    "day = '2020-01-07'",
    "is_urgent = true",
    "region = 'north' AND 7 / customer_id = 1",
    "priority = 7",
]


def get_epoch(connection: Connection) -> int:
    return int(connection.execute("SELECT max(epoch) FROM termflow.get_epoch('view_0')").fetchall()[0][0])


def write_other_rows(connection: Connection) -> None:
    """Writes until the views have become idle and have skipped some of the rows."""
    last_epoch = get_epoch(connection) + IDLE_EPOCH_COUNT

    def write_row() -> bool:
        connection.execute(
            "INSERT INTO orders (id, customer_id, region, code, priority) VALUES (100, 0, 'south', 'c8', 0)"
            " ON CONFLICT (id) DO UPDATE SET amount = orders.amount + 1"
        )
        return get_epoch(connection) >= last_epoch

    assert wait_until(write_row, 60)


def wait_for_ids(connection: Connection, expected_ids: list[int]) -> None:
    """Polls instead of using FLUSH, which would end the idleness itself."""

    def list_stale_filters() -> list[str]:
        return [
            condition
            for index, condition in enumerate(FILTERS)
            if [row[0] for row in connection.execute(f"SELECT id FROM view_{index} ORDER BY id")] != expected_ids
        ]

    assert wait_until(lambda: not list_stale_filters(), 30), list_stale_filters()


def test_idle_views_receive_their_insertions_and_deletions(connection: Connection) -> None:
    connection.execute(
        "CREATE TABLE orders (id int PRIMARY KEY, customer_id bigint, region text, code varchar(8),"
        " device_id uuid, day date, is_urgent boolean, amount int DEFAULT 0)"
    )
    values = f"7, 'north', 'c7', '{DEVICE_ID}', '2020-01-07', true"
    connection.execute(f"INSERT INTO orders VALUES (1, {values})")
    connection.execute("ALTER TABLE orders ADD COLUMN priority int DEFAULT 7")
    for index, condition in enumerate(FILTERS):
        connection.execute(f"CREATE MATERIALIZED VIEW view_{index} AS SELECT id FROM orders WHERE {condition}")

    write_other_rows(connection)
    connection.execute(f"INSERT INTO orders VALUES (2, {values})")
    wait_for_ids(connection, [1, 2])

    write_other_rows(connection)
    connection.execute("DELETE FROM orders WHERE id = 1")
    wait_for_ids(connection, [2])

    write_other_rows(connection)
    connection.execute("ALTER MATERIALIZED VIEW view_0 RESET")
    connection.execute(f"INSERT INTO orders VALUES (3, {values})")
    wait_for_ids(connection, [2, 3])


def test_large_values_in_filtered_columns_do_not_end_the_coordinator(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(workers=1, heap_options={"COORDINATOR": "-Xmx128m", "FRONTEND": "-Xmx2g"})
    with cluster.connect() as connection:
        connection.execute("SET statement_timeout = '30s'")
        connection.execute("CREATE TABLE notes (id int, title text, body text, footer text) WITH (partitions = 1)")
        connection.execute(
            "CREATE MATERIALIZED VIEW view_0 AS SELECT id FROM notes WHERE title = 'a' AND body = 'b' AND footer = 'c'"
        )
        idle_epoch = get_epoch(connection) + IDLE_EPOCH_COUNT
        assert wait_until(lambda: get_epoch(connection) >= idle_epoch, 60)

        # The leader stops at the large row, and so does not see the matching one.
        connection.execute(
            "INSERT INTO notes VALUES (1, repeat('x', 15000000), repeat('y', 15000000), repeat('z', 15000000)),"
            " (2, 'a', 'b', 'c')"
        )
        assert wait_until(lambda: connection.execute("SELECT id FROM view_0").fetchall() == [(2,)], 30)
    assert cluster.find_pid("coordinator-0")
