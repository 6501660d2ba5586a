# Expected failure: LOSS-14
"""Exits 1 if an older copy of the only coordinator undoes a DROP whose only witness registers 15 s after the election,
while a frontend runs that has not seen it."""
from operator_support import run_main
from paused_log_server_follows_older_coordinator import has_bug

run_main(lambda: has_bug(worker_delay_seconds=15))
