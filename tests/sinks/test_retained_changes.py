"""With retain_changes, a subscriber resumes from epochs that the workers no longer have."""

import psycopg
import pytest

from harness import wait_until
from sinks.topics import create_view, read_subscription, run_epochs
from support.servers import LocalCluster


def get_epoch(cluster: LocalCluster) -> int:
    return int(cluster.run_sql("SELECT epoch FROM termflow.get_epoch('v')")[0][0])


def advance_epochs(cluster: LocalCluster, epoch_count: int) -> int:
    """A view without a subscriber keeps only the epochs of about the last second."""
    last_epoch = get_epoch(cluster) + epoch_count
    assert wait_until(lambda: get_epoch(cluster) >= last_epoch, 60)
    return last_epoch


def test_every_stored_epoch_arrives(cluster: LocalCluster) -> None:
    create_view(cluster)
    early_epoch = get_epoch(cluster)
    run_epochs(cluster, "INSERT INTO t VALUES (1, 10)", "ALTER MATERIALIZED VIEW v SET (retain_changes = '1 hour')")
    first_epoch = get_epoch(cluster)
    run_epochs(cluster, "INSERT INTO t VALUES (2, 20)", "UPDATE t SET amount = 11 WHERE id = 1")
    middle_epoch = get_epoch(cluster)
    run_epochs(cluster, "DELETE FROM t WHERE id = 2")
    last_epoch = advance_epochs(cluster, 12) + 3
    rows = read_subscription(cluster, first_epoch, last_epoch)
    assert [row[0] for row in rows if row[1] == 0] == list(range(first_epoch + 1, last_epoch + 1))
    assert [row[1:] for row in rows if row[1]] == [(1, 2, 20), (-1, 1, 10), (1, 1, 11), (-1, 2, 20)]
    assert read_subscription(cluster, middle_epoch, last_epoch) == [row for row in rows if row[0] > middle_epoch]
    with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState):
        read_subscription(cluster, early_epoch, last_epoch)
    cluster.run_sql("ALTER MATERIALIZED VIEW v RESET (retain_changes)")
    with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState):
        read_subscription(cluster, first_epoch, last_epoch)


def test_expired_changes_are_not_skipped(cluster: LocalCluster) -> None:
    cluster.run_sql("CREATE TABLE t (id int PRIMARY KEY, amount int)")
    cluster.run_sql("CREATE MATERIALIZED VIEW v WITH (retain_changes = '1 second') AS TABLE t")
    first_epoch = get_epoch(cluster)
    run_epochs(cluster, "INSERT INTO t VALUES (1, 10)")
    middle_epoch = get_epoch(cluster)
    last_epoch = advance_epochs(cluster, 25)
    assert [row for row in read_subscription(cluster, middle_epoch, last_epoch) if row[1]] == []
    with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState):
        read_subscription(cluster, first_epoch, last_epoch)
