package io.termflow.frontend.events;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.frontend.activity.QueryMetrics;
import io.termflow.frontend.activity.SessionActivity;
import io.termflow.frontend.cluster.Cancellation;
import io.termflow.frontend.cluster.CatalogVersion;
import io.termflow.frontend.memory.MemoryPool;
import io.termflow.frontend.privilege.Authority;
import io.termflow.frontend.security.AccessControl;
import io.termflow.frontend.security.AuditLog;
import io.termflow.frontend.security.Privileges;
import io.termflow.frontend.service.Services;
import io.termflow.frontend.settings.Settings;
import io.termflow.frontend.statement.StatementCache;
import io.termflow.frontend.statement.StatementPlan;
import io.termflow.frontend.subscription.Subscription;
import io.termflow.protocol.model.SqlRole;
import io.termflow.sql.ast.QueryNode;
import io.termflow.sql.ast.StatementNode;
import io.termflow.sql.binder.Binding;
import io.termflow.sql.binder.BoundStatement;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.URLDecoder;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves {@code GET /api/subscribe}. A request is a session like one over SQL: it has the same
 * login, limits, privileges and row in pg_stat_activity.
 */
public final class SubscribeHandler implements HttpHandler {
  public static final String PATH = "/api/subscribe";

  private static final Logger LOGGER = LoggerFactory.getLogger(SubscribeHandler.class);
  private static final Set<String> PARAMETER_NAMES =
      Set.of("query", "from_epoch", "merge_epochs", "application_name");
  private static final long UNRESERVED_REQUEST_BYTES = 16 << 10;
  static final Pattern EPOCH = Pattern.compile("\\d{1,18}");

  private final Services services;
  private final RequestExecutor executor;
  private final WriteTimeouts writeTimeouts;
  private final OriginPolicy originPolicy = new OriginPolicy();
  private final BooleanSupplier isServingSql;

  public SubscribeHandler(
      Services services,
      RequestExecutor executor,
      WriteTimeouts writeTimeouts,
      BooleanSupplier isServingSql) {
    this.services = services;
    this.executor = executor;
    this.writeTimeouts = writeTimeouts;
    this.isServingSql = isServingSql;
  }

  /** The server closes the connection after an IOException. */
  @Override
  public void handle(HttpExchange exchange) throws IOException {
    Headers headers = exchange.getResponseHeaders();
    headers.set("Cache-Control", "no-store");
    headers.set("X-Content-Type-Options", "nosniff");
    try (WriteTimeouts.Watch watch = writeTimeouts.createWatch()) {
      EventStream stream = new EventStream(exchange, watch);
      try {
        routeRequest(exchange, stream, watch);
      } catch (UncheckedIOException disconnection) {
        throw disconnection;
      } catch (RuntimeException | StackOverflowError | OutOfMemoryError failure) {
        TermflowException error = TermflowException.from(failure);
        if (error.getSqlState() == SqlState.INTERNAL_ERROR) {
          LOGGER.error("a subscription failed with an internal error", error);
        }
        if (error.getSqlState() == SqlState.INVALID_PASSWORD) {
          headers.set("WWW-Authenticate", "Basic realm=\"Termflow\", charset=\"UTF-8\"");
        }
        stream.sendError(getStatus(error.getSqlState()), error);
      }
      watch.runWrite(exchange::close);
    } catch (UncheckedIOException disconnection) {
      throw new IOException(disconnection);
    }
  }

  /** Returns 200 for an error after which a browser should reconnect. */
  private static int getStatus(SqlState error) {
    String code = error.getCode();
    if (code.startsWith("08")
        || code.startsWith("40")
        || code.startsWith("57")
        || error == SqlState.TOO_MANY_CONNECTIONS) {
      return 200;
    }
    return switch (code) {
      case "28P01" -> 401;
      case "28000", "42501" -> 403;
      case "42P01" -> 404;
      case "55000" -> 410;
      case "53200" -> 503;
      case "XX000" -> 500;
      default -> 400;
    };
  }

