"""Exits 1 if a frontend serves a superseded epoch after a pause that its clocks have missed, as a hypervisor can cause."""
import struct, sys, tempfile
from history_support import *
from recovery_support import IS_CONTROL, require_condition

# Subtracts the nanoseconds in the file OFFSET_FILE from every clock.
CLOCK_SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static volatile long *offset;
int clock_gettime(clockid_t clock, struct timespec *time) {
  if (!offset) offset = mmap(0, sizeof(long), PROT_READ, MAP_SHARED, open(getenv("OFFSET_FILE"), O_RDONLY), 0);
  int status = syscall(SYS_clock_gettime, clock, time);
  if (clock == CLOCK_MONOTONIC || clock == CLOCK_REALTIME || clock == CLOCK_BOOTTIME) {
    long nanoseconds = time->tv_sec * 1000000000L + time->tv_nsec - *offset;
    *time = (struct timespec) {nanoseconds / 1000000000L, nanoseconds % 1000000000L};
  }
  return status;
}
/* Java's foreign function interface looks the function up in the C library itself. */
void *dlsym(void *library, const char *name) {
  void *(*find_symbol)(void *, const char *) = dlvsym(RTLD_NEXT, "dlsym", "GLIBC_2.34");
  return strcmp(name, "clock_gettime") ? find_symbol(library, name) : clock_gettime;
}
"""
QUERY = "SELECT * FROM total"


def read_after_pause(cluster, offset_file, expected_count, hidden_nanoseconds):
    """Returns the count that frontend-1 reports after frontend-0 has reported expected_count, or None, and the total hidden time."""
    with cluster.connect(1) as reader:
        reader.execute("SET statement_timeout = 1000")
        end_time = time.time() + 2
        while time.time() < end_time:  # A frontend must not trust a recent answer, even at a high rate of reads.
            reader.execute(QUERY)
        # With the coordinator frozen too, no revocation reaches the frontend's socket before the cut.
        pause_start = time.monotonic_ns()
        cluster.signal_nodes(signal.SIGSTOP, "coordinator-0", "frontend-1")
        cluster.drop_packets(["frontend-1"], ["coordinator-0"])
        cluster.signal_nodes(signal.SIGCONT, "coordinator-0")
        cluster.run_sql("INSERT INTO events VALUES (1)")
        cluster.run_sql("FLUSH")
        require_condition(cluster.run_sql(QUERY) == [(expected_count,)], "frontend-0 has the new row")
        hidden_nanoseconds += 0 if IS_CONTROL else time.monotonic_ns() - pause_start - 1_000_000
        os.pwrite(offset_file.fileno(), struct.pack("q", hidden_nanoseconds), 0)
        cluster.signal_nodes(signal.SIGCONT, "frontend-1")
        try:
            return reader.execute(QUERY).fetchone()[0], hidden_nanoseconds
        except psycopg.Error as error:
            print(error.sqlstate, error)
            return None, hidden_nanoseconds
        finally:
            cluster.heal_network()


with tempfile.TemporaryDirectory() as directory, open(f"{directory}/offset", "w+b", buffering=0) as offset_file:
    offset_file.write(bytes(8))
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", f"{directory}/clock.so"], input=CLOCK_SOURCE, text=True, check=True)
    cluster = NodeCluster(directory, 7100, worker_count=1, log_count=1, coordinator_count=1, java_options="-XX:TieredStopAtLevel=1")
    cluster.install_firewall()
    with cluster:
        cluster.kill_nodes("frontend-1")
        os.environ.update(LD_PRELOAD=f"{directory}/clock.so", OFFSET_FILE=offset_file.name)
        cluster.start_node("frontend-1")
        del os.environ["LD_PRELOAD"]
        require_condition(cluster.wait_until_alive(120), "frontend-1 has restarted")
        require_condition("clock.so" in open(f"/proc/{cluster.nodes['frontend-1'].process.pid}/maps").read(), "the clock is replaced")
        cluster.run_sql("CREATE TABLE events (k integer)")
        cluster.run_sql("CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM events")
        hidden_nanoseconds = 0
        for expected_count in range(1, 9):
            cluster.retry_sql(QUERY)
            count, hidden_nanoseconds = read_after_pause(cluster, offset_file, expected_count, hidden_nanoseconds)
            print(f"expected: {expected_count} or an error; actual: {count}")
            if count not in (None, expected_count):
                sys.exit(1)
            require_condition(cluster.wait_until_alive(120), "frontend-1 has rejoined")
