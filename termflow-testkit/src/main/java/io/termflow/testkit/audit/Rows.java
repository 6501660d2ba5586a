package io.termflow.testkit.audit;

import io.termflow.testkit.audit.Event.Write;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;

/** The tables of the workload, and the rows that a write stands for. */
final class Rows {
  static final String PREFIX = "termflow_audit_";
  static final String EVENTS = PREFIX + "events";
  static final String ACCOUNTS = PREFIX + "accounts";
  static final String PIPELINED = PREFIX + "pipelined";

  /** A plain view of the events that {@link ViewShape#REGIONS} joins. */
  static final String SMALL_EVENTS = EVENTS + "_small";

  static final int ACCOUNT_COUNT = 32;

  /** Writer {@code i} of these changes the accounts whose id is {@code i} modulo this count. */
  static final int KEYED_WRITER_COUNT = 2;

  static final List<String> CREATE_STATEMENTS =
      List.of(
          "CREATE TABLE "
              + EVENTS
              + " (writer integer NOT NULL, sequence_number bigint NOT NULL, account_id integer NOT NULL,"
              + " amount bigint NOT NULL, event_time timestamptz NOT NULL) WITH (partitions = 4)",
          "CREATE TABLE "
              + ACCOUNTS
              + " (account_id integer PRIMARY KEY, region integer NOT NULL, balance bigint NOT NULL)",
          "CREATE TABLE "
              + PIPELINED
              + " (sequence_number bigint NOT NULL, statement_index integer NOT NULL)",
          "CREATE VIEW " + SMALL_EVENTS + " AS SELECT * FROM " + EVENTS + " WHERE amount < 2000");

  record EventRow(int accountId, long amount, long eventSecond) {}

  record AccountRow(int accountId, int region, long balance) {}

  private Rows() {}

  /** Accounts are skewed, and times are up to 15 s late or 4 s early. */
  static List<EventRow> generateEvents(Write write) {
    var random = new SplittableRandom(write.seed());
    List<EventRow> rows = new ArrayList<>(write.rowCount());
    for (int index = 0; index < write.rowCount(); index++) {
      rows.add(
          new EventRow(
              random.nextInt(1 + random.nextInt(ACCOUNT_COUNT)),
              random.nextLong(1, 1_000_000),
              write.startMicros() / 1_000_000 + random.nextInt(-15, 5)));
    }
    return rows;
  }

  /** Returns rows with distinct keys, all of which belong to the write's writer. */
  static List<AccountRow> generateAccounts(Write write) {
    var random = new SplittableRandom(write.seed());
    Map<Integer, AccountRow> rows = new TreeMap<>();
    for (int index = 0; index < write.rowCount(); index++) {
      int accountId =
          random.nextInt(ACCOUNT_COUNT / KEYED_WRITER_COUNT) * KEYED_WRITER_COUNT + write.writer();
      rows.put(accountId, new AccountRow(accountId, random.nextInt(5), random.nextLong(1, 1000)));
    }
    return List.copyOf(rows.values());
  }
}
