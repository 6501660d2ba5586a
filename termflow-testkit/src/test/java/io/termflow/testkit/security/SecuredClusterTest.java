package io.termflow.testkit.security;

import static io.termflow.testkit.security.SecuredCluster.SCRIPT;
import static io.termflow.testkit.security.SecuredCluster.query;
import static io.termflow.testkit.security.SecuredCluster.waitUntil;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.cli.cluster.Directories;
import io.termflow.cli.credentials.CredentialsGenerator;
import io.termflow.testkit.security.SecuredCluster.CommandResult;
import io.termflow.transport.Credentials;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;

/** Credentials, roles and operator commands, with real processes and drivers. */
@Timeout(value = 10, unit = TimeUnit.MINUTES)
final class SecuredClusterTest {
  private static final String DENIED = "42501";
  private static final List<String> WRITES =
      List.of(
          "INSERT INTO depots VALUES (1, 'a')",
          "UPDATE depots SET name = 'b' WHERE id = 1",
          "INSERT INTO depots VALUES (1, 'c') ON CONFLICT (id) DO NOTHING",
          "DELETE FROM depots WHERE id = 1");
  private static final List<String> ADMINISTRATION =
      List.of(
          "CREATE TABLE other (a int)",
          "DROP TABLE depots",
          "ALTER TABLE events SET (retention = '1 hour')",
          "CREATE MATERIALIZED VIEW other AS SELECT a FROM events",
          "DROP MATERIALIZED VIEW totals",
          "ALTER MATERIALIZED VIEW totals RESET",
          "ALTER MATERIALIZED VIEW totals SET (parallelism = 1)",
          "CALL termflow.hold_channels('totals', 1)",
          "CALL termflow.drain('worker-0')",
          "CALL termflow.rebalance()",
          "CREATE ROLE other",
          "DROP ROLE termflow",
          "ALTER ROLE termflow PASSWORD 'secret-x'",
          "ALTER ROLE dispatcher WRITER",
          "ALTER ROLE loader SUPERUSER");

