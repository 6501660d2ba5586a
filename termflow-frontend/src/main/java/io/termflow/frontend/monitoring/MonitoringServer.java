package io.termflow.frontend.monitoring;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.net.httpserver.Authenticator;
import com.sun.net.httpserver.BasicAuthenticator;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.frontend.events.OriginPolicy;
import io.termflow.frontend.events.RequestExecutor;
import io.termflow.frontend.events.SubscribeHandler;
import io.termflow.frontend.events.WriteTimeouts;
import io.termflow.frontend.metrics.MetricSet;
import io.termflow.frontend.privilege.Authority;
import io.termflow.frontend.security.ClientSecurity;
import io.termflow.frontend.service.Services;
import io.termflow.protocol.message.StatusMessage.ClusterProgress;
import io.termflow.protocol.model.Address;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves the dashboard, the metrics, the health checks and subscriptions over HTTP. No request
 * changes anything.
 */
public final class MonitoringServer implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(MonitoringServer.class);
  private static final Duration STATUS_LIFETIME = Duration.ofMillis(500);
  private static final int MIN_COMPRESSED_BYTES = 8192;
  private static final Pattern VIEW_PATH = Pattern.compile("/api/views/(\\d{1,18})");

  /** With Trusted Types, the browser refuses to parse any string as markup. */
  private static final String CONTENT_SECURITY_POLICY =
      "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; img-src data:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'";

  private record Response(int status, String contentType, byte[] body) {
    static Response ofText(int status, String text) {
      return new Response(
          status, "text/plain; charset=utf-8", (text + "\n").getBytes(StandardCharsets.UTF_8));
    }
  }

  /** Fails with SQLSTATE 28000 if the client has to wait after too many wrong passwords. */
  interface PasswordCheck {
    boolean checkPassword(InetAddress client, String role, String password);
  }

  /** Loaded by the first request, so that a frontend starts without it. */
  private static final class Json {
    static final ObjectMapper MAPPER = new ObjectMapper();
  }

  private final HttpServer server;
  private final WriteTimeouts writeTimeouts;
  private final ClusterProbe probe;
  private final @Nullable PasswordCheck passwordCheck;
  private final BiPredicate<String, String> pathCheck;
  private final BooleanSupplier isServingSql;
  private final CachedValue<ClusterProgress> progress;
  private final CachedValue<Response> overview;
  private final CachedValue<Response> metrics;
  private final CachedValue<Response> readiness;

  /**
   * Without {@code passwordCheck}, only requests for a loopback host are served. With it, {@code
   * pathCheck} decides whether a role may read a path.
   */
  MonitoringServer(
      HttpServer server,
      RequestExecutor executor,
      WriteTimeouts writeTimeouts,
      ClusterProbe probe,
      @Nullable PasswordCheck passwordCheck,
      BiPredicate<String, String> pathCheck,
      BooleanSupplier isServingSql,
      Consumer<MetricSet> localMetrics) {
    this.server = server;
    this.writeTimeouts = writeTimeouts;
    this.probe = probe;
    this.isServingSql = isServingSql;
    this.passwordCheck = passwordCheck;
    this.pathCheck = pathCheck;
    progress = new CachedValue<>(STATUS_LIFETIME, probe::getProgress);
    overview =
        new CachedValue<>(
            STATUS_LIFETIME,
            () -> {
              ClusterProgress latest = progress.getValue();
              return encodeJson(
                  Overview.create(
                      latest,
                      probe.getInputNames(latest.catalogVersion()),
                      probe.getSinks(),
                      probe.getSources(),
                      probe.getSqlAddress()));
            });
    ClusterMetrics clusterMetrics = new ClusterMetrics(probe, progress);
    metrics =
        new CachedValue<>(
            STATUS_LIFETIME,
            () -> {
              MetricSet samples = new MetricSet();
              clusterMetrics.collectMetrics(samples);
              localMetrics.accept(samples);
              return new Response(200, MetricSet.CONTENT_TYPE, samples.encodeText());
            });
    readiness =
        new CachedValue<>(
            STATUS_LIFETIME,
            () -> {
              probe.checkCoordinator();
              return Response.ofText(200, "ready");
            });
    server.setExecutor(executor);
    server.createContext("/", this::handleExchange);
    server.start();
  }

  /**
   * With credentials, requests need a role and its password, and use TLS if SQL clients have to.
   * Without, {@code address} must be a loopback address.
   */
  public static MonitoringServer start(
      Address address,
      Address sqlAddress,
      Services services,
      BooleanSupplier isServingSql,
      Consumer<MetricSet> localMetrics) {
    int connectionLimit =
        services.sessions().getConnectionLimit() + RequestExecutor.MAX_REQUEST_COUNT;
    // The JDK's server has no limits by default, and reads them only from system properties.
    Map.of(
            "jdk.httpserver.maxConnections",
            String.valueOf(connectionLimit),
            "sun.net.httpserver.maxReqTime",
            "20",
            "sun.net.httpserver.nodelay",
            "true")
        .forEach(System.getProperties()::putIfAbsent);
    InetSocketAddress socketAddress = new InetSocketAddress(address.host(), address.port());
    ClientSecurity security = services.accessControl().getSecurity();
    HttpServer server;
    try {
      if (security != null && security.isTlsRequired()) {
        HttpsServer secured = HttpsServer.create(socketAddress, connectionLimit);
        secured.setHttpsConfigurator(new HttpsConfigurator(security.tlsContext()));
        server = secured;
      } else {
        server = HttpServer.create(socketAddress, connectionLimit);
      }
    } catch (IOException failure) {
      throw new TermflowException(
          SqlState.CONFIG_FILE_ERROR,
          "cannot listen for HTTP on " + address + ": " + failure.getMessage());
    }
    LOGGER.info("serving the dashboard on {}", address);
    RequestExecutor executor = new RequestExecutor();
    WriteTimeouts writeTimeouts = new WriteTimeouts();
    server.createContext(
        SubscribeHandler.PATH,
        new SubscribeHandler(services, executor, writeTimeouts, isServingSql));
    return new MonitoringServer(
        server,
        executor,
        writeTimeouts,
        new GatewayProbe(
            services.cluster(), services.catalogCache(), services.defectiveViews(), sqlAddress),
        security == null ? null : services.accessControl()::checkPassword,
        (role, path) -> canReadPath(services.accessControl().getAuthority(role), path),
        isServingSql,
        localMetrics);
  }

  /** The dashboard shows the errors of all views, which can quote rows. The metrics do not. */
  private static boolean canReadPath(Authority authority, String path) {
    return path.equals("/metrics") ? authority.canMonitor() : authority.readsAllData();
  }

  @Override
  public void close() {
    server.stop(0);
    writeTimeouts.close();
  }

  private void handleExchange(HttpExchange exchange) throws IOException {
    try (WriteTimeouts.Watch watch = writeTimeouts.createWatch();
        exchange) {
      Response response;
      try {
        response = routeRequest(exchange);
      } catch (TermflowException failure) {
        response =
            switch (failure.getSqlState()) {
              case UNDEFINED_TABLE -> Response.ofText(404, failure.getMessage());
              case INVALID_AUTHORIZATION_SPECIFICATION ->
                  Response.ofText(429, failure.getMessage());
              default -> Response.ofText(503, "no coordinator leader answers");
            };
      } catch (RuntimeException failure) {
        LOGGER.error("an HTTP request failed", failure);
        response = Response.ofText(500, "internal error; see the frontend's log");
      }
      Response finalResponse = response;
      watch.runWrite(
          () -> {
            sendResponse(exchange, finalResponse);
            exchange.close();
          });
    }
  }

  private Response routeRequest(HttpExchange exchange) {
    if (!Set.of("GET", "HEAD").contains(exchange.getRequestMethod())) {
      exchange.getResponseHeaders().set("Allow", "GET, HEAD");
      return Response.ofText(405, "only GET and HEAD are allowed");
    }
    String path = exchange.getRequestURI().getPath();
    if (path.equals("/healthz")) {
      return Response.ofText(200, "ok");
    } else if (path.equals("/readyz")) {
      return isServingSql.getAsBoolean()
          ? readiness.getValue()
          : Response.ofText(
              503, "the frontend has not registered with a coordinator, or is shutting down");
    }
    Response refusal = checkAccess(exchange);
    if (refusal != null) {
      return refusal;
    }
    Matcher viewPath = VIEW_PATH.matcher(path);
    return switch (path) {
      case "/" -> readAsset("index.html", "text/html");
      case "/dashboard.css" -> readAsset("dashboard.css", "text/css");
      case "/advice.js",
          "/dashboard.js",
          "/detail.js",
          "/elements.js",
          "/navigation.js",
          "/requests.js",
          "/resets.js",
          "/sample.js",
          "/sinks.js",
          "/sources.js",
          "/views.js" ->
          readAsset(path.substring(1), "text/javascript");
      case "/metrics" -> metrics.getValue();
      case "/api/overview" -> overview.getValue();
      default ->
          viewPath.matches()
              ? encodeJson(
                  ViewDetail.create(probe, progress.getValue(), Long.parseLong(viewPath.group(1))))
              : Response.ofText(404, "not found");
    };
  }

  private @Nullable Response checkAccess(HttpExchange exchange) {
    if (passwordCheck == null) {
      return OriginPolicy.isForLoopbackHost(exchange)
          ? null
          : Response.ofText(403, "the Host header must be localhost or a loopback address");
    }
    Authenticator authenticator =
        new BasicAuthenticator("Termflow", StandardCharsets.UTF_8) {
          @Override
          public boolean checkCredentials(String role, String password) {
            return passwordCheck.checkPassword(
                exchange.getRemoteAddress().getAddress(), role, password);
          }
        };
    try {
      if (authenticator.authenticate(exchange) instanceof Authenticator.Success success) {
        return pathCheck.test(
                success.getPrincipal().getUsername(), exchange.getRequestURI().getPath())
            ? null
            : Response.ofText(
                403,
                "the dashboard needs a member of pg_read_all_data, and the metrics also accept one of pg_monitor");
      }
    } catch (IllegalArgumentException | IndexOutOfBoundsException _) {
      return Response.ofText(400, "the Authorization header is malformed");
    }
    return Response.ofText(401, "sign in with a role and its password");
  }

  private static void sendResponse(HttpExchange exchange, Response response) throws IOException {
    var headers = exchange.getResponseHeaders();
    headers.set("Content-Type", response.contentType());
    headers.set("Content-Security-Policy", CONTENT_SECURITY_POLICY);
    headers.set("X-Content-Type-Options", "nosniff");
    headers.set("Cache-Control", "no-store");
    if (exchange.getRequestMethod().equals("HEAD")) {
      exchange.sendResponseHeaders(response.status(), -1);
      return;
    }
    String encodings = exchange.getRequestHeaders().getFirst("Accept-Encoding");
    boolean isCompressed =
        response.body().length >= MIN_COMPRESSED_BYTES
            && encodings != null
            && encodings.contains("gzip");
    if (isCompressed) {
      headers.set("Content-Encoding", "gzip");
    }
    exchange.sendResponseHeaders(response.status(), isCompressed ? 0 : response.body().length);
    try (OutputStream body =
        isCompressed
            ? new GZIPOutputStream(exchange.getResponseBody(), MIN_COMPRESSED_BYTES)
            : exchange.getResponseBody()) {
      body.write(response.body());
    }
  }

  private static Response readAsset(String name, String contentType) {
    try (InputStream input =
        Objects.requireNonNull(MonitoringServer.class.getResourceAsStream(name))) {
      return new Response(200, contentType + "; charset=utf-8", input.readAllBytes());
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private static Response encodeJson(Record document) {
    try {
      return new Response(200, "application/json", Json.MAPPER.writeValueAsBytes(document));
    } catch (JsonProcessingException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
