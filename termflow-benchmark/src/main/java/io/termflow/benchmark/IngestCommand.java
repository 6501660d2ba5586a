package io.termflow.benchmark;

import io.termflow.benchmark.client.SqlClient;
import io.termflow.benchmark.client.TaskGroup;
import io.termflow.benchmark.workload.CsvBuffer;
import io.termflow.benchmark.workload.FreightGenerator;
import io.termflow.benchmark.workload.FreightWorkload;
import io.termflow.benchmark.workload.Schema;
import io.termflow.benchmark.workload.Step;
import io.termflow.cli.command.CommandException;
import io.termflow.protocol.model.Address;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Pattern;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Times the path from COPY to its acknowledgement alone, with no views and prepared input. */
@Command(
    name = "ingest",
    description = "Send the untuned workload's telemetry to a running cluster at several rates.",
    mixinStandardHelpOptions = true,
    showDefaultValues = true)
final class IngestCommand implements Callable<Integer> {
  private static final String SOURCE_TABLE = "telemetry";
  private static final String TABLE = "ingest_benchmark";
  private static final int PAYLOAD_COUNT = 64;

  @Option(
      names = "--connect",
      paramLabel = "HOST:PORT",
      split = ",",
      required = true,
      description = "The frontends.")
  List<Address> frontends = new ArrayList<>();

  @Option(
      names = "--rates",
      paramLabel = "N",
      split = ",",
      required = true,
      description = "Rows per second, for one run each.")
  List<Integer> rates = new ArrayList<>();

  @Option(names = "--seconds", paramLabel = "N", description = "The length of each run.")
  int seconds = 10;

  @Option(names = "--rows", paramLabel = "N", description = "The rows of one statement.")
  int statementRowCount = 2000;

  @Option(names = "--writers", paramLabel = "N", description = "The number of connections.")
  int writerCount = 48;

  @Option(names = "--partitions", paramLabel = "N", description = "Those of the table.")
  int partitionCount = 4;

  @Override
  public Integer call() throws IOException, SQLException {
    CommandException.check(
        seconds >= 1 && writerCount >= 1 && statementRowCount >= 1 && statementRowCount <= 50_000,
        "--seconds and --writers must be at least 1, and --rows from 1 to 50000");
    CommandException.check(
        rates.stream().allMatch(rate -> rate >= statementRowCount),
        "--rates is " + rates + "; each must be at least --rows");
    List<byte[]> payloads = createPayloads();
    FreightWorkload workload = FreightWorkload.UNTUNED;
    String definition =
        Schema.read(workload.getSchemaFile(), workload.getViewsFile(), Pattern.compile(".*"), 1)
            .findTable(SOURCE_TABLE)
            .orElseThrow()
            .definition();
    List<SqlClient> clients = new ArrayList<>();
    for (int index = 0; index < writerCount; index++) {
      clients.add(new SqlClient(frontends, index % frontends.size()));
      clients.getLast().getConnection();
    }
    clients
        .getFirst()
        .execute(
            definition.replaceFirst(SOURCE_TABLE, TABLE)
                + " WITH (retention = '5 seconds', partitions = "
                + partitionCount
                + ")");
    try {
      rates.forEach(rate -> measureRate(rate, clients, payloads));
    } finally {
      clients.getFirst().execute("DROP TABLE " + TABLE);
      clients.forEach(SqlClient::close);
    }
    return 0;
  }

  /** Open loop: latency counts from the scheduled time. What is unsent at the end is left out. */
  private void measureRate(int rate, List<SqlClient> clients, List<byte[]> payloads) {
    long[] latencyNanos = new long[(int) ((long) rate * seconds / statementRowCount)];
    long intervalNanos = 1_000_000_000L * statementRowCount / rate;
    AtomicInteger nextIndex = new AtomicInteger();
    long startNanos = System.nanoTime();
    try (TaskGroup writers = new TaskGroup("writer", writerCount)) {
      for (SqlClient client : clients) {
        writers.submit(
            () -> {
              for (int index = nextIndex.getAndIncrement();
                  index < latencyNanos.length
                      && System.nanoTime() - startNanos < seconds * 1_000_000_000L;
                  index = nextIndex.getAndIncrement()) {
                long scheduledNanos = startNanos + index * intervalNanos;
                while (System.nanoTime() < scheduledNanos) {
                  LockSupport.parkNanos(scheduledNanos - System.nanoTime());
                }
                copyPayload(client, payloads.get(index % payloads.size()));
                latencyNanos[index] = System.nanoTime() - scheduledNanos;
              }
            });
      }
      writers.awaitAll();
    }
    double elapsedSeconds = (System.nanoTime() - startNanos) / 1e9;
    long[] sorted = Arrays.stream(latencyNanos).filter(nanos -> nanos > 0).sorted().toArray();
    System.out.printf(
        "offered %d rows/s, achieved %.0f rows/s (%.0f MB/s of CSV); latency p50 %.1f, p99 %.1f, max %.1f ms%n",
        rate,
        sorted.length / elapsedSeconds * statementRowCount,
        sorted.length / elapsedSeconds * payloads.getFirst().length / 1e6,
        sorted[sorted.length / 2] / 1e6,
        sorted[(int) (sorted.length * 0.99)] / 1e6,
        sorted[sorted.length - 1] / 1e6);
  }

  private static void copyPayload(SqlClient client, byte[] payload) throws SQLException {
    CopyIn copy =
        client
            .getConnection()
            .unwrap(PGConnection.class)
            .getCopyAPI()
            .copyIn("COPY " + TABLE + " FROM STDIN (FORMAT csv)");
    copy.writeToCopy(payload, 0, payload.length);
    copy.endCopy();
  }

  private List<byte[]> createPayloads() {
    FreightGenerator generator =
        new FreightGenerator(FreightWorkload.UNTUNED, System.nanoTime(), 2_000_000, 10, 0);
    List<String> lines = new ArrayList<>();
    CsvBuffer buffer = new CsvBuffer();
    Instant start = Instant.now();
    for (Step step : generator.getSteps()) {
      if (step.table().equals(SOURCE_TABLE) && lines.size() < PAYLOAD_COUNT * statementRowCount) {
        generator.writePayload(step, start, buffer);
        buffer.getText().lines().forEach(lines::add);
      }
    }
    List<byte[]> payloads = new ArrayList<>();
    for (int index = 0; index < PAYLOAD_COUNT; index++) {
      List<String> rows = lines.subList(index * statementRowCount, (index + 1) * statementRowCount);
      payloads.add((String.join("\n", rows) + "\n").getBytes(StandardCharsets.UTF_8));
    }
    return payloads;
  }
}
