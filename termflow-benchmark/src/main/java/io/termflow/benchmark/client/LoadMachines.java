package io.termflow.benchmark.client;

import static java.util.Objects.requireNonNull;

import io.termflow.benchmark.history.History;
import io.termflow.benchmark.history.LoadClock;
import io.termflow.benchmark.history.Write;
import io.termflow.benchmark.workload.SqlText;
import io.termflow.benchmark.workload.Step;
import io.termflow.cli.cluster.Waiting;
import io.termflow.cli.command.CommandException;
import io.termflow.protocol.model.Address;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.stream.Collectors;

/**
 * Synchronizes the machines of one run through two tables in the cluster under test. Machine 0
 * creates the schema, reads and checks. The others only write events, and hand over their
 * acknowledged writes at the end. All times are on the clock of the first frontend.
 */
public final class LoadMachines implements AutoCloseable {
  private static final Duration JOIN_TIMEOUT = Duration.ofMinutes(30);
  private static final Duration FINISH_TIMEOUT = Duration.ofMinutes(3);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
  private static final Duration START_DELAY = Duration.ofSeconds(4);
  private static final int CLOCK_SAMPLE_COUNT = 50;

  private final SqlClient client;
  private final int machineCount;
  private final String settings;

  /** Every machine must have the same {@code settings}, which determine the writes. */
  public LoadMachines(List<Address> frontends, int machineCount, String settings) {
    client = new SqlClient(frontends.subList(0, 1), 0);
    this.machineCount = machineCount;
    this.settings = settings;
  }

  /** On machine 0: waits for the other machines, and announces the start of the load. */
  public LoadClock startLoad() {
    client.execute(
        "CREATE TABLE benchmark_writes (step_index integer, partition_index integer, end_offset bigint, acknowledged_nanos bigint) WITH (partitions = 1)");
    client.execute(
        "CREATE TABLE benchmark_machines (machine_index integer PRIMARY KEY, settings text, start_micros bigint, cores double precision)");
    waitForMachines("settings IS NOT NULL", JOIN_TIMEOUT, "joined");
    for (String other :
        client.queryRows("SELECT settings FROM benchmark_machines", row -> row.getString(1))) {
      CommandException.check(
          other.equals(settings),
          "machine 0 has "
              + settings
              + ", but another has "
              + other
              + "; pass the same options to all");
    }
    LoadClock now = measureClusterClock();
    Instant start = now.start().plus(START_DELAY).truncatedTo(ChronoUnit.MICROS);
    client.execute(
        "UPDATE benchmark_machines SET start_micros = "
            + ChronoUnit.MICROS.between(Instant.EPOCH, start));
    return shiftClock(now, start);
  }

  /** On another machine: waits until machine 0 announces the start. */
  public LoadClock joinLoad(int machineIndex) {
    CommandException.check(
        Waiting.waitUntil(
            JOIN_TIMEOUT,
            POLL_INTERVAL,
            () ->
                !client
                    .queryRows(
                        "SELECT 1 FROM pg_class WHERE relname = 'benchmark_machines'", _ -> true)
                    .isEmpty()),
        "machine 0 has not created the schema within " + JOIN_TIMEOUT.toMinutes() + " minutes");
    client.execute(
        "INSERT INTO benchmark_machines (machine_index, settings) VALUES ("
            + machineIndex
            + ", "
            + SqlText.quoteLiteral(settings)
            + ")");
    waitForMachines("start_micros IS NOT NULL", JOIN_TIMEOUT, "received the start time");
    long startMicros =
        client
            .queryRows("SELECT start_micros FROM benchmark_machines", row -> row.getLong(1))
            .getFirst();
    return shiftClock(measureClusterClock(), Instant.EPOCH.plus(startMicros, ChronoUnit.MICROS));
  }

  /** On another machine: stores its acknowledged writes and the cores that it used. */
  public void publishWrites(int machineIndex, List<Write> writes, double cores)
      throws SQLException {
    byte[] csv =
        writes.stream()
            .map(
                write ->
                    write.step().index()
                        + ","
                        + write.partition()
                        + ","
                        + write.endOffset()
                        + ","
                        + write.acknowledgedNanos()
                        + "\n")
            .collect(Collectors.joining())
            .getBytes(StandardCharsets.US_ASCII);
    client.runWithRetry(
        connection -> StepWriter.copyRows(connection, "benchmark_writes", csv, csv.length));
    client.execute(
        "UPDATE benchmark_machines SET cores = "
            + cores
            + " WHERE machine_index = "
            + machineIndex);
  }

  /** On machine 0: adds the other machines' writes to {@code history}, and returns their cores. */
  public double collectWrites(List<Step> steps, History history) {
    waitForMachines("cores IS NOT NULL", FINISH_TIMEOUT, "finished");
    // A retried COPY can have stored a row twice.
    client
        .queryRows(
            "SELECT * FROM benchmark_writes",
            row ->
                new Write(steps.get(row.getInt(1)), row.getInt(2), row.getLong(3), row.getLong(4)))
        .stream()
        .distinct()
        .forEach(history::addWrite);
    double cores =
        client
            .queryRows("SELECT sum(cores) FROM benchmark_machines", row -> row.getDouble(1))
            .getFirst();
    client.execute("DROP TABLE benchmark_machines");
    client.execute("DROP TABLE benchmark_writes");
    return cores;
  }

  private void waitForMachines(String condition, Duration timeout, String description) {
    CommandException.check(
        Waiting.waitUntil(
            timeout,
            POLL_INTERVAL,
            () ->
                client
                        .queryRows("SELECT 1 FROM benchmark_machines WHERE " + condition, _ -> true)
                        .size()
                    == machineCount - 1),
        "not all "
            + machineCount
            + " load machines have "
            + description
            + " within "
            + timeout.toMinutes()
            + " minutes; see their output");
  }

  /** Returns a clock that starts about now. Its error is under half of the shortest round trip. */
  private LoadClock measureClusterClock() {
    LoadClock best = null;
    long bestRoundTripNanos = Long.MAX_VALUE;
    for (int sample = 0; sample < CLOCK_SAMPLE_COUNT; sample++) {
      long sentNanos = System.nanoTime();
      Instant time =
          client
              .queryRows("SELECT now()", row -> row.getObject(1, OffsetDateTime.class).toInstant())
              .getFirst();
      long roundTripNanos = System.nanoTime() - sentNanos;
      if (roundTripNanos < bestRoundTripNanos) {
        bestRoundTripNanos = roundTripNanos;
        best = new LoadClock(time, sentNanos + roundTripNanos / 2);
      }
    }
    return requireNonNull(best);
  }

  private static LoadClock shiftClock(LoadClock clock, Instant start) {
    return new LoadClock(
        start, clock.startNanos() + Duration.between(clock.start(), start).toNanos());
  }

  @Override
  public void close() {
    client.close();
  }
}
