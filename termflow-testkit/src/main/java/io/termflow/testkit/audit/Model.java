package io.termflow.testkit.audit;

import io.termflow.testkit.audit.Event.Write;
import io.termflow.testkit.audit.Rows.AccountRow;
import io.termflow.testkit.audit.Rows.EventRow;
import java.util.Comparator;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Computes one view's result from the writes that it has been given. */
final class Model {
  private static final long WINDOW_SECONDS = 10;
  private static final long MAX_JOINED_AMOUNT = 1999;

  private final ViewShape shape;
  private final Map<Integer, AccountRow> accounts = new TreeMap<>();
  private final Map<Integer, LongSummaryStatistics> amountsByAccount = new TreeMap<>();
  private final Map<Integer, long[]> totalsByWriter = new TreeMap<>();
  private final NavigableMap<Long, Map<Integer, LongSummaryStatistics>> amountsBySecond =
      new TreeMap<>();

  Model(ViewShape shape) {
    this.shape = shape;
  }

  void applyWrite(Write write) {
    if (write.kind().isKeyed()) {
      Rows.generateAccounts(write).forEach(row -> changeAccount(write, row));
    } else if (shape == ViewShape.WRITERS) {
      long[] totals = totalsByWriter.computeIfAbsent(write.writer(), _ -> new long[3]);
      totals[0] += write.rowCount();
      totals[1]++;
      totals[2] += write.sequence() * write.rowCount();
    } else {
      for (EventRow row : Rows.generateEvents(write)) {
        if (shape == ViewShape.RECENT) {
          getGroup(
                  amountsBySecond.computeIfAbsent(row.eventSecond(), _ -> new TreeMap<>()),
                  row.accountId() % 8)
              .accept(row.amount());
        } else if (shape == ViewShape.TOTALS || row.amount() <= MAX_JOINED_AMOUNT) {
          getGroup(amountsByAccount, row.accountId()).accept(row.amount());
        }
      }
    }
  }

  private void changeAccount(Write write, AccountRow row) {
    switch (write.kind()) {
      case UPSERT ->
          accounts.merge(
              row.accountId(),
              row,
              (stored, _) ->
                  new AccountRow(row.accountId(), row.region(), stored.balance() + row.balance()));
      case UPDATE ->
          accounts.computeIfPresent(
              row.accountId(),
              (id, stored) ->
                  new AccountRow(id, stored.region(), stored.balance() + write.sequence()));
      case DELETE -> accounts.remove(row.accountId());
      default -> throw new IllegalArgumentException(write + " changes no account");
    }
  }

  /**
   * Returns the result with {@code now()} at {@code epochSecond}, in the format of {@link
   * #joinRows}.
   */
  String computeRows(long epochSecond) {
    return joinRows(
        switch (shape) {
          case TOTALS ->
              amountsByAccount.entrySet().stream()
                  .map(group -> formatGroup(group) + "," + group.getValue().getMax());
          case WRITERS ->
              totalsByWriter.entrySet().stream()
                  .map(
                      group ->
                          group.getKey()
                              + ","
                              + group.getValue()[0]
                              + ","
                              + group.getValue()[1]
                              + ","
                              + group.getValue()[2]);
          case RECENT -> {
            Map<Integer, LongSummaryStatistics> buckets = new TreeMap<>();
            amountsBySecond
                .tailMap(epochSecond - WINDOW_SECONDS, false)
                .values()
                .forEach(
                    groups ->
                        groups.forEach(
                            (bucket, amounts) -> getGroup(buckets, bucket).combine(amounts)));
            yield buckets.entrySet().stream()
                .map(group -> formatGroup(group) + "," + group.getValue().getMin());
          }
          case REGIONS -> {
            Map<Integer, LongSummaryStatistics> regions = new TreeMap<>();
            amountsByAccount.forEach(
                (accountId, amounts) -> {
                  AccountRow account = accounts.get(accountId);
                  if (account != null) {
                    getGroup(regions, account.region()).combine(amounts);
                  }
                });
            yield regions.entrySet().stream().map(Model::formatGroup);
          }
          case BALANCES ->
              accounts.values().stream()
                  .map(row -> row.accountId() + "," + row.region() + "," + row.balance());
          case TOP_BALANCES ->
              accounts.values().stream()
                  .sorted(
                      Comparator.comparingLong(AccountRow::balance)
                          .reversed()
                          .thenComparingInt(AccountRow::accountId))
                  .limit(5)
                  .map(row -> row.accountId() + "," + row.balance());
        });
  }

  /** Returns the canonical text of a bag of rows. */
  static String joinRows(Stream<String> rows) {
    return rows.sorted().collect(Collectors.joining(";"));
  }

  private static String formatGroup(Map.Entry<Integer, LongSummaryStatistics> group) {
    return group.getKey() + "," + group.getValue().getCount() + "," + group.getValue().getSum();
  }

  private static LongSummaryStatistics getGroup(
      Map<Integer, LongSummaryStatistics> groups, int key) {
    return groups.computeIfAbsent(key, _ -> new LongSummaryStatistics());
  }
}
