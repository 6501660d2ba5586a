# Expected failure: HANG-51 (intermittent)
"""Exits 1 if Avro readers with large records delay another Kafka table by over 4 s, until their first request to a silent registry times out.

With --control the registry's port refuses connections, so its readers fail at once.
"""
import sys
from kafka_blocked_readers_delay_other_table import measure_delay_seconds

sys.exit(measure_delay_seconds(outage_seconds=2) > 4)
