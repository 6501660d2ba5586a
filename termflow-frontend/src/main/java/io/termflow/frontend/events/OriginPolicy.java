package io.termflow.frontend.events;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpsExchange;
import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import java.util.HashSet;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;

/** Decides which web pages may subscribe: those of the frontend itself, and of listed origins. */
public final class OriginPolicy {
  private static final String VARIABLE = "TERMFLOW_HTTP_ALLOWED_ORIGINS";
  private static final Pattern ORIGIN =
      Pattern.compile("https?://([a-z0-9._-]+|\\[[0-9a-f:.]+])(:\\d{1,5})?");
  private static final Pattern DEFAULT_PORT =
      Pattern.compile("^(http://.*):80$|^(https://.*):443$");
  private static final Pattern LOOPBACK_HOST =
      Pattern.compile("(localhost|127(\\.\\d{1,3}){3}|\\[::1])(:\\d+)?", Pattern.CASE_INSENSITIVE);

  private final Set<String> allowedOrigins = new HashSet<>();

  /** Fails if the environment variable has anything but origins, separated by commas. */
  public OriginPolicy() {
    for (String item : System.getenv().getOrDefault(VARIABLE, "").split(",", -1)) {
      String origin = item.strip().toLowerCase(Locale.ROOT);
      if (ORIGIN.matcher(origin).matches()) {
        // A browser omits the scheme's default port.
        allowedOrigins.add(DEFAULT_PORT.matcher(origin).replaceFirst("$1$2"));
      } else if (!origin.isEmpty()) {
        throw new TermflowException(
            SqlState.CONFIG_FILE_ERROR,
            VARIABLE
                + " has \""
                + item
                + "\", which is not an origin such as https://app.example.com:8443, without a path or wildcard");
      }
    }
  }

  /**
   * A frontend without credentials serves only such requests. A web page could otherwise read its
   * data through a DNS name that resolves to loopback.
   */
  public static boolean isForLoopbackHost(HttpExchange exchange) {
    String host = exchange.getRequestHeaders().getFirst("Host");
    return host == null || LOOPBACK_HOST.matcher(host).matches();
  }

  /**
   * Adds the CORS headers of the response. Fails with 42501 if the request's page is not allowed.
   */
  void admitOrigin(HttpExchange exchange) {
    Headers response = exchange.getResponseHeaders();
    response.set("Vary", "Origin");
    String origin = exchange.getRequestHeaders().getFirst("Origin");
    String ownOrigin =
        (exchange instanceof HttpsExchange ? "https://" : "http://")
            + exchange.getRequestHeaders().getFirst("Host");
    if (origin == null || origin.equals(ownOrigin)) {
      return;
    }
    if (!allowedOrigins.contains(origin)) {
      throw new TermflowException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "origin \"" + origin + "\" is not in the frontend's " + VARIABLE);
    }
    response.set("Access-Control-Allow-Origin", origin);
    response.set("Access-Control-Allow-Credentials", "true");
    response.set("Access-Control-Allow-Headers", "Authorization, Last-Event-ID, Cache-Control");
  }
}
