# Expected failure: HANG-683 (intermittent)
"""P7: a backlog of UPDATE statements on one keyed table stops the writes to all other tables.

Clients update a table of 5 million rows by a column that is not its key, so each statement scans the index and the
others queue. The queue exceeds 30 s. Another connection inserts single rows into an unrelated table.
With --control the same statements run on 8 connections, so the queue stays short.
"""

import sys
import threading
import time

from harness import wait_until
from limits_support import IS_CONTROL, LightViews, create_cluster, insert_series, require_condition

ROW_COUNT, BACKLOG_SECONDS, MAX_DELAY_SECONDS = 5_000_000, 100, 5

with create_cluster("keyed-backlog", 15300, workers=2) as cluster, LightViews(cluster, 1) as light_views:
    cluster.run_sql("CREATE TABLE accounts (id bigint PRIMARY KEY, owner_id int, balance bigint)")
    insert_series(cluster, "accounts", "i, i % 1000003, 100", ROW_COUNT)

    def update_owner(owner_id):
        return cluster.try_sql(f"UPDATE accounts SET balance = balance + 1 WHERE owner_id = {owner_id}", 300)

    durations = []
    for owner_id in range(8):
        start_time = time.time()
        require_condition(update_owner(owner_id) == "UPDATE 5", "one UPDATE succeeds")
        durations.append(time.time() - start_time)
    statement_count = min(3000, int(BACKLOG_SECONDS / min(durations)))
    print(f"one UPDATE takes {min(durations):.2f} s; sending {statement_count}")

    owner_ids, outcomes, start_time = iter(range(statement_count)), [], time.time()

    def send_updates():
        for owner_id in owner_ids:
            outcomes.append(update_owner(owner_id)[:11])
            if time.time() - start_time > (70 if IS_CONTROL else 20):
                return

    threads = [threading.Thread(target=send_updates, daemon=True) for _ in range(8 if IS_CONTROL else statement_count)]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join(max(0, start_time + 100 - time.time()))
    print(
        f"the clients of accounts ended after {time.time() - start_time:.0f} s:",
        {outcome: outcomes.count(outcome) for outcome in set(outcomes)},
    )
    end_time = time.time()
    wait_until(
        lambda: any(
            kind == "write" and record_time > end_time for record_time, kind, _, _ in light_views.records[-200:]
        ),
        60,
    )

    write_times = (
        [start_time]
        + [
            record_time
            for record_time, kind, _, _ in light_views.records[:]
            if kind == "write" and record_time > start_time
        ]
        + [time.time()]
    )
    gap_seconds, gap_start = max(
        (later - earlier, earlier - start_time) for earlier, later in zip(write_times, write_times[1:], strict=False)
    )
    errors = light_views.list_errors(start_time)
    print(f"expected: every INSERT into heartbeats succeeds, with gaps below {MAX_DELAY_SECONDS} s")
    print(
        f"actual: no INSERT into heartbeats succeeded for {gap_seconds:.1f} s, from second "
        f"{gap_start:.0f}; {len(errors)} errors {errors[:1]}"
    )
sys.exit(1 if gap_seconds > MAX_DELAY_SECONDS or errors else 0)