  private void routeRequest(HttpExchange exchange, EventStream stream, WriteTimeouts.Watch watch)
      throws IOException {
    if (services.accessControl().getSecurity() == null
        && !OriginPolicy.isForLoopbackHost(exchange)) {
      throw new TermflowException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "the Host header must be localhost or a loopback address");
    }
    originPolicy.admitOrigin(exchange);
    if (!exchange.getRequestURI().getPath().equals(PATH)) {
      throw new TermflowException(
          SqlState.UNDEFINED_TABLE, "the path of a subscription is " + PATH);
    }
    if (exchange.getRequestMethod().equals("GET")) {
      serveRequest(exchange, stream, watch);
    } else {
      exchange.getResponseHeaders().set("Allow", "GET, OPTIONS");
      watch.runWrite(
          () ->
              exchange.sendResponseHeaders(
                  exchange.getRequestMethod().equals("OPTIONS") ? 204 : 405, -1));
    }
  }

  private void serveRequest(HttpExchange exchange, EventStream stream, WriteTimeouts.Watch watch) {
    if (!isServingSql.getAsBoolean()) {
      throw new TermflowException(
          SqlState.CANNOT_CONNECT_NOW, "the frontend has not registered with a coordinator");
    }
    Cancellation cancellation = new Cancellation();
    SqlRole role = admitRole(exchange, cancellation);
    try (SessionActivity activity =
            openSession(
                role,
                new SessionActivity.Client(
                    exchange.getRemoteAddress(),
                    "event stream",
                    cancellation,
                    watch::shortenTimeout));
        MemoryPool.Reservation memory =
            services.memoryPool().createReservation(cancellation::throwIfCanceled);
        MemoryPool.Reservation requestMemory = services.memoryPool().createReservation()) {
      requestMemory.reserveBytes(estimateRequestBytes(exchange));
      executor.releasePermit();
      Settings settings = Settings.fromRole(role);
      settings.setSessionValues(activity.getPid(), services.sessions().getConnectionLimit());
      cancellation.beginStatement(settings.getStatementTimeoutMillis());
      try {
        throw streamChanges(
            exchange, stream, new Subscription.Client(settings, activity, cancellation, memory));
      } catch (TermflowException failure) {
        TermflowException error =
            Objects.requireNonNullElse(cancellation.findTermination(), failure);
        services.sessions().getMetrics().recordError(error.getSqlState());
        throw error;
      }
    } finally {
      services.accessControl().closeSession(role);
    }
  }

  /** The headers and the plan of an ordinary request are a part of its connection's memory. */
  private static long estimateRequestBytes(HttpExchange exchange) {
    int queryLength =
        Objects.requireNonNullElse(exchange.getRequestURI().getRawQuery(), "").length();
    long headerLength =
        exchange.getRequestHeaders().entrySet().stream()
            .mapToLong(header -> header.toString().length())
            .sum();
    return Math.max(
        0,
        MemoryPool.estimateStatementBytes(queryLength)
            + 2 * headerLength
            - UNRESERVED_REQUEST_BYTES);
  }

  private SessionActivity openSession(SqlRole role, SessionActivity.Client client) {
    try {
      return services.sessions().openSession(role, client);
    } catch (TermflowException refusal) {
      services.sessions().getMetrics().recordRefusedConnection(refusal.getSqlState());
      throw refusal;
    }
  }

  /** Without credentials, a request that names no role is one of the initial role. */
  private SqlRole admitRole(HttpExchange exchange, Cancellation cancellation) {
    AccessControl accessControl = services.accessControl();
    InetAddress client = exchange.getRemoteAddress().getAddress();
    String header = exchange.getRequestHeaders().getFirst("Authorization");
    if (header == null
        && (accessControl.getSecurity() != null
            || accessControl.startLogin(SqlRole.INITIAL.name(), cancellation).verifier() != null)) {
      throw new TermflowException(
          SqlState.INVALID_PASSWORD, "sign in with a role and its password");
    }
    List<String> credentials =
        header == null ? List.of(SqlRole.INITIAL.name(), "") : parseCredentials(header);
    String roleName = credentials.getFirst();
    try {
      SqlRole role = accessControl.authenticateRole(client, roleName, credentials.getLast());
      accessControl.openSession(role);
      AuditLog.recordLogin(roleName, client, null);
      return role;
    } catch (TermflowException refusal) {
      accessControl.recordRefusal(client, roleName, refusal.getSqlState());
      services.sessions().getMetrics().recordRefusedConnection(refusal.getSqlState());
      throw refusal;
    }
  }

  /** Returns the role and the password of HTTP basic authentication. */
  private static List<String> parseCredentials(String header) {
    String[] words = header.split(" +", 2);
    try {
      if (words.length == 2 && words[0].equalsIgnoreCase("Basic")) {
        String[] parts =
            new String(Base64.getDecoder().decode(words[1]), StandardCharsets.UTF_8).split(":", 2);
        if (parts.length == 2) {
          return List.of(parts);
        }
      }
    } catch (IllegalArgumentException _) {
      // The error below does not quote the header, which has a password.
    }
    throw new TermflowException(
        SqlState.INVALID_PARAMETER_VALUE,
        "the Authorization header must be \"Basic\" and the Base64 of role:password");
  }

  private TermflowException streamChanges(
      HttpExchange exchange, EventStream stream, Subscription.Client client) {
    Map<String, String> parameters = parseParameters(exchange.getRequestURI().getRawQuery());
    String sql = parameters.getOrDefault("query", "");

    List<StatementCache.ParsedStatement> statements =
        services.statementCache().parseStatements(sql);
    if (statements.getFirst().node instanceof StatementNode.Unsupported(String message)) {
      throw new TermflowException(SqlState.FEATURE_NOT_SUPPORTED, message);
    }
    if (statements.size() != 1
        || !(statements.getFirst().node instanceof StatementNode.Query(QueryNode query))) {
      throw new TermflowException(
          SqlState.SYNTAX_ERROR, "parameter \"query\" must be one SELECT statement");
    }
    client.activity().setApplicationName(parameters.getOrDefault("application_name", ""));
    client
        .activity()
        .beginStatement(statements.getFirst().activityText, QueryMetrics.Kind.SUBSCRIPTION);
    String mergesEpochs = parameters.getOrDefault("merge_epochs", "false");
    if (!Set.of("true", "false").contains(mergesEpochs)) {
      throw new TermflowException(
          SqlState.INVALID_PARAMETER_VALUE,
          "parameter \"merge_epochs\" must be true or false, not \"" + mergesEpochs + "\"");
    }
    long fromEpoch =
        parseFromEpoch(
            exchange.getRequestHeaders().getFirst("Last-Event-ID"), parameters.get("from_epoch"));

    CatalogVersion catalog = services.catalogCache().getCurrent(client.cancellation());
    Authority authority = Privileges.getAuthority(client.settings(), catalog);
    StatementNode node = new StatementNode.Subscribe(query, fromEpoch, List.of(), List.of());
    Binding binding =
        client
            .memory()
            .runStep(
                () -> StatementPlan.create(node, List.of(), catalog, client.settings()).binding());
    Privileges.checkStatement(authority, catalog, binding);
    if (!binding.parameterTypes().isEmpty()) {
      throw new TermflowException(
          SqlState.UNDEFINED_PARAMETER,
          "there is no parameter $" + binding.parameterTypes().size());
    }
    BoundStatement.Subscribe bound = (BoundStatement.Subscribe) binding.statement();
    stream.setColumns(bound.selection());

    return new Subscription(
            services,
            client,
            catalog,
            new BoundStatement.Subscribe(
                bound.view(),
                bound.selection(),
                fromEpoch,
                mergesEpochs.equals("true"),
                bound.options()),
            stream)
        .streamChanges();
  }

  /**
   * A browser repeats its URL when it reconnects, so the header takes precedence. Returns -1 for
   * none.
   */
  private static long parseFromEpoch(@Nullable String lastEventId, @Nullable String parameter) {
    boolean hasHeader = lastEventId != null && !lastEventId.isEmpty();
    String text = hasHeader ? lastEventId : parameter;
    if (text != null && !EPOCH.matcher(text).matches()) {
      throw new TermflowException(
          SqlState.INVALID_PARAMETER_VALUE,
          (hasHeader ? "header \"Last-Event-ID\"" : "parameter \"from_epoch\"")
              + " must be an epoch number, not \""
              + text
              + "\"");
    }
    return text == null ? -1 : Long.parseLong(text);
  }

  /** The server has already refused a URL with a malformed escape. */
  private static Map<String, String> parseParameters(@Nullable String rawQuery) {
    Map<String, String> parameters = new HashMap<>();
    for (String pair : Objects.requireNonNullElse(rawQuery, "").split("&", -1)) {
      String[] parts = pair.split("=", 2);
      if (!pair.isEmpty()
          && (parts.length < 2
              || !PARAMETER_NAMES.contains(parts[0])
              || parameters.put(parts[0], decodeValue(parts[0], parts[1])) != null)) {
        throw new TermflowException(
            SqlState.INVALID_PARAMETER_VALUE,
            "parameter \""
                + parts[0]
                + "\" is unknown, repeated or without a value; the parameters are "
                + new TreeSet<>(PARAMETER_NAMES));
      }
    }
    return parameters;
  }

  private static String decodeValue(String name, String encoded) {
    byte[] bytes =
        URLDecoder.decode(encoded, StandardCharsets.ISO_8859_1)
            .getBytes(StandardCharsets.ISO_8859_1);
    try {
      String value = StandardCharsets.UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
      if (value.indexOf('\0') < 0) {
        return value;
      }
    } catch (CharacterCodingException _) {
      // Reported below, like a zero byte.
    }
    throw new TermflowException(
        SqlState.CHARACTER_NOT_IN_REPERTOIRE,
        "parameter \"" + name + "\" is not UTF-8 without zero bytes");
  }
}
