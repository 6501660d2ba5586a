"""A machine returns with an image of its earlier disk, after another has missed a write and the third has failed."""

import shutil
from pathlib import Path

import pytest

from durability import raft_files
from durability.nodes import accept_loss, get_directory, read_log, restart_node
from harness import wait_until

RESTORED_INDEX, MISSING_INDEX, LAGGING_INDEX = 0, 1, 2
ACCEPT_LOSS_COMMAND = "termflow accept-loss --data-dir"
MAX_IMAGE_COUNT = 5


def list_machine(cluster, index):
    return [node for node in cluster.list_nodes() if node.endswith(f"-{index}")]


def list_replicated_roles(cluster):
    return [role for role in ("coordinator", "log") if len(cluster.list_nodes(role)) > 1]


def get_image_directory(cluster, node):
    return Path(cluster.directory, f"image-{node}")


def copy_files(source, target, pattern):
    """Overwrites the files in place, so that no birth time reveals the copy. The Raft log comes last."""
    for path in sorted(source.glob(pattern), key=lambda path: len(path.parts)):
        if path.suffix != ".tmp" and path.is_file() and not path.is_symlink():
            target_path = target / path.relative_to(source)
            target_path.parent.mkdir(parents=True, exist_ok=True)
            shutil.copyfile(path, target_path)


def take_image(cluster):
    """The nodes keep running, so each stored position is copied before the log that it refers to."""
    for node in cluster.list_nodes():
        shutil.rmtree(get_image_directory(cluster, node), ignore_errors=True)
        copy_files(get_directory(cluster, node), get_image_directory(cluster, node), "coordinator-position")
    for node in ("coordinator-0", "log-0"):
        copy_files(get_directory(cluster, node), get_image_directory(cluster, node), "raft/**/*")


def insert_row(cluster, row_id):
    """The write id prevents a duplicate if an attempt has an unknown outcome."""
    statement = f"SET termflow.write_id = 'test:{row_id + 1}'; INSERT INTO t VALUES ({row_id})"
    assert wait_until(lambda: cluster.run_sql(statement), 60)


def restart_lagging_machine(cluster):
    """Inserts the row 0. The machine then leads no group, so no election follows its next failure."""
    nodes = list_machine(cluster, LAGGING_INDEX)
    cluster.kill_nodes(*nodes)
    insert_row(cluster, 0)
    for node in nodes:
        restart_node(cluster, node)
    state_query = "SELECT DISTINCT state FROM termflow.nodes WHERE role IN ('coordinator', 'log')"
    assert wait_until(lambda: cluster.run_sql(state_query) == [("ALIVE",)], 90)


def stop_lagging_machine(cluster, *, awaits_record=True):
    """With awaits_record, returns only once the others have recorded its failure."""
    cluster.run_sql("CREATE TABLE t (id int)")
    if not awaits_record:
        restart_lagging_machine(cluster)
        cluster.kill_nodes(*list_machine(cluster, LAGGING_INDEX))
        return
    cluster.kill_nodes(*list_machine(cluster, LAGGING_INDEX))
    insert_row(cluster, 0)
    for role in list_replicated_roles(cluster):
        for index in (RESTORED_INDEX, MISSING_INDEX):
            directory = get_directory(cluster, f"{role}-{index}")
            assert wait_until(lambda directory=directory: raft_files.read_holder_indexes(directory) == [0, 1], 60)


def wait_for_commits(cluster):
    """A leader stores a commit before its acknowledgement, and a follower when it learns of it."""
    for role in list_replicated_roles(cluster):
        missing = get_directory(cluster, f"{role}-{MISSING_INDEX}")
        entry = raft_files.read_committed_entry(get_directory(cluster, f"{role}-{RESTORED_INDEX}"))
        assert wait_until(lambda missing=missing, entry=entry: raft_files.read_committed_entry(missing) >= entry, 60)


def read_terms(cluster):
    nodes = cluster.list_nodes("coordinator") + cluster.list_nodes("log")
    return [raft_files.read_term(get_directory(cluster, node)) for node in nodes]


def write_after_image(cluster, *, awaits_record=True):
    """Returns the rows of t, of which the image lacks only the last.

    An election starts a new segment, which overwriting in place cannot undo, so it requires another image.
    """
    stop_lagging_machine(cluster, awaits_record=awaits_record)
    for row_id in range(1, MAX_IMAGE_COUNT + 1):
        terms = read_terms(cluster)
        take_image(cluster)
        insert_row(cluster, row_id)
        wait_for_commits(cluster)
        if read_terms(cluster) == terms:
            return [(stored_id,) for stored_id in range(row_id + 1)]
    pytest.fail(f"an election followed each of {MAX_IMAGE_COUNT} images")


