"""A batch that must publish its definitions early destroys no data before it has succeeded."""

import psycopg
import pytest

from harness import wait_until

SETUP = """
    CREATE TABLE events (id int); INSERT INTO events VALUES (1);
    CREATE TABLE archive (id int); INSERT INTO archive VALUES (7);
    CREATE TABLE notes (id int PRIMARY KEY, body text NOT NULL); INSERT INTO notes VALUES (1, 'kept');
    CREATE VIEW archived AS TABLE archive;
    CREATE MATERIALIZED VIEW archived_total AS SELECT sum(id) FROM archived;
    CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM events; FLUSH"""
DROPS = (
    "DROP TABLE archive CASCADE; ALTER TABLE notes DROP COLUMN body; ALTER TABLE notes ADD COLUMN body int; "
    "ALTER TABLE events SET (retention = '1 second'); "
)
# Each needs the earlier definitions in the cluster. A later BEGIN keeps the rest from being checked first.
PUBLICATIONS = {
    "rename": "ALTER TABLE events RENAME TO archive; BEGIN; TABLE archive; COMMIT",
    "epoch": "CREATE OR REPLACE MATERIALIZED VIEW total AS SELECT count(id) FROM events; BEGIN; "
    "SELECT * FROM termflow.get_epoch('total'); COMMIT",
}


@pytest.fixture
def client(connection):
    connection.execute(SETUP)
    return connection


def list_names(client):
    relations = client.execute("SELECT relname FROM pg_class WHERE relname LIKE '%(dropped%' ORDER BY 1").fetchall()
    return [name for (name,) in relations]


def list_retentions(client):
    return client.execute("SELECT DISTINCT retention_ms FROM termflow.relations").fetchall()


def assert_data_remains(client, error):
    assert error.sqlstate == "40003"
    assert '"archive (dropped)"' in str(error)
    assert client.execute('TABLE "archive (dropped)"').fetchall() == [(7,)]
    assert client.execute('TABLE "archived (dropped)"').fetchall() == [(7,)]
    assert client.execute('TABLE "archived_total (dropped)"').fetchall() == [(7,)]
    assert client.execute('SELECT "body (dropped)", body FROM notes').fetchall() == [("kept", None)]


def assert_data_is_dropped(client):
    assert list_names(client) == []
    assert client.execute("TABLE notes").fetchall() == [(1, None)]
    assert (1000,) in list_retentions(client)


@pytest.mark.parametrize("publication", PUBLICATIONS)
def test_failed_batch_keeps_the_dropped_data(client, publication):
    retentions = list_retentions(client)
    with pytest.raises(psycopg.Error) as failure:
        client.execute(DROPS + PUBLICATIONS[publication].replace("COMMIT", "SELECT 1 / 0"))
    client.execute("ROLLBACK")
    assert_data_remains(client, failure.value)
    assert list_retentions(client) == retentions


@pytest.mark.parametrize("publication", PUBLICATIONS)
@pytest.mark.parametrize("has_block", [True, False])
def test_successful_batch_drops_the_data(client, publication, has_block):
    script = DROPS + PUBLICATIONS[publication]
    client.execute(script if has_block else script.replace("BEGIN;", "").replace("COMMIT", "SELECT 1"))
    assert_data_is_dropped(client)


def test_refused_subscription_keeps_the_dropped_data(client):
    with pytest.raises(psycopg.Error) as failure:
        client.execute(DROPS + "CREATE MATERIALIZED VIEW v AS TABLE events; COPY (SUBSCRIBE v FROM EPOCH 5) TO STDOUT")
    assert_data_remains(client, failure.value)


def test_started_subscription_drops_the_data(client, cluster):
    with cluster.connect() as subscriber:
        script = DROPS + "CREATE MATERIALIZED VIEW v AS TABLE events; COPY (SUBSCRIBE v) TO STDOUT"
        subscriber.pgconn.send_query(script.encode())
        assert wait_until(lambda: (1000,) in list_retentions(client), 30)
        assert_data_is_dropped(client)
        subscriber.close()


def test_long_names_of_two_failed_batches_can_be_read(connection):
    name = "é" * 31
    for number in (1, 2):
        connection.execute(f'DROP TABLE IF EXISTS "{name}"; CREATE TABLE "{name}" (n int); CREATE TABLE t (n int)')
        connection.execute(f'INSERT INTO "{name}" VALUES ({number})')
        with pytest.raises(psycopg.errors.StatementCompletionUnknown):
            connection.execute(f'DROP TABLE "{name}"; ALTER TABLE t RENAME TO "{name}"; BEGIN; TABLE "{name}"; TABLE t')
        connection.execute("ROLLBACK")
    rows = [connection.execute(f'TABLE "{retained}"').fetchone() for retained in list_names(connection)]
    assert sorted(rows) == [(1,), (2,)]
