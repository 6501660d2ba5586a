# Cores: 12
"""Exits 1 if the audit finds a violation while a cluster grows from 3 to 12 machines and shrinks again, and machines fail.

Each machine has two cores, which it shares with others unless the script has 24. The first three run every role.
During each change, the machine of the coordinator leader falls silent, and is then killed and restarted.
"""
from concurrent.futures import ThreadPoolExecutor
from operator_support import *

# The audit must outlast the changes, because it cannot date a move that follows its load.
AUDIT_SECONDS, SILENCE_SECONDS = 420, 3
# The audit counts a node as failed for 10 s after its fault, and excuses delays while two members are.
FAULT_INTERVAL_SECONDS = 10.5
CORES = sorted(os.sched_getaffinity(0))
CHANGES = [["CALL termflow.add_log_group('l3')", "CALL termflow.add_log_group('l6')", "CALL termflow.add_log_group('l9')"],
           ["CALL termflow.add_coordinators('c3')", "CALL termflow.add_coordinators('c4')"],
           ["ALTER TABLE termflow_audit_events SET (partitions = 9)"],
           ["ALTER TABLE termflow_audit_events SET (partitions = 4)"],
           ["CALL termflow.remove_coordinators('c4')", "CALL termflow.remove_coordinators('c3')"],
           ["CALL termflow.remove_log_group('l3')", "CALL termflow.remove_log_group('l6')", "CALL termflow.remove_log_group('l9')"]]


class PinnedCluster(NodeCluster):
    def start_node(self, node_id):
        os.sched_setaffinity(0, [CORES[(2 * int(node_id[1:]) + index) % len(CORES)] for index in range(2)])
        super().start_node(node_id)
        os.sched_setaffinity(0, CORES)


def run_statements(cluster, statements):
    for statement in statements:
        check_setup(wait_until(lambda: cluster.run_sql(statement, 90), 120), f"{statement} does not succeed")


def has_bug():
    with tempfile.TemporaryDirectory() as directory, ThreadPoolExecutor() as executor, \
            PinnedCluster("audit_resizing", 21800, coordinator_ids=["c0", "c1", "c2"]) as cluster:
        os.environ["JDK_JAVA_OPTIONS"] = cluster.environment["TERMFLOW_JAVA_OPTIONS"] = "-XX:TieredStopAtLevel=1"
        cluster.launch_cluster(["l0", "l1", "l2"], [role + index for role in "wf" for index in "012"])
        faults = []

        def record_fault(start_time, kind, node_ids):
            faults.append(f"{start_time:.3f} {time.time():.3f} {kind} {','.join(node_ids)}\n")

        with subprocess.Popen(["bin/termflow-audit", "record", "--frontends", ",".join(f"127.0.0.1:{cluster.port + index}" for index in range(3)),
                               "--copies", "2", "--seconds", str(AUDIT_SECONDS), "--history", f"{directory}/history.gz"],
                              stdout=subprocess.PIPE, text=True) as audit:
            check_setup(audit.stdout.readline().startswith("The load runs"), "the audit has not started")
            load_time = time.time()
            time.sleep(10)
            added_workers = [f"w{index}" for index in range(3, 12)]
            for first in (3, 6, 9):
                start_time, log_ids, worker_ids = time.time(), [f"l{first + index}" for index in range(3)], added_workers[first - 3:first]
                cluster.launch_log_group(log_ids, "--join")
                cluster.wait_for_nodes(log_ids, "DRAINING")
                for worker_id in worker_ids:
                    cluster.launch_node(worker_id)
                cluster.wait_for_nodes(worker_ids, "ALIVE")
                record_fault(start_time, "join", worker_ids)
            for node_id in ("c3", "c4"):
                cluster.launch_node(node_id, "--join")
            cluster.wait_for_nodes(["c3", "c4"], "DRAINING")
            for statements in CHANGES:
                leader = wait_until(lambda: cluster.run_sql("SELECT node_id FROM termflow.nodes WHERE role = 'coordinator' AND is_leader"), 30)[0][0]
                change = executor.submit(run_statements, cluster, statements)
                if not IS_CONTROL:
                    start_time, node_ids = time.time(), [role + leader[1:] for role in "clwf" if role + leader[1:] in cluster.processes]
                    for node_id in node_ids:
                        cluster.signal_node(node_id, signal.SIGSTOP)
                    time.sleep(SILENCE_SECONDS)
                    cluster.kill_nodes(*node_ids)
                    for node_id in node_ids:
                        cluster.start_node(node_id)
                    cluster.wait_for_nodes(node_ids, "ALIVE", "QUARANTINED", "DRAINING")
                    record_fault(start_time, "power-loss", node_ids)
                time.sleep(FAULT_INTERVAL_SECONDS)
                change.result()
            for worker_id in added_workers:
                start_time = time.time()
                run_statements(cluster, [f"CALL termflow.drain('{worker_id}')"])
                record_fault(start_time, "drain", [worker_id])
            print(f"the changes took {time.time() - load_time:.0f} s of the {AUDIT_SECONDS} s of load, from {time.strftime('%T', time.gmtime(load_time))}")
            check_setup(time.time() - load_time < AUDIT_SECONDS, "the changes have outlasted the load")
        check_setup(audit.returncode == 0, f"the audit's recording exited with {audit.returncode}")
        with open(f"{directory}/faults.txt", "w") as fault_file:
            fault_file.writelines(faults)
        return subprocess.run(["bin/termflow-audit", "check", f"{directory}/history.gz", "--faults", f"{directory}/faults.txt"]).returncode


run_main(has_bug)
