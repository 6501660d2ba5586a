package io.termflow.frontend.kafka;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.sun.net.httpserver.HttpServer;
import io.termflow.core.TermflowException;
import io.termflow.dataflow.value.Utf8;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class SchemaRegistryTest {
  private static final Map<String, String> RESPONSES =
      Map.of(
          "/schemas/ids/1",
              """
      {"schema":"[\\"null\\",\\"Color\\"]","references":[{"name":"Color","subject":"a color","version":2}]}""",
          "/subjects/a color/versions/2",
              """
      {"schema":"{\\"type\\":\\"enum\\",\\"name\\":\\"Color\\",\\"symbols\\":[\\"RED\\"]}"}""",
          "/schemas/ids/2",
              """
      {"schemaType":"JSON","schema":"{\\"type\\":\\"string\\"}"}""");

  @Test
  void referencesAreResolvedAndOtherSchemaTypesAreRefused() throws IOException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    RESPONSES.forEach(
        (path, response) ->
            server.createContext(
                path,
                exchange -> {
                  exchange.sendResponseHeaders(200, 0);
                  try (var body = exchange.getResponseBody()) {
                    body.write(Utf8.encode(response));
                  }
                }));
    server.start();
    try {
      SchemaRegistry registry =
          new SchemaRegistry(
              "http://127.0.0.1:" + server.getAddress().getPort(),
              null,
              new SchemaTimeout(Map::of));
      assertEquals(List.of("RED"), registry.getSchema(1).getTypes().getLast().getEnumSymbols());
      assertEquals(
          "schema 2 is not a valid Avro schema: its type is JSON",
          assertThrows(TermflowException.class, () -> registry.getSchema(2)).getMessage());
    } finally {
      server.stop(0);
    }
  }
}
