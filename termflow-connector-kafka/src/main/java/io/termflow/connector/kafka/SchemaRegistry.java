package io.termflow.connector.kafka;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.termflow.connector.sink.SinkStoppedException;
import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.dataflow.value.Utf8;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.MalformedURLException;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.URLEncoder;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.avro.AvroRuntimeException;
import org.apache.avro.NameValidator;
import org.apache.avro.Schema;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;

/** A registry of Avro schemas with Confluent's REST interface, for one reader or writer. */
final class SchemaRegistry {
  private static final int TIMEOUT_MILLIS = 10_000;
  private static final int MAX_RESPONSE_BYTES = 1 << 20;
  private static final int MAX_CACHED_COUNT = 64;
  private static final int MAX_REFERENCE_COUNT = 256;
  private static final long FAILURE_MAX_AGE_NANOS = 250_000_000;

  /** The registry lacks the subject, the version or the schema. */
  private static final Set<Integer> NOT_FOUND_CODES = Set.of(40401, 40402, 40403);

  private static final String REGISTRATION_PROPERTY = "termflow.registration.millis";
  private static final ObjectMapper JSON = new ObjectMapper();

  /** The prefix of a subject that is not in the default context. */
  private static final Pattern CONTEXT_PATTERN = Pattern.compile(":\\.[^:]*:");

  /** With an "@" after the authority, a part of a password would be parsed as the host or port. */
  private static final Pattern URL_PATTERN = Pattern.compile("(?i)https?://([^/?#@]*@)?[^@]*");

  /** The registry did not respond to the request of {@code path} in time. */
  static final class RequestTimeoutException extends KafkaException {
    private static final long serialVersionUID = 1;

    final String path;

    RequestTimeoutException(String path, SocketTimeoutException cause) {
      super(formatFailure(path), cause);
      this.path = path;
    }
  }

  private final String url;
  private final @Nullable String userInfo;
  private final String topic;
  private final LinkedHashMap<SchemaId, Schema> schemas = new LinkedHashMap<>();
  private final Map<SchemaId, TermflowException> failures = new HashMap<>();
  private long failureNanos = System.nanoTime();
  private Map<String, JsonNode> prefetchedResponses = new HashMap<>();

  SchemaRegistry(String url, @Nullable String userInfo, String topic) {
    checkUrl(url);
    this.topic = topic;
    this.url = url.replaceFirst("/$", "");
    this.userInfo = userInfo;
  }

  /** The error omits {@code url} and the parser's message, because they can contain a password. */
  private static void checkUrl(String url) {
    try {
      var _ = new URI(url).toURL();
      if (URL_PATTERN.matcher(url).matches()) {
        return;
      }
    } catch (URISyntaxException | MalformedURLException | IllegalArgumentException _) {
      // Reported below.
    }
    throw new TermflowException(
        SqlState.CONFIG_FILE_ERROR,
        "the schema registry's URL is not a valid HTTP URL; credentials belong in basic.auth.user.info");
  }

  /**
   * Only an unknown id or an invalid schema is a {@link TermflowException}; an outage must not skip
   * the record.
   */
  Schema getSchema(SchemaId id) {
    if (failures.get(id) instanceof TermflowException failure) {
      throw failure;
    }
    try {
      return schemas.computeIfAbsent(id, this::fetchSchema);
    } catch (TermflowException failure) {
      failures.put(id, failure);
      throw failure;
    }
  }

  /** Until the next call, {@link #getSchema} repeats each of its results. */
  void beginPoll() {
    while (schemas.size() > MAX_CACHED_COUNT) {
      schemas.pollFirstEntry();
    }
    if (System.nanoTime() - failureNanos > FAILURE_MAX_AGE_NANOS) {
      failures.clear();
      failureNanos = System.nanoTime();
    }
  }

  /**
   * Returns the error if the registry lacks the schema of {@code data}, which it can still receive.
   */
  @Nullable String findMissingSchema(@Nullable ByteBuffer data, boolean isKey) {
    try {
      if (SchemaId.parsePrefix(data, isKey) instanceof SchemaId id) {
        getSchema(id);
      }
      return null;
    } catch (TermflowException failure) {
      return failure.getSqlState() == SqlState.UNDEFINED_OBJECT ? failure.getMessage() : null;
    }
  }

  /** Adds the response of {@code path} to the prefetched ones. Throws only on a timeout. */
  void prefetchResponse(String path) {
    try {
      prefetchedResponses.put(url + path, fetchResponse(path));
    } catch (RequestTimeoutException failure) {
      throw failure;
    } catch (KafkaException | TermflowException _) {
      // getSchema reports this failure, if a record still needs the schema.
    }
  }

  /** Uses and extends {@code responses}, by URL, which later sessions of the reader share. */
  void setPrefetchedResponses(Map<String, JsonNode> responses) {
    prefetchedResponses = responses;
  }

  private Schema fetchSchema(SchemaId schemaId) {
    // The subject makes the registry search the contexts, in each of which a number has its own
    // meaning.
    String path =
        schemaId.guid() != null
            ? "/schemas/guids/" + schemaId
            : "/schemas/ids/"
                + schemaId
                + "?subject="
                + encodeName(topic + (schemaId.isKey() ? "-key" : "-value"));
    try {
      Schema.Parser parser =
          new Schema.Parser(NameValidator.NO_VALIDATION).setValidateDefaults(false);
      return parseSchema(path, "", parser, new HashSet<>());
    } catch (AvroRuntimeException failure) {
      throw new TermflowException(
          SqlState.INVALID_BINARY_REPRESENTATION,
          "schema " + schemaId + " is not a valid Avro schema: " + failure.getMessage());
    }
  }

