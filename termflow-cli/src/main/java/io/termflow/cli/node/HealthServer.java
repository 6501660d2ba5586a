package io.termflow.cli.node;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.termflow.client.node.NodeSession.Readiness;
import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.protocol.model.Address;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Serves the liveness and readiness checks of any role over HTTP. It needs no password, and its
 * responses are constant texts.
 *
 * <p>Liveness depends on this process alone, so that an outage of other nodes restarts nothing.
 */
final class HealthServer {
  private static final long LOOP_TIMEOUT_SECONDS = 3;

  private record Response(int status, String text) {}

  private final Supplier<CompletableFuture<Readiness>> readinessCheck;
  private volatile boolean isShuttingDown;

  private HealthServer(Supplier<CompletableFuture<Readiness>> readinessCheck) {
    this.readinessCheck = readinessCheck;
  }

  /**
   * Call it after a frontend has started its own HTTP server, because the JDK reads the limits of
   * all servers once.
   *
   * @param readinessCheck completes on the node's main event loop
   */
  static HttpServer start(Address address, Supplier<CompletableFuture<Readiness>> readinessCheck) {
    System.getProperties().putIfAbsent("jdk.httpserver.maxConnections", "1024");
    System.getProperties().putIfAbsent("sun.net.httpserver.maxReqTime", "20");
    HttpServer server;
    try {
      server = HttpServer.create(new InetSocketAddress(address.host(), address.port()), 0);
    } catch (IOException failure) {
      throw new TermflowException(
          SqlState.CONFIG_FILE_ERROR,
          "cannot listen on --health-listen " + address + ": " + failure.getMessage(),
          failure);
    }
    HealthServer health = new HealthServer(readinessCheck);
    Runtime.getRuntime()
        .addShutdownHook(new Thread(() -> health.isShuttingDown = true, "health-shutdown"));
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.createContext("/", health::handleExchange);
    server.start();
    return server;
  }

  private void handleExchange(HttpExchange exchange) throws IOException {
    try (exchange) {
      Response response = routeRequest(exchange);
      byte[] body = (response.text() + "\n").getBytes(StandardCharsets.UTF_8);
      exchange.getResponseHeaders().set("Content-Type", "text/plain; charset=utf-8");
      if (exchange.getRequestMethod().equals("HEAD")) {
        exchange.sendResponseHeaders(response.status(), -1);
      } else {
        exchange.sendResponseHeaders(response.status(), body.length);
        exchange.getResponseBody().write(body);
      }
    }
  }

  private Response routeRequest(HttpExchange exchange) {
    if (!Set.of("GET", "HEAD").contains(exchange.getRequestMethod())) {
      exchange.getResponseHeaders().set("Allow", "GET, HEAD");
      return new Response(405, "only GET and HEAD are allowed");
    }
    String path = exchange.getRequestURI().getPath();
    if (!"/healthz".equals(path) && !"/readyz".equals(path)) {
      return new Response(404, "not found");
    }
    return readinessCheck
        .get()
        .thenApply(
            readiness ->
                path.equals("/healthz") ? new Response(200, "ok") : describeReadiness(readiness))
        .completeOnTimeout(
            new Response(
                503, "the main event loop has not responded in " + LOOP_TIMEOUT_SECONDS + " s"),
            LOOP_TIMEOUT_SECONDS,
            TimeUnit.SECONDS)
        .join();
  }

  private Response describeReadiness(Readiness readiness) {
    if (isShuttingDown) {
      return new Response(503, "the node is shutting down");
    }
    return switch (readiness) {
      case READY -> new Response(200, "ready");
      case UNREGISTERED -> new Response(503, "the node has no session with a coordinator leader");
      case RECOVERING -> new Response(503, "the node has not caught up with its group");
    };
  }
}
