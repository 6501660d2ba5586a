package io.termflow.testkit;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.cli.cluster.ClusterLayout;
import io.termflow.cli.cluster.ClusterSize;
import io.termflow.cli.cluster.LocalCluster;
import io.termflow.cli.cluster.Ports;
import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.frontend.cluster.ClusterGateway;
import io.termflow.frontend.service.Services;
import io.termflow.frontend.wire.SqlServer;
import io.termflow.logclient.LogClient;
import io.termflow.logclient.RemoteLogClient;
import io.termflow.protocol.message.LogMessage.Mutation;
import io.termflow.protocol.model.Address;
import io.termflow.protocol.model.Role;
import io.termflow.protocol.runtime.NodeConfig;
import io.termflow.transport.SystemEnvironment;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs random batches with a write id on a frontend whose log client fails before or after each of
 * their writes in turn. The batches only add, update and move rows, so no attempt may lose one.
 */
@Timeout(value = 5, unit = TimeUnit.MINUTES)
final class BatchFaultTest {
  private static final List<String> KEYED_TABLES = List.of("a", "b", "c");
  private static final String SETUP =
      """
      DROP SCHEMA public CASCADE; CREATE SCHEMA public; COMMIT;
      CREATE TABLE a (id int PRIMARY KEY, n int); INSERT INTO a VALUES (1, 1), (2, 2);
      CREATE TABLE b (id int PRIMARY KEY, n int); INSERT INTO b VALUES (3, 3);
      CREATE TABLE c (id int PRIMARY KEY, n int); INSERT INTO c VALUES (4, 4);
      CREATE TABLE events (id int, n int)""";
  private static final String OTHER_WRITES =
      "INSERT INTO a VALUES (101, 0); INSERT INTO b VALUES (102, 0); INSERT INTO c VALUES (103, 0)";

  /**
   * Each write is two steps: its request, and its response. A negative value disables the fault.
   */
  private static final AtomicInteger STEPS_BEFORE_FAULT = new AtomicInteger(-1);

  @TempDir static Path directory;
  private static SystemEnvironment environment;
  private static SqlServer server;
  private static Connection connection;

  @BeforeAll
  static void startCluster() throws IOException, SQLException {
    ClusterLayout layout =
        ClusterLayout.create(new ClusterSize(1, 1, 1, 1, 1), Ports.findFreeRange(1), false);
    LocalCluster.start(directory.resolve("cluster"), layout);
    var anyPort = new Address(Ports.LOOPBACK, 0);
    environment =
        SystemEnvironment.open(
            new NodeConfig(
                layout.clusterId(),
                "faulty-frontend",
                Role.FRONTEND,
                "host",
                directory.resolve("frontend"),
                anyPort,
                Ports.LOOPBACK,
                null,
                List.of(
                    new Address(
                        Ports.LOOPBACK, layout.getNodes(Role.COORDINATOR).getFirst().port())),
                List.of(),
                false));
    var cluster =
        new ClusterGateway(
            environment, (loop, coordinator) -> addFaults(new RemoteLogClient(loop, coordinator)));
    server = SqlServer.start(SqlServer.resolveAddress(anyPort), Services.create(cluster, 64 << 20));
    connection = openConnection();
  }

  @AfterAll
  static void stopCluster() throws IOException, SQLException {
    try {
      connection.close();
      server.close();
      environment.close();
    } finally {
      LocalCluster.open(directory.resolve("cluster")).killAll();
    }
  }

  private static Connection openConnection() throws SQLException {
    return DriverManager.getConnection(
        "jdbc:postgresql://127.0.0.1:%d/termflow?user=termflow&preferQueryMode=simple"
            .formatted(server.getPort()));
  }

  private static LogClient addFaults(LogClient client) {
    return (LogClient)
        Proxy.newProxyInstance(
            LogClient.class.getClassLoader(),
            new Class<?>[] {LogClient.class},
            (_, method, arguments) -> {
              if (!method.getName().equals("write") || ((Mutation) arguments[1]).isDryRun()) {
                return method.invoke(client, arguments);
              }
              if (STEPS_BEFORE_FAULT.getAndDecrement() == 0) {
                return createFault(SqlState.CANNOT_CONNECT_NOW);
              }
              var result = (CompletableFuture<?>) method.invoke(client, arguments);
              return STEPS_BEFORE_FAULT.getAndDecrement() == 0
                  ? result.thenCompose(_ -> createFault(SqlState.STATEMENT_COMPLETION_UNKNOWN))
                  : result;
            });
  }

  private static CompletableFuture<Object> createFault(SqlState state) {
    return CompletableFuture.failedFuture(new TermflowException(state, "injected fault"));
  }

