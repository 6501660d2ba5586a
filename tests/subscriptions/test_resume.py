"""A subscriber receives every epoch by itself, unless it asks for merged ones."""

import psycopg
import pytest

ALERT_COUNT = 100


def read_changes(cluster, clause, is_complete):
    """Returns the rows (epoch, weight, vehicle_id) up to the first end of an epoch at which is_complete(rows)."""
    rows = []
    connection = cluster.connect()
    try:
        connection.execute("SET statement_timeout = 120000")
        result = connection.pgconn.exec_(f"COPY (SUBSCRIBE too_warm {clause}) TO STDOUT".encode())
        while result.status == psycopg.pq.ExecStatus.COPY_OUT:
            size, line = connection.pgconn.get_copy_data(0)
            if size < 0:
                result = connection.pgconn.get_result()
                break
            rows.append(tuple(None if field == b"\\N" else int(field) for field in bytes(line).split()))
            if rows[-1][1] == 0 and is_complete(rows):
                return rows
        raise psycopg.errors.error_from_result(result)
    finally:
        connection.close()


def create_outage(cluster):
    """Returns the epoch before alerts came and went. Afterwards the view has only the vehicle 0."""
    with cluster.connect() as connection:
        connection.execute("CREATE TABLE reefers (vehicle_id int PRIMARY KEY, temp_c int)")
        connection.execute("INSERT INTO reefers SELECT generate_series(0, %s), 4", [ALERT_COUNT])
        connection.execute("CREATE MATERIALIZED VIEW too_warm AS SELECT vehicle_id FROM reefers WHERE temp_c > 8")
        epoch = read_changes(cluster, "", lambda _: True)[-1][0]
        for vehicle_id in [*range(1, ALERT_COUNT + 1), 0]:
            connection.execute("UPDATE reefers SET temp_c = CASE WHEN vehicle_id = %s THEN 12 ELSE 4 END", [vehicle_id])
            connection.execute("FLUSH")
    return epoch


def list_alerts(rows):
    return [vehicle_id for _, weight, vehicle_id in rows if weight > 0]


def has_last_alert(rows):
    return 0 in list_alerts(rows)


def check_every_epoch_arrives(cluster, epoch):
    rows = read_changes(cluster, f"FROM EPOCH {epoch}", has_last_alert)
    assert list_alerts(rows) == [*range(1, ALERT_COUNT + 1), 0]
    assert [row[0] for row in rows if row[1] == 0] == list(range(epoch + 1, rows[-1][0] + 1))


def test_resume_delivers_rows_that_came_and_went(cluster):
    check_every_epoch_arrives(cluster, create_outage(cluster))


def test_resume_after_a_reset_delivers_them_from_checkpoints(cluster):
    epoch = create_outage(cluster)
    cluster.run_sql("ALTER MATERIALIZED VIEW too_warm SET (parallelism = 2)")
    cluster.run_sql("ALTER MATERIALIZED VIEW too_warm RESET")
    cluster.run_sql("FLUSH")
    check_every_epoch_arrives(cluster, epoch)


def test_merge_epochs_delivers_the_net_changes(cluster):
    epoch = create_outage(cluster)
    assert list_alerts(read_changes(cluster, f"FROM EPOCH {epoch} WITH (merge_epochs = true)", has_last_alert)) == [0]
    for options in ("merge_epoch = true", "merge_epochs = 'often'"):
        with pytest.raises(psycopg.errors.InvalidParameterValue):
            read_changes(cluster, f"WITH ({options})", has_last_alert)