  @TempDir static Path directory;
  private static SecuredCluster cluster;
  private static Connection administrator;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = new SecuredCluster(directory);
    cluster.startNodes();
    CredentialsGenerator.createCredentials(directory.resolve("foreign"), List.of());
    administrator =
        cluster.connect(0, "termflow", cluster.readPassword(), "channelBinding=require");
    for (String sql :
        List.of(
            "CREATE TABLE events (a int)",
            "CREATE TABLE depots (id int PRIMARY KEY, name text)",
            "CREATE TABLE notes (a int)",
            "CREATE MATERIALIZED VIEW totals AS SELECT a, count(*) AS n FROM events GROUP BY a",
            "INSERT INTO events VALUES (1), (2), (2)",
            "FLUSH",
            "CREATE USER dispatcher READONLY PASSWORD 'secret-d'",
            "CREATE USER carrier PASSWORD 'secret-c'",
            "CREATE USER prometheus PASSWORD 'secret-p' IN ROLE pg_monitor",
            "CREATE ROLE loader LOGIN WRITER PASSWORD 'secret-ü'")) {
      query(administrator, sql);
    }
  }

  @AfterAll
  static void stopClusterAndCheckLogs() throws Exception {
    List<String> nodeIds = List.copyOf(cluster.getNodeIds());
    cluster.close();
    for (String nodeId : nodeIds) {
      String log = Files.readString(cluster.getLogFile(nodeId));
      for (String secret :
          List.of(cluster.readPassword(), "secret-", "SCRAM-SHA-256$", "PRIVATE KEY")) {
        assertFalse(log.contains(secret), "the log of " + nodeId + " contains a secret");
      }
    }
  }

  @Test
  void credentialsAreOwnerOnlyAndNeverOverwritten() throws Exception {
    for (Path file : Directories.listEntries(directory.resolve("credentials"))) {
      assertEquals("rw-------", PosixFilePermissions.toString(Files.getPosixFilePermissions(file)));
    }
    assertCommandFails("is not empty", "credentials create credentials");
  }

  @Test
  void nodeRefusesUnsafeSettings() throws Exception {
    String node =
        "node --role frontend --node-id refused --data-dir refused --coordinators 127.0.0.1:1 --sql-listen ";
    for (String options :
        List.of(
            "0.0.0.0:0",
            "127.0.0.1:0 --http-listen 0.0.0.0:0",
            "127.0.0.1:0 --listen 0.0.0.0:0 --advertise-host localhost")) {
      assertCommandFails("the node has no credentials", node + options);
    }
    assertCommandFails(
        "set --advertise-host", node + "127.0.0.1:0 --listen 0.0.0.0:0 --credentials credentials");
    assertCommandFails("node-trust.crt cannot be read", node + "127.0.0.1:0 --credentials absent");
    CredentialsGenerator.createCredentials(directory.resolve("exposed"), List.of());
    Files.setPosixFilePermissions(
        directory.resolve("exposed/node.key"), PosixFilePermissions.fromString("rw-r--r--"));
    assertCommandFails(
        "node.key is accessible to all users", node + "127.0.0.1:0 --credentials exposed");
  }

  @Test
  void nodeWithOtherCredentialsCannotJoin() throws Exception {

    cluster.startNode("plain-worker", "--role worker");
    try {
      waitUntil(
          "a coordinator refuses plaintext",
          () ->
              Files.readString(cluster.getLogFile("coordinator-0"))
                  .contains("not an SSL/TLS record"));
      cluster.startNode("foreign-worker", "--role worker --credentials foreign");
      waitUntil(
          "the handshake fails",
          () -> Files.readString(cluster.getLogFile("foreign-worker")).contains("TLS handshake"));

      assertEquals(
          "",
          query(administrator, "SELECT node_id FROM termflow.nodes WHERE node_id LIKE '%-worker'"));
    } finally {
      cluster.killNode("foreign-worker");
      cluster.killNode("plain-worker");
    }
  }

  @Test
  void loginNeedsThePasswordAndTls() throws Exception {
    assertFails("28P01", () -> cluster.connect(0, "termflow", "secret-wrong"));
    assertFails("28P01", () -> cluster.connect(0, "absent", cluster.readPassword()));
    assertFails("28000", () -> cluster.connect(0, "dispatcher", "secret-d", "sslmode=disable"));
    assertFails("28P01", () -> cluster.connect(1, "dispatcher", "secret-wrong", "sslmode=disable"));
    cluster.connect(1, "dispatcher", "secret-d", "sslmode=disable").close();
    assertFails(
        "08006",
        () ->
            cluster.connect(
                0,
                "dispatcher",
                "secret-d",
                "sslrootcert=" + directory.resolve("foreign/sql.crt")));
    query(administrator, "CREATE USER passwordless; CREATE ROLE disabled PASSWORD 'secret-n'");
    assertFails("28P01", () -> cluster.connect(0, "passwordless", "secret-any"));
    assertFails("28000", () -> cluster.connect(0, "disabled", "secret-n"));
  }

  @Test
  void dashboardNeedsARoleOverHttps() throws Exception {
    KeyStore trustStore = KeyStore.getInstance("JKS");
    trustStore.load(null, null);
    try (var input =
        Files.newInputStream(cluster.getCredentialsFile(Credentials.SQL_CERTIFICATE))) {
      trustStore.setCertificateEntry(
          "sql", CertificateFactory.getInstance("X.509").generateCertificate(input));
    }
    TrustManagerFactory trustManagers = TrustManagerFactory.getInstance("PKIX");
    trustManagers.init(trustStore);
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(null, trustManagers.getTrustManagers(), null);
    try (HttpClient client = HttpClient.newBuilder().sslContext(context).build()) {
      for (String role :
          List.of("dispatcher:secret-d", "carrier:secret-c", "prometheus:secret-p")) {
        for (String path : List.of("/api/overview", "/api/views/1", "/")) {
          assertEquals(
              role.startsWith("dispatcher"),
              getStatusCode(client, path, role) != 403,
              role + " " + path);
        }
      }
      for (var expected :
          Map.of(
                  "dispatcher:secret-d",
                  200,
                  "carrier:secret-c",
                  403,
                  "prometheus:secret-p",
                  200,
                  "dispatcher:secret-wrong",
                  401,
                  "dispatcher:",
                  401,
                  "absent:secret-d",
                  401)
              .entrySet()) {
        assertEquals(
            expected.getValue(),
            getStatusCode(client, "/metrics", expected.getKey()),
            expected.getKey());
      }
    }
  }

  private static int getStatusCode(HttpClient client, String path, String credentials)
      throws Exception {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create("https://" + cluster.getHttpAddress() + path))
            .header(
                "Authorization",
                "Basic "
                    + Base64.getEncoder()
                        .encodeToString(credentials.getBytes(StandardCharsets.UTF_8)))
            .build();
    return client.send(request, HttpResponse.BodyHandlers.discarding()).statusCode();
  }

  @Test
  void eachLevelRunsOnlyItsStatements() throws Exception {
    try (Connection dispatcher = cluster.connect(1, "dispatcher", "secret-d");
        Connection loader = cluster.connect(1, "loader", "secret-ü")) {
      assertEquals("1,2", query(dispatcher, "SELECT n FROM totals ORDER BY a"));
      query(
          dispatcher,
          "BEGIN; SET TIME ZONE 'UTC'; COMMIT; FLUSH; RESET ALL; EXPLAIN SELECT * FROM totals");
      assertEquals("dispatcher", query(dispatcher, "SELECT current_user"));
      assertEquals("dispatcher", query(dispatcher, "SHOW session_authorization"));
      assertEquals("loader", query(loader, "SELECT current_user"));
      assertFails(
          DENIED,
          () -> dispatcher.unwrap(PGConnection.class).getCopyAPI().copyIn("COPY notes FROM STDIN"));
      for (String sql : WRITES) {
        assertDenied(dispatcher, sql);
        query(loader, sql);
      }
      for (String sql : ADMINISTRATION) {
        assertDenied(dispatcher, sql);
        assertDenied(loader, sql);
      }
      assertEquals(
          "read-only,writer,administrator",
          query(
              dispatcher,
              "SELECT access_level FROM termflow.roles WHERE role_name IN ('dispatcher', 'loader', 'termflow') ORDER BY role_name"));
    }
  }

  @Test
  void changesReachOpenSessionsOfAnotherFrontend() throws Exception {
    query(administrator, "CREATE USER temporary PASSWORD 'secret-1'");
    try (Connection session = cluster.connect(1, "temporary", "secret-1")) {
      session
          .unwrap(PGConnection.class)
          .alterUserPassword("temporary", "secret-2".toCharArray(), null);
      assertFails("28P01", () -> cluster.connect(0, "temporary", "secret-1"));
      cluster.connect(0, "temporary", "secret-2").close();

      query(administrator, "ALTER ROLE temporary WRITER");
      query(session, "INSERT INTO notes VALUES (1)");
      query(session, "BEGIN; INSERT INTO notes VALUES (2)");
      query(administrator, "ALTER ROLE temporary READONLY");
      assertDenied(session, "COMMIT");
      assertEquals("1", query(session, "SELECT a FROM notes"));

      query(administrator, "ALTER ROLE temporary NOLOGIN");
      assertDenied(session, "SELECT * FROM totals");
      query(administrator, "DROP ROLE temporary; CREATE USER temporary ADMINISTRATOR");
      assertDenied(session, "SELECT * FROM totals");
      assertDenied(session, "CREATE ROLE other");
    }
  }

  @Test
  void lastAdministratorStays() {
    for (String sql :
        List.of(
            "DROP ROLE termflow",
            "ALTER ROLE termflow WRITER",
            "ALTER ROLE termflow NOLOGIN",
            "ALTER ROLE termflow PASSWORD NULL")) {
      assertFails("55000", () -> query(administrator, sql));
    }
    assertFails("42710", () -> query(administrator, "CREATE ROLE loader"));
    assertFails("42704", () -> query(administrator, "DROP ROLE loader, absent"));
    assertFails("42601", () -> query(administrator, "CREATE ROLE other WRITER READONLY"));
  }

  @Test
  void drainedHostCanBeLostWithoutAReset() throws Exception {
    for (int index = 0; index < 5; index++) {
      query(
          administrator,
          "CREATE MATERIALIZED VIEW moved_"
              + index
              + " AS SELECT a, count(*) AS n FROM events GROUP BY a");
    }
    String taskCount = "SELECT count(*) FROM termflow.tasks WHERE node_id = 'worker-1'";
    assertNotEquals("0", query(administrator, taskCount));
    assertFails("42704", () -> query(administrator, "CALL termflow.drain('absent')"));
    assertTrue(runAsAdministrator("drain", "host-1").contains("checkpoint copies remain"));
    assertEquals("0", query(administrator, taskCount));

    // With fewer than three hosts left, a drain ends when each of them has a copy.
    query(administrator, "CALL termflow.drain('worker-2'); CALL termflow.drain('worker-3')");
    assertFails("55000", () -> query(administrator, "CALL termflow.drain('worker-0')"));
    String resetCount =
        "SELECT count(*) FROM termflow.resets WHERE cause LIKE '%worker-1%' AND cause NOT LIKE 'draining%'";
    String resetCountBefore = query(administrator, resetCount);
    cluster.replaceNode("worker-1");
    runAsAdministrator("undrain", "host-1");
    query(administrator, "CALL termflow.undrain('worker-2'); CALL termflow.undrain('worker-3')");
    cluster.waitUntilAlive();
    assertEquals(resetCountBefore, query(administrator, resetCount));

    runAsAdministrator("rebalance");
    assertNotEquals("0", query(administrator, taskCount));
    for (int index = 0; index < 5; index++) {
      assertEquals("1,2", query(administrator, "SELECT n FROM moved_" + index + " ORDER BY a"));
    }
  }

  @Test
  void rolesAndRowsSurviveReplacedLeaders() throws Exception {
    String leader =
        query(
            administrator,
            "SELECT node_id FROM termflow.nodes WHERE role = 'coordinator' AND is_leader");
    cluster.replaceNode(leader);
    cluster.replaceNode("log-0");
    cluster.waitUntilAlive();
    for (String nodeId : List.of(leader, "log-0")) {
      waitUntil(
          nodeId + " has recovered",
          () -> Files.readString(cluster.getLogFile(nodeId)).split("has recovered", -1).length > 2);
    }
    try (Connection dispatcher = cluster.connect(1, "dispatcher", "secret-d")) {
      assertEquals("3", query(dispatcher, "SELECT count(*) FROM events"));
      assertDenied(dispatcher, "DROP MATERIALIZED VIEW totals");
    }
  }

  private static String runAsAdministrator(String... arguments) throws Exception {
    List<String> command = new ArrayList<>(List.of(SCRIPT));
    command.addAll(List.of(arguments));
    command.add("--frontend=" + cluster.getSqlAddress(0));
    CommandResult result =
        cluster.runCommand(
            Map.of(
                "PGPASSWORD",
                cluster.readPassword(),
                "PGSSLMODE",
                "verify-full",
                "PGSSLROOTCERT",
                "credentials/sql.crt"),
            command.toArray(String[]::new));
    assertEquals(0, result.exitCode(), result.output());
    return result.output();
  }

  private static void assertCommandFails(String expectedText, String arguments) throws Exception {
    List<String> command = new ArrayList<>(List.of(SCRIPT));
    command.addAll(List.of(arguments.split(" ")));
    CommandResult result = cluster.runCommand(Map.of(), command.toArray(String[]::new));
    assertEquals(1, result.exitCode(), result.output());
    assertTrue(result.output().contains(expectedText), result.output());
  }

  private static void assertDenied(Connection connection, String sql) {
    SQLException failure = assertThrows(SQLException.class, () -> query(connection, sql), sql);
    assertEquals(DENIED, failure.getSQLState(), sql + ": " + failure.getMessage());
    assertTrue(failure.getMessage().contains("permission denied"), failure.getMessage());
  }

  private static void assertFails(String sqlState, Executable action) {
    SQLException failure = assertThrows(SQLException.class, action);
    assertEquals(sqlState, failure.getSQLState(), failure.getMessage());
  }
}
