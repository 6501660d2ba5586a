package io.termflow.connector.http;

import static java.util.Objects.requireNonNull;

import io.termflow.connector.ConnectionFiles;
import io.termflow.connector.sink.SinkStoppedException;
import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.protocol.model.KafkaOptionFormat;
import io.termflow.protocol.runtime.NodeConfig;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Objects;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** The URL of a sink, and its headers. Both can be secrets, so no error quotes them. */
final class HttpTarget {
  private static final String HEADER_PREFIX = "header.";
  private static final long RESPONSE_TIMEOUT_SECONDS = 30;

  /** Request Timeout, Conflict with a running attempt, Too Early and Too Many Requests. */
  private static final Set<Integer> TEMPORARY_CLIENT_ERRORS = Set.of(408, 409, 425, 429);

  /** Starts the client's thread only if a sink sends a request. */
  private static final class SharedClient {
    static final HttpClient INSTANCE =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .followRedirects(HttpClient.Redirect.NEVER)
            .connectTimeout(Duration.ofSeconds(5))
            .build();
  }

  private final HttpRequest.Builder template;

  private HttpTarget(HttpRequest.Builder template) {
    this.template = template;
  }

  /** Reads the option {@code url} or {@code connection}, and then the file that it names. */
  static HttpTarget load(Function<String, @Nullable String> options, NodeConfig node) {
    String url = options.apply("url");
    String connection = KafkaOptionFormat.CONNECTION.takeValue(options);
    if ((url == null) == (connection == null)) {
      throw new TermflowException(
          SqlState.INVALID_PARAMETER_VALUE,
          "connector http needs either the option \"url\" or \"connection\"");
    } else if (url != null) {
      return new HttpTarget(
          createTemplate(
              url, SqlState.INVALID_PARAMETER_VALUE, "invalid value for option \"url\""));
    }
    Properties settings =
        ConnectionFiles.loadFile(
            ConnectionFiles.getDirectory(node, "http"), "HTTP", requireNonNull(connection));
    String fileName = "HTTP connection \"" + connection + "\"";
    HttpRequest.Builder template =
        createTemplate(
            settings.remove("url") instanceof String fileUrl ? fileUrl.strip() : "",
            SqlState.CONFIG_FILE_ERROR,
            fileName + " has no valid line url=");
    for (String key : settings.stringPropertyNames()) {
      try {
        template.setHeader(
            key.startsWith(HEADER_PREFIX) ? key.substring(HEADER_PREFIX.length()) : "",
            settings.getProperty(key).strip());
      } catch (IllegalArgumentException _) {
        throw new TermflowException(
            SqlState.CONFIG_FILE_ERROR,
            fileName + " has a line that is neither url=URL nor a valid header.NAME=VALUE");
      }
    }
    return new HttpTarget(template);
  }

  private static HttpRequest.Builder createTemplate(String url, SqlState state, String problem) {
    try {
      URI uri = URI.create(url);
      if (uri.getRawUserInfo() == null && uri.getPort() <= 0xFFFF) {
        return HttpRequest.newBuilder(uri).header("Content-Type", "application/json");
      }
    } catch (IllegalArgumentException _) {
      // Its message quotes the URL.
    }
    throw new TermflowException(
        state,
        problem
            + ": expected an http or https URL without credentials, which belong in a header of a connection file");
  }

  /** Returns once the server has accepted the first {@code byteCount} bytes of {@code body}. */
  void postBody(byte[] body, int byteCount, String idempotencyKey, boolean isEpochEnd) {
    int status =
        awaitStatus(
            SharedClient.INSTANCE.sendAsync(
                template
                    .copy()
                    .setHeader("Idempotency-Key", idempotencyKey)
                    .setHeader("Termflow-Epoch-End", Boolean.toString(isEpochEnd))
                    .POST(HttpRequest.BodyPublishers.ofByteArray(body, 0, byteCount))
                    .build(),
                HttpResponse.BodyHandlers.discarding()));
    if (status >= 500 || TEMPORARY_CLIENT_ERRORS.contains(status)) {
      throw createFailure("the HTTP server answers with status " + status);
    } else if (status / 100 != 2) {
      throw new SinkStoppedException(
          "the HTTP server refuses a request of "
              + byteCount
              + " bytes with status "
              + status
              + (status / 100 == 3 ? ", and a sink follows no redirect" : "")
              + "; change the server or the connection file, and run ALTER SINK ... RESUME");
    }
  }

  private static int awaitStatus(CompletableFuture<HttpResponse<Void>> response) {
    try {
      return response.get(RESPONSE_TIMEOUT_SECONDS, TimeUnit.SECONDS).statusCode();
    } catch (TimeoutException _) {
      throw createFailure(
          "the HTTP server has not answered within " + RESPONSE_TIMEOUT_SECONDS + " s");
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw createFailure("the sink's task has ended");
    } catch (ExecutionException failure) {
      throw createFailure(
          switch (Objects.requireNonNullElse(failure.getCause(), failure)) {
            case ConnectException _ -> "cannot connect to the HTTP server";
            case SSLException cause -> "TLS with the HTTP server failed: " + cause.getMessage();
            // The message of a protocol error quotes the response, which can repeat the request.
            case Throwable cause ->
                "the HTTP server sent no valid response: " + cause.getClass().getSimpleName();
          });
    } finally {
      response.cancel(true);
    }
  }

  private static TermflowException createFailure(String message) {
    return new TermflowException(SqlState.CONNECTION_FAILURE, message);
  }
}
