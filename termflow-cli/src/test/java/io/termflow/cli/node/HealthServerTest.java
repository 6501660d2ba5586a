package io.termflow.cli.node;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.sun.net.httpserver.HttpServer;
import io.termflow.protocol.model.Address;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class HealthServerTest {
  @Test
  void nodeWithBlockedEventLoopIsNotLive() throws Exception {
    HttpServer server = HealthServer.start(new Address("127.0.0.1", 0), CompletableFuture::new);
    try (HttpClient client = HttpClient.newHttpClient()) {
      URI uri = URI.create("http://127.0.0.1:" + server.getAddress().getPort() + "/healthz");
      HttpResponse<String> response =
          client.send(HttpRequest.newBuilder(uri).build(), HttpResponse.BodyHandlers.ofString());
      assertEquals(503, response.statusCode());
      assertEquals("the main event loop has not responded in 3 s\n", response.body());
    } finally {
      server.stop(0);
    }
  }
}