  /**
   * Parses the schemas that the one at {@code path} refers to, and then that one. {@code context}
   * is the prefix of its subject, if that is known.
   */
  private Schema parseSchema(
      String path, String context, Schema.Parser parser, Set<String> visitedPaths) {
    JsonNode response =
        Objects.requireNonNullElseGet(
            prefetchedResponses.get(url + path), () -> fetchResponse(path));
    if (prefetchedResponses.size() < MAX_CACHED_COUNT) {
      prefetchedResponses.put(url + path, response);
    }
    if (visitedPaths.size() > MAX_REFERENCE_COUNT) {
      throw new AvroRuntimeException("it has more than " + MAX_REFERENCE_COUNT + " references");
    }
    String type = response.path("schemaType").asText("AVRO");
    if (!type.equals("AVRO")) {
      throw new AvroRuntimeException("its type is " + type);
    }
    Matcher qualifier = CONTEXT_PATTERN.matcher(response.path("subject").asText());
    String ownContext = qualifier.lookingAt() ? qualifier.group() : context;
    for (JsonNode reference : response.path("references")) {
      String subject = reference.path("subject").asText();
      // A deleted subject still defines the types of the records that are in the topic.
      String referencePath =
          "/subjects/"
              + encodeName(
                  CONTEXT_PATTERN.matcher(subject).lookingAt() ? subject : ownContext + subject)
              + "/versions/"
              + reference.path("version").asInt()
              + "?deleted=true";
      if (visitedPaths.add(referencePath)) {
        parseSchema(referencePath, ownContext, parser, visitedPaths);
      }
    }
    Schema schema = parser.parse(response.path("schema").asText());
    if (response.has("ts")
        && schema.getType() == Schema.Type.RECORD
        && schema.getObjectProp(REGISTRATION_PROPERTY) == null) {
      schema.addProp(REGISTRATION_PROPERTY, response.path("ts").asLong());
    }
    return schema;
  }

  /** Returns when the registry received {@code schema}, or 0 if it does not say. */
  static long getRegistrationMillis(Schema schema) {
    return schema.getObjectProp(REGISTRATION_PROPERTY) instanceof Number millis
        ? millis.longValue()
        : 0;
  }

  private JsonNode fetchResponse(String path) {
    try {
      HttpURLConnection request = createRequest(path);
      int status = request.getResponseCode();
      try (InputStream body =
          status == HttpURLConnection.HTTP_OK
              ? request.getInputStream()
              : request.getErrorStream()) {
        if (body != null
            && (status == HttpURLConnection.HTTP_OK
                || status == HttpURLConnection.HTTP_NOT_FOUND)) {
          JsonNode response = JSON.readTree(body.readNBytes(MAX_RESPONSE_BYTES));
          if (NOT_FOUND_CODES.contains(response.path("error_code").asInt())) {
            throw new TermflowException(
                SqlState.UNDEFINED_OBJECT, "the schema registry has no schema " + path);
          } else if (response.has("schema")) {
            return response;
          }
        }
        throw new IOException("HTTP status " + status);
      }
    } catch (SocketTimeoutException failure) {
      throw new RequestTimeoutException(path, failure);
    } catch (IOException failure) {
      throw new KafkaException(formatFailure(path), failure);
    }
  }

  /** Returns the id of {@code schema} in the subject of the topic's keys or values. */
  int registerSchema(Schema schema, boolean isKey) {
    String subject = topic + (isKey ? "-key" : "-value");
    try {
      HttpURLConnection request = createRequest("/subjects/" + encodeName(subject) + "/versions");
      request.setDoOutput(true);
      request.setRequestProperty("Content-Type", "application/vnd.schemaregistry.v1+json");
      try (OutputStream body = request.getOutputStream()) {
        body.write(JSON.writeValueAsBytes(Map.of("schema", schema.toString())));
      }
      int status = request.getResponseCode();
      if (status == HttpURLConnection.HTTP_CONFLICT) {
        throw new SinkStoppedException(
            "the sink's schema is incompatible with subject \""
                + subject
                + "\" of the schema registry; change the subject's compatibility, and run ALTER SINK ... RESUME");
      } else if (status != HttpURLConnection.HTTP_OK) {
        throw new IOException("HTTP status " + status);
      }
      try (InputStream body = request.getInputStream()) {
        JsonNode id = JSON.readTree(body.readNBytes(MAX_RESPONSE_BYTES)).path("id");
        if (!id.isInt()) {
          throw new IOException("the response has no id");
        }
        return id.intValue();
      }
    } catch (IOException failure) {
      throw new KafkaException(
          "cannot register subject \"" + subject + "\" in the schema registry", failure);
    }
  }

  private HttpURLConnection createRequest(String path) throws IOException {
    var request = (HttpURLConnection) URI.create(url + path).toURL().openConnection();
    request.setConnectTimeout(TIMEOUT_MILLIS);
    request.setReadTimeout(TIMEOUT_MILLIS);
    request.setInstanceFollowRedirects(false);
    request.setRequestProperty("Accept", "application/json");
    if (userInfo != null) {
      request.setRequestProperty(
          "Authorization", "Basic " + Base64.getEncoder().encodeToString(Utf8.encode(userInfo)));
    }
    return request;
  }

  private static String encodeName(String name) {
    return URLEncoder.encode(name, StandardCharsets.UTF_8).replace("+", "%20");
  }

  private static String formatFailure(String path) {
    return "cannot read " + path + " from the schema registry";
  }
}
