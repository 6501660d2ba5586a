package io.termflow.benchmark.fault;

import io.termflow.benchmark.client.SqlClient;
import io.termflow.cli.cluster.Waiting;
import io.termflow.protocol.model.Address;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Temporary views with many channels and little work. A held channel carries only a few messages,
 * so the workload's own views cannot supply the thousands that a storm releases. Every channel
 * carries rows, and the result is known, so one accepted stale batch shows.
 */
final class WideViews implements AutoCloseable {
  static final List<String> NAMES =
      IntStream.range(0, 4).mapToObj(index -> "benchmark_wide_view_" + index).toList();

  private static final int MAX_PARALLELISM = 28;
  private static final int GROUP_COUNT = 1000;
  private static final Duration EXACT_TIMEOUT = Duration.ofMinutes(1);

  private final SqlClient client;
  private final int parallelism;
  private int rowsPerGroup;

  WideViews(List<Address> frontends, int workerCount) {
    client = new SqlClient(frontends, 0);
    parallelism = Math.min(MAX_PARALLELISM, workerCount);
    client.execute(
        "CREATE TABLE benchmark_wide_input (group_key integer NOT NULL) WITH (partitions = "
            + parallelism
            + ")");
    for (String view : NAMES) {
      client.execute(
          "CREATE MATERIALIZED VIEW "
              + view
              + " WITH (parallelism = "
              + parallelism
              + ") AS SELECT group_key, count(*) AS row_count FROM benchmark_wide_input GROUP BY group_key");
    }
    insertRows();
    waitUntilExact();
  }

  /** Adds one row per group and task, in one statement per task. */
  void insertRows() {
    String values =
        IntStream.range(0, GROUP_COUNT)
            .mapToObj(key -> "(" + key + ")")
            .collect(Collectors.joining(","));
    for (int statement = 0; statement < parallelism; statement++) {
      client.execute("INSERT INTO benchmark_wide_input VALUES " + values);
      rowsPerGroup++;
    }
  }

  /** Waits until every view counts exactly the inserted rows, and returns how many never do. */
  long waitUntilExact() {
    Waiting.waitUntil(EXACT_TIMEOUT, Duration.ofMillis(50), () -> countInexactViews() == 0);
    return countInexactViews();
  }

  private long countInexactViews() {
    return NAMES.stream()
        .filter(
            view ->
                !client
                    .queryRows("SELECT row_count FROM " + view, row -> row.getInt(1))
                    .equals(Collections.nCopies(GROUP_COUNT, rowsPerGroup)))
        .count();
  }

  @Override
  public void close() {
    NAMES.forEach(view -> client.execute("DROP MATERIALIZED VIEW " + view));
    client.execute("DROP TABLE benchmark_wide_input");
    client.close();
  }
}