def roll_back_machine(cluster):
    """Kills all nodes, restores the image, and starts all machines but the missing one."""
    cluster.kill_nodes(*cluster.list_nodes())
    for node in list_machine(cluster, RESTORED_INDEX):
        copy_files(get_image_directory(cluster, node), get_directory(cluster, node), "**/*")
    for node in cluster.list_nodes():
        if node not in list_machine(cluster, MISSING_INDEX):
            restart_node(cluster, node)


def read_rows(cluster):
    return cluster.run_sql("SELECT id FROM t ORDER BY id", 5)


def assert_only_coordinator_waits(cluster):
    assert wait_until(lambda: ACCEPT_LOSS_COMMAND in read_log(cluster, "log-0"), 90)
    assert cluster.try_sql("SELECT count(*) FROM termflow.nodes", 5).startswith("ERROR")


@pytest.mark.parametrize("awaits_record", [True, False])
def test_group_waits_for_the_missing_machine(awaits_record, start_cluster):
    cluster = start_cluster(workers=3, coordinators=3, log_servers=3)
    rows = write_after_image(cluster, awaits_record=awaits_record)
    roll_back_machine(cluster)
    assert wait_until(lambda: ACCEPT_LOSS_COMMAND in read_log(cluster, "coordinator-0"), 90)
    assert cluster.try_sql("TABLE t", 2).startswith("ERROR")
    for node in list_machine(cluster, MISSING_INDEX):
        restart_node(cluster, node)
    assert wait_until(lambda: read_rows(cluster), 90) == rows


@pytest.mark.parametrize("lost_entry", ["log_position", "catalog_change"])
def test_only_coordinator_never_answers_after_the_rollback_of_its_machine(lost_entry, start_cluster):
    cluster = start_cluster(workers=3, log_servers=3)
    write_after_image(cluster)
    if lost_entry == "catalog_change":
        cluster.run_sql("CREATE TABLE lost (id int)")
    else:
        # Log servers save other entries periodically, after their acknowledgement.
        image_index = raft_files.read_last_index(get_image_directory(cluster, "coordinator-0"))
        assert wait_until(lambda: raft_files.read_witnessed_index(get_directory(cluster, "log-1")) > image_index, 60)
    roll_back_machine(cluster)
    assert_only_coordinator_waits(cluster)
    restart_node(cluster, "log-1")
    assert wait_until(lambda: "has lost committed changes" in read_log(cluster, "coordinator-0"), 60)
    assert "accepting SQL clients" not in read_log(cluster, "frontend-0")


def test_write_survives_an_undetected_rollback_of_the_only_coordinator(start_cluster):
    """log-1 fails before its periodic save, so only its Raft log has evidence of the last write."""
    cluster = start_cluster(workers=3, log_servers=3)
    rows = write_after_image(cluster, awaits_record=False)
    roll_back_machine(cluster)
    copy_files(get_image_directory(cluster, "log-1"), get_directory(cluster, "log-1"), "coordinator-position")
    assert_only_coordinator_waits(cluster)
    restart_node(cluster, "log-1")
    assert wait_until(lambda: read_rows(cluster), 90) == rows


def test_accept_loss_on_a_log_server_resumes_the_only_coordinator(start_cluster):
    """No disk is rolled back, but log-0 cannot exclude that, and the coordinator of its machine waits for it."""
    cluster = start_cluster(workers=3, log_servers=3)
    stop_lagging_machine(cluster)
    cluster.kill_nodes("coordinator-0", "log-0", "log-1")
    for node in ("coordinator-0", "log-0", "log-2"):
        restart_node(cluster, node)
    assert_only_coordinator_waits(cluster)
    assert accept_loss(cluster, "log-0").returncode == 0
    assert wait_until(lambda: read_rows(cluster), 90) == [(0,)]


def test_returning_member_keeps_its_entries_after_an_accepted_loss(start_cluster):
    cluster = start_cluster(workers=3, coordinators=3, log_servers=3)
    *kept_rows, (lost_id,) = write_after_image(cluster)
    roll_back_machine(cluster)
    assert wait_until(lambda: ACCEPT_LOSS_COMMAND in read_log(cluster, "coordinator-0"), 90)
    assert accept_loss(cluster, "coordinator-0").returncode == 0
    assert wait_until(lambda: read_rows(cluster), 90) == kept_rows
    cluster.run_sql(f"INSERT INTO t VALUES ({lost_id + 1})")

    # With this file, the coordinators would refuse the log server before its own group could.
    (get_directory(cluster, "log-1") / "coordinator-position").unlink()
    for node in ("coordinator-1", "log-1"):
        restart_node(cluster, node)
        assert wait_until(lambda node=node: "has lost committed entries" in read_log(cluster, node), 60), node
        assert wait_until(lambda node=node: not cluster.find_pid(node), 30)
    assert wait_until(lambda: read_rows(cluster), 30) == [*kept_rows, (lost_id + 1,)]

    refusal = accept_loss(cluster, "coordinator-0")
    assert refusal.returncode == 1
    assert "nothing has changed" in refusal.stderr
    assert not list(get_directory(cluster, "coordinator-0").glob("accept-loss*"))
