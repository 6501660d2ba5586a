# Expected failure: PROMISE-684 (intermittent)
"""P7: bulk upserts into one keyed table fill the frontend's write window, so writes to all other tables wait
behind them.

64 connections upsert 30,000 scattered rows per statement into a table of 5 million rows.
Another connection inserts single rows into an unrelated table.
With --control that connection uses a second frontend, while the log server has the same load.
"""

import itertools
import sys
import threading
import time

from limits_support import IS_CONTROL, LightViews, create_cluster, insert_series

ROW_COUNT, STATEMENT_ROWS, CONNECTION_COUNT, LOAD_SECONDS, MAX_DELAY_SECONDS = 5_000_000, 30_000, 64, 35, 4

with create_cluster("bulk-upserts", 15700, workers=2, frontends=2) as cluster, LightViews(cluster, 1) as light_views:
    cluster.run_sql("CREATE TABLE accounts (id bigint PRIMARY KEY, balance bigint, note text)")
    insert_series(cluster, "accounts", "i, 100, ''", ROW_COUNT)
    offsets, outcomes, start_time = itertools.count(0, STATEMENT_ROWS), [], time.time()

    def send_upserts(delay_seconds):
        time.sleep(delay_seconds)
        while time.time() < start_time + LOAD_SECONDS:
            offset = next(offsets)
            statement = (
                f"INSERT INTO accounts SELECT i * 48271 % {ROW_COUNT}, i, md5(i::text) FROM "
                f"generate_series({offset}::bigint, {offset + STATEMENT_ROWS - 1}) AS s(i) "
                "ON CONFLICT (id) DO UPDATE SET balance = excluded.balance, note = excluded.note"
            )
            outcomes.append(cluster.try_sql(statement, 120, frontend_index=int(IS_CONTROL))[:11])
            time.sleep(1 if outcomes[-1].startswith("ERROR") else 0)

    threads = [
        threading.Thread(target=send_upserts, args=(index * 0.1,), daemon=True) for index in range(CONNECTION_COUNT)
    ]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join(max(0, start_time + 130 - time.time()))
    time.sleep(1)
    print(
        f"upserts after {time.time() - start_time:.0f} s:",
        {outcome: outcomes.count(outcome) for outcome in set(outcomes)},
    )
    write_seconds, errors = light_views.get_maximum_seconds("write", start_time), light_views.list_errors(start_time)
    print(f"expected: every INSERT of one row into heartbeats takes under {MAX_DELAY_SECONDS} s")
    print(f"actual: {light_views.format_summary(start_time)}")
sys.exit(1 if write_seconds > MAX_DELAY_SECONDS or errors else 0)