  static IntStream listSeeds() {
    // Seeds 7 and 11 move rows beside a migration.
    return IntStream.concat(
        IntStream.of(7, 11), IntStream.range(0, Integer.getInteger("termflow.batch.seeds", 3)));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void attemptsAddUpToOneExecution(int seed) throws SQLException {
    String batch = createBatch(new Random(seed * 7919L));
    runQuery(SETUP);
    Map<String, List<String>> initialRows = readTables();
    runQuery(batch);
    Map<String, List<String>> expectedRows = readTables();
    for (int step = 0; ; step++) {
      for (boolean hasOtherWriter : List.of(false, true)) {
        String context = batch + ", step " + step + ", other writer " + hasOtherWriter;
        runQuery(SETUP);
        STEPS_BEFORE_FAULT.set(step);
        String outcome = tryQuery(batch);
        if (STEPS_BEFORE_FAULT.getAndSet(-1) >= 0) {
          assertNull(outcome, context);
          return;
        }
        if (outcome != null && !outcome.equals("40003")) {
          assertEquals(initialRows, readTables(), context);
        }
        checkRowsRemain(List.of(1, 2, 3, 4), context);
        if (hasOtherWriter) {
          runQuery(OTHER_WRITES);
        }
        String retryOutcome = tryQuery(batch);
        Map<String, List<String>> rows = readTables();
        assertTrue(retryOutcome == null || !"57P03".equals(outcome), context);
        if (hasOtherWriter) {
          checkRowsRemain(List.of(1, 2, 3, 4, 101, 102, 103), context);
        } else if (retryOutcome == null) {
          assertEquals(expectedRows, rows, context);
        }
        assertEquals(retryOutcome == null, tryQuery(batch) == null, context);
        assertEquals(rows, readTables(), context);
      }
    }
  }

  private static String createBatch(Random random) {
    List<String> statements = new ArrayList<>(List.of("SET termflow.write_id = 'loader:1'"));
    for (int index = 0, count = random.nextInt(2, 6); index < count; index++) {
      int sourceIndex = random.nextInt(KEYED_TABLES.size());
      String source = KEYED_TABLES.get(sourceIndex);
      String target = KEYED_TABLES.get((sourceIndex + random.nextInt(1, 3)) % KEYED_TABLES.size());
      String template =
          switch (random.nextInt(9)) {
            case 0 -> "INSERT INTO %1$s VALUES (%3$d, 0); INSERT INTO events VALUES (%3$d, 0)";
            case 1 -> "UPDATE %1$s SET n = n + %3$d";
            case 2 -> "INSERT INTO events TABLE %1$s; FLUSH";
            case 3 -> "INSERT INTO events TABLE %1$s; DELETE FROM %1$s";
            case 4, 5 -> "INSERT INTO %2$s TABLE %1$s; DELETE FROM %1$s";
            case 6 ->
                "CREATE TABLE IF NOT EXISTS archive (id int, n int); INSERT INTO archive TABLE %1$s; DELETE FROM %1$s";
            case 7 ->
                "INSERT INTO events TABLE %1$s; DROP TABLE %1$s; CREATE TABLE %1$s (id int PRIMARY KEY, n int)";
            default ->
                "ALTER TABLE %1$s ADD m int; UPDATE %1$s SET m = n + 1; ALTER TABLE %1$s DROP n; ALTER TABLE %1$s RENAME m TO n";
          };
      statements.add(template.formatted(source, target, 10 + index));
    }
    return String.join("; ", statements);
  }

  /** Each row still has its value in some column. */
  private static void checkRowsRemain(List<Integer> rowIds, String context) throws SQLException {
    Map<String, List<String>> tables = readTables();
    for (int rowId : rowIds) {
      assertTrue(
          tables.values().stream()
              .flatMap(List::stream)
              .anyMatch(row -> row.matches(rowId + " .*\\d.*")),
          "row " + rowId + " is not in " + tables + " after " + context);
    }
  }

  private static Map<String, List<String>> readTables() throws SQLException {
    Map<String, List<String>> tables = new TreeMap<>();
    for (String name : readRows("SELECT tablename FROM pg_tables WHERE schemaname = 'public'")) {
      tables.put(name, readRows("TABLE \"" + name + "\""));
    }
    return tables;
  }

  private static List<String> readRows(String query) throws SQLException {
    List<String> rows = new ArrayList<>();
    try (Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery(query)) {
      while (result.next()) {
        List<String> values = new ArrayList<>();
        for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
          values.add(String.valueOf(result.getString(column)));
        }
        rows.add(String.join(" ", values));
      }
    }
    return rows.stream().sorted().toList();
  }

  private static void runQuery(String query) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(query);
    }
  }

  /** Returns the SQLSTATE, or null. An unknown outcome can close the connection. */
  private static String tryQuery(String query) {
    try (Connection attempt = openConnection();
        Statement statement = attempt.createStatement()) {
      statement.execute(query);
      return null;
    } catch (SQLException failure) {
      return failure.getSQLState();
    }
  }
}
