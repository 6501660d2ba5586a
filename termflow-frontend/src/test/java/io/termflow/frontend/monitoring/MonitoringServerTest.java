package io.termflow.frontend.monitoring;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.net.httpserver.HttpServer;
import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.frontend.events.RequestExecutor;
import io.termflow.frontend.events.WriteTimeouts;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(180)
final class MonitoringServerTest {
  private final StormProbe probe = new StormProbe();
  private MonitoringServer server;
  private int port;

  @AfterEach
  void stopServer() {
    server.close();
  }

  @Test
  void metricsAreEscapedAndComplete() throws Exception {
    startServer(null);
    List<String> lines = sendRequest("GET", "/metrics").body().lines().toList();
    for (String expected :
        List.of(
            "termflow_view_staleness_seconds{view=\"<img src=x onerror=alert(1)>\\\"\\n\\\\{}\"} 60.0",
            "termflow_view_lag_rows{view=\"view_5\"} 300.0",
            "termflow_view_commit_duration_seconds{view=\"view_5\"} 0.025",
            "termflow_view_reset_duration_seconds{view=\"view_7\"} 1.5",
            "termflow_view_resets_total{view=\"view_7\"} 1.0",
            "termflow_channel_refusals_total{node=\"worker-0\",reason=\"stale_term\"} 5.0",
            "termflow_node_memory_reserved_bytes{consumer=\"tasks\",node=\"worker-0\"} 40.0",
            "termflow_node_up{host=\"host-7\",node=\"worker-7\",role=\"worker\"} 0.0")) {
      assertTrue(lines.contains(expected), expected);
    }
    String rules =
        Files.readString(Path.of(System.getProperty("termflow.root"), "packaging/alert-rules.yml"));
    Pattern.compile("termflow_(?!kafka)\\w+")
        .matcher(rules)
        .results()
        .forEach(
            name ->
                assertTrue(
                    lines.stream()
                        .anyMatch(line -> line.startsWith("# TYPE " + name.group() + " ")),
                    name.group()));
  }

  @Test
  void logOutageLeavesOtherMetrics() throws Exception {
    probe.isLogUp = false;
    startServer(null);
    String metrics = sendRequest("GET", "/metrics").body();
    assertTrue(
        metrics.contains("termflow_log_up 0.0")
            && metrics.contains("termflow_view_staleness_seconds"));
    assertFalse(metrics.contains("termflow_view_lag_rows"));
  }

  @Test
  void coordinatorOutageIsHealthyButNotReady() throws Exception {
    probe.isCoordinatorUp = false;
    startServer(null);
    assertEquals(200, sendRequest("GET", "/healthz").statusCode());
    assertEquals(503, sendRequest("GET", "/readyz").statusCode());
    assertTrue(sendRequest("GET", "/metrics").body().contains("termflow_coordinator_up 0.0"));
  }

  @Test
  void passwordGuardsEverythingButHealthChecks() throws Exception {
    startServer((_, role, password) -> role.equals("dispatcher") && password.equals("a:ü"));
    for (String path : List.of("/", "/metrics", "/api/overview", "/api/views/2")) {
      HttpResponse<String> refusal = sendRequest("GET", path);
      assertEquals(401, refusal.statusCode());
      assertTrue(
          refusal.headers().firstValue("WWW-Authenticate").orElseThrow().startsWith("Basic"));
      assertEquals(
          401,
          sendRequest("GET", path, "Authorization", encodeCredentials("dispatcher:wrong"))
              .statusCode());
      assertEquals(
          200,
          sendRequest("GET", path, "Authorization", encodeCredentials("dispatcher:a:ü"))
              .statusCode());
    }
    assertEquals(400, sendRequest("GET", "/", "Authorization", "Basic !").statusCode());
    assertEquals(
        400, sendRequest("GET", "/", "Authorization", encodeCredentials("no colon")).statusCode());
    assertEquals(200, sendRequest("GET", "/readyz").statusCode());
  }

  @Test
  void throttledLoginGives429() throws Exception {
    startServer(
        (_, _, _) -> {
          throw new TermflowException(
              SqlState.INVALID_AUTHORIZATION_SPECIFICATION, "too many failed logins");
        });
    assertEquals(
        429, sendRequest("GET", "/", "Authorization", encodeCredentials("a:b")).statusCode());
  }

  @Test
  void invalidRequestsAreRefused() throws Exception {
    startServer(null);
    assertEquals(405, sendRequest("POST", "/").statusCode());
    assertEquals(404, sendRequest("GET", "/api/views/99999").statusCode());
    assertEquals(404, sendRequest("GET", "/MonitoringServer.class").statusCode());
    assertTrue(
        sendRequest("HEAD", "/")
            .headers()
            .firstValue("Content-Security-Policy")
            .orElseThrow()
            .startsWith("default-src 'none'"));
    try (var socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
      socket
          .getOutputStream()
          .write(
              "GET /metrics HTTP/1.0\r\nHost: 127.0.0.1.example\r\n\r\n"
                  .getBytes(StandardCharsets.US_ASCII));
      assertEquals(
          "HTTP/1.1 403",
          new String(socket.getInputStream().readNBytes(12), StandardCharsets.US_ASCII));
    }
  }

  private void startServer(MonitoringServer.PasswordCheck passwordCheck) throws IOException {
    HttpServer http =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    port = http.getAddress().getPort();
    server =
        new MonitoringServer(
            http,
            new RequestExecutor(),
            new WriteTimeouts(),
            probe,
            passwordCheck,
            (_, _) -> true,
            () -> true,
            _ -> {});
  }

  private static String encodeCredentials(String credentials) {
    return "Basic "
        + Base64.getEncoder().encodeToString(credentials.getBytes(StandardCharsets.UTF_8));
  }

  private HttpResponse<String> sendRequest(String method, String path, String... headers)
      throws Exception {
    var request =
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + path))
            .method(method, HttpRequest.BodyPublishers.noBody());
    try (var client = HttpClient.newHttpClient()) {
      return client.send(
          (headers.length == 0 ? request : request.headers(headers)).build(),
          HttpResponse.BodyHandlers.ofString());
    }
  }
}
