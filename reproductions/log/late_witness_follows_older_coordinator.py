"""Exits 1 if an older copy of the only coordinator undoes a DROP whose witnesses register 15 s after the election,
while a log server, a worker and a frontend run that have not seen it (LOSS-14)."""
from operator_support import run_main
from paused_log_server_follows_older_coordinator import has_bug

run_main(lambda: has_bug(witness_delay_seconds=15))
