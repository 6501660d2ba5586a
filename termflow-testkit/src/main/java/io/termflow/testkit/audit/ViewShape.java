package io.termflow.testkit.audit;

/** The queries of the audited views. {@link Model} computes their results. */
enum ViewShape {
  TOTALS(
      "SELECT account_id, count(*) AS row_count, sum(amount) AS total, max(amount) AS maximum FROM $events GROUP BY 1"),
  WRITERS(
      "SELECT writer, count(*) AS row_count, count(DISTINCT sequence_number) AS write_count, sum(sequence_number) AS total FROM $events GROUP BY 1"),
  RECENT(
      "SELECT account_id % 8 AS bucket, count(*) AS row_count, sum(amount) AS total, min(amount) AS minimum FROM $events WHERE event_time > now() - INTERVAL '10 seconds' GROUP BY 1"),
  REGIONS(
      "SELECT region, count(*) AS row_count, sum(amount) AS total FROM $small_events JOIN $accounts USING (account_id) GROUP BY 1"),
  BALANCES("SELECT account_id, region, balance FROM $accounts"),
  TOP_BALANCES(
      "SELECT account_id, balance FROM $accounts ORDER BY balance DESC, account_id LIMIT 5");

  private final String template;

  ViewShape(String template) {
    this.template = template;
  }

  String getQuery() {
    return template
        .replace("$small_events", Rows.SMALL_EVENTS)
        .replace("$events", Rows.EVENTS)
        .replace("$accounts", Rows.ACCOUNTS);
  }

  /** The name of a plain view starts with that of its table. */
  boolean readsTable(String table) {
    return getQuery().contains(table);
  }
}
