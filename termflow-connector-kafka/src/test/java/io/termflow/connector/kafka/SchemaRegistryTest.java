package io.termflow.connector.kafka;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.sun.net.httpserver.HttpServer;
import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.dataflow.value.Utf8;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

  @ParameterizedTest
  @ValueSource(
      strings = {
        "http://user:s3cret/a+b@127.0.0.1:1",
        "http://user:s3cret%zz@127.0.0.1:1",
        "http://user:s3cret^@127.0.0.1:1",
        "http://user:s3cret#@127.0.0.1:1",
        "http://user:a@s3cret/b@127.0.0.1:1",
        "http://user:s3cret@127.0.0.1:1/a b",
        "user:s3cret@127.0.0.1:1"
      })
  void invalidUrlIsRefusedWithoutItsText(String url) {
    TermflowException failure =
        assertThrows(TermflowException.class, () -> new SchemaRegistry(url, null, "topic"));
    assertEquals(SqlState.CONFIG_FILE_ERROR, failure.getSqlState());
    assertFalse(String.valueOf(failure.getMessage()).contains("s3cret"));
    assertNull(failure.getCause());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "http://schema_registry:8081/",
        "HTTPS://[::1]/contexts/.a",
        "http://user:a%2Fb@127.0.0.1"
      })
  void validUrlIsAccepted(String url) {
    assertDoesNotThrow(() -> new SchemaRegistry(url, null, "topic"));
  }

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
          new SchemaRegistry("http://127.0.0.1:" + server.getAddress().getPort(), null, "topic");
      assertEquals(
          List.of("RED"),
          registry.getSchema(new SchemaId(1, null, false)).getTypes().getLast().getEnumSymbols());
      assertEquals(
          "schema 2 is not a valid Avro schema: its type is JSON",
          assertThrows(
                  TermflowException.class, () -> registry.getSchema(new SchemaId(2, null, false)))
              .getMessage());
    } finally {
      server.stop(0);
    }
  }
}
