"""A view without input advances without its workers, and everything that names its epochs still works."""

from harness import wait_until

# The view is idle after about 17 epochs without input.
IDLE_EPOCH_COUNT = 26


def get_epoch(connection):
    return connection.execute("SELECT max(epoch) FROM termflow.get_epoch('counts')").fetchone()[0]


def await_idleness(connection):
    first_epoch = get_epoch(connection)
    assert wait_until(lambda: get_epoch(connection) >= first_epoch + IDLE_EPOCH_COUNT, 60)


def insert_row(connection):
    connection.execute("INSERT INTO events VALUES (1)")
    connection.execute("FLUSH")


def test_pins_dependents_and_moves_continue_from_idle_epochs(cluster, connection):
    connection.execute("CREATE TABLE events (id int); INSERT INTO events VALUES (1)")
    connection.execute("CREATE MATERIALIZED VIEW counts AS SELECT id, count(*) FROM events GROUP BY id")
    await_idleness(connection)
    with cluster.connect() as reader, reader.transaction():
        pinned_epoch = get_epoch(reader)
        insert_row(connection)
        assert connection.execute("TABLE counts").fetchall() == [(1, 2)]
        assert (get_epoch(reader), reader.execute("TABLE counts").fetchall()) == (pinned_epoch, [(1, 1)])

    await_idleness(connection)
    idle_epoch = get_epoch(connection)
    connection.execute("ALTER MATERIALIZED VIEW counts SET (parallelism = 1)")
    insert_row(connection)
    assert get_epoch(connection) > idle_epoch
    assert connection.execute("TABLE counts").fetchall() == [(1, 3)]

    await_idleness(connection)
    connection.execute("CREATE MATERIALIZED VIEW total AS SELECT sum(count) FROM counts")
    connection.execute("ALTER MATERIALIZED VIEW counts RESET")
    insert_row(connection)
    assert connection.execute("TABLE total").fetchall() == [(4,)]
