package io.termflow.benchmark.client;

import io.termflow.benchmark.history.LoadClock;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;

/** Requests one monitoring URL at a fixed interval, as Prometheus or an open dashboard does. */
public final class MonitoringLoad {
  public static final Duration SCRAPE_INTERVAL = Duration.ofSeconds(15);
  public static final Duration DASHBOARD_INTERVAL = Duration.ofSeconds(1);
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private MonitoringLoad() {}

  /** Runs until {@code endNanos}, and returns a summary. Failures are expected during faults. */
  public static String pollUrl(String url, Duration interval, LoadClock clock, long endNanos)
      throws InterruptedException {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(url))
            .header("Accept-Encoding", "gzip")
            .timeout(TIMEOUT)
            .build();
    int requestCount = 0;
    int successCount = 0;
    try (HttpClient client =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(HttpClient.Builder.NO_PROXY)
            .build()) {
      for (long nanos = 0;
          nanos < endNanos;
          nanos = Math.max(nanos + interval.toNanos(), clock.getNanos())) {
        clock.sleepUntil(nanos);
        requestCount++;
        successCount += sendRequest(client, request) ? 1 : 0;
      }
    }
    return successCount + " of " + requestCount + " requests for " + url + " succeeded";
  }

  private static boolean sendRequest(HttpClient client, HttpRequest request)
      throws InterruptedException {
    try {
      return client.send(request, HttpResponse.BodyHandlers.discarding()).statusCode() == 200;
    } catch (IOException _) {
      return false;
    }
  }
}
