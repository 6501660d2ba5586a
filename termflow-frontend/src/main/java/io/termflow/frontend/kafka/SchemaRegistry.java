package io.termflow.frontend.kafka;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.dataflow.value.Utf8;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.URI;
import java.util.Base64;
import java.util.LinkedHashMap;
import org.apache.avro.Schema;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;

/** Fetches Avro schemas from a registry with Confluent's REST interface, for one reader. */
final class SchemaRegistry {
  private static final int TIMEOUT_MILLIS = 10_000;
  private static final int MAX_RESPONSE_BYTES = 1 << 20;
  private static final int MAX_CACHED_COUNT = 64;
  private static final int SCHEMA_NOT_FOUND = 40403;
  private static final ObjectMapper JSON = new ObjectMapper();

  private final String url;
  private final @Nullable String userInfo;
  private final LinkedHashMap<Integer, Schema> schemas = new LinkedHashMap<>();

  SchemaRegistry(String url, @Nullable String userInfo) {
    this.url = url.replaceFirst("/$", "");
    this.userInfo = userInfo;
  }

  /** Only an unknown id is a {@link TermflowException}; an outage must not skip the record. */
  Schema getSchema(int schemaId) {
    if (schemas.size() > MAX_CACHED_COUNT) {
      schemas.pollFirstEntry();
    }
    return schemas.computeIfAbsent(schemaId, this::fetchSchema);
  }

  private Schema fetchSchema(int schemaId) {
    try {
      var request =
          (HttpURLConnection) URI.create(url + "/schemas/ids/" + schemaId).toURL().openConnection();
      request.setConnectTimeout(TIMEOUT_MILLIS);
      request.setReadTimeout(TIMEOUT_MILLIS);
      request.setInstanceFollowRedirects(false);
      request.setRequestProperty("Accept", "application/json");
      if (userInfo != null) {
        request.setRequestProperty(
            "Authorization", "Basic " + Base64.getEncoder().encodeToString(Utf8.encode(userInfo)));
      }
      int status = request.getResponseCode();
      try (InputStream body =
          status == HttpURLConnection.HTTP_OK
              ? request.getInputStream()
              : request.getErrorStream()) {
        if (body != null
            && (status == HttpURLConnection.HTTP_OK
                || status == HttpURLConnection.HTTP_NOT_FOUND)) {
          JsonNode response = JSON.readTree(body.readNBytes(MAX_RESPONSE_BYTES));
          if (response.path("error_code").asInt() == SCHEMA_NOT_FOUND) {
            throw new TermflowException(
                SqlState.UNDEFINED_OBJECT, "the schema registry has no schema with id " + schemaId);
          } else if (response.has("schema")) {
            return new Schema.Parser()
                .setValidateDefaults(false)
                .parse(response.get("schema").asText());
          }
        }
        throw new IOException("HTTP status " + status);
      }
    } catch (IOException failure) {
      throw new KafkaException(
          "cannot read schema " + schemaId + " from the schema registry", failure);
    }
  }
}
