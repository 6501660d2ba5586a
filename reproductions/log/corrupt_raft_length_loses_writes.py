# Expected failure: LOSS-11
"""Exits 1 if one corrupt bit in a record length of a member's Raft log loses acknowledged writes.
With --coordinator, the member is a coordinator and the lost writes are CREATE TABLE statements."""
from harness import *
from log_support import *

ROLE = "coordinator" if "--coordinator" in sys.argv else "log"


def list_records(content):
    """Returns (start, size of the length field, length) of each record of a Ratis segment."""
    records, position = [], 8
    while position < len(content) and content[position]:
        length = field_size = 0
        while True:
            byte = content[position + field_size]
            length |= (byte & 127) << (7 * field_size)
            field_size += 1
            if byte < 128:
                break
        records.append((position, field_size, length))
        position += field_size + length + 4
    return records


def count_writes(cluster):
    return cluster.run_sql("SELECT count(*) FROM t" if ROLE == "log" else "SELECT count(*) FROM termflow.relations WHERE relation_name ~ '^t_[0-9]+$'")


with Cluster("raft_length", 17410, workers=1, log_servers=3, coordinators=3 if ROLE == "coordinator" else 1) as cluster:
    cluster.run_sql("CREATE TABLE t (id int, note text)")
    leader = get_leader(cluster, ROLE)
    corrupt_node, lagging_node = [node for node in cluster.list_nodes(ROLE) if node != leader]
    cluster.kill_nodes(lagging_node)
    segment = list_files(cluster, corrupt_node, "raft/*/current/log_inprogress_*")[-1]
    earlier_count = len(list_records(open(segment, "rb").read()))
    for index in range(10):
        cluster.run_sql(f"INSERT INTO t VALUES ({index}, repeat('x', 200))" if ROLE == "log" else f"CREATE TABLE t_{index} (id int)")
    cluster.kill_nodes(leader, corrupt_node)
    if not IS_CONTROL:
        records = list_records(open(segment, "rb").read())
        data_end = sum(records[-1]) + 4
        # The bit adds 8,192 to a length of two bytes, and 1,024 to one of one byte. The record must then reach an empty sector.
        start, field_size, length = next(record for record in records[earlier_count:]
                                         if sum(record) + (1024 if record[1] == 1 else 8192) > data_end + 600)
        flip_bit(segment, start + field_size - 1, 128 if field_size == 1 else 64)
        print(f"changed one bit of the length {length} at byte {start}; the segment has {len(records)} records")
    cluster.start_node(corrupt_node)
    cluster.start_node(lagging_node)
    print("while the former leader is down:", wait_until(lambda: count_writes(cluster), 35))
    print([line for line in read_node_log(cluster, corrupt_node).splitlines() if "unacknowledged" in line or "corrupt" in line])
    cluster.start_node(leader)
    wait_until_alive(cluster, leader)
    actual = require_result(wait_until(lambda: count_writes(cluster), 40), "no answer after the former leader's return")
print(f"expected: [(10,)]\nactual, with all nodes running: {actual}")
sys.exit(actual != [(10,)])
