package io.termflow.connector.kafka;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.termflow.connector.sink.SinkStoppedException;
import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.dataflow.value.Utf8;
import io.termflow.protocol.model.KafkaSource;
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
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.avro.AvroRuntimeException;
import org.apache.avro.NameValidator;
import org.apache.avro.Schema;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;

/**
 * A registry of Avro and Protobuf schemas with Confluent's REST interface, for one reader or
 * writer.
 */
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
  private final LinkedHashMap<SchemaId, Schema> avroSchemas = new LinkedHashMap<>();
  private final LinkedHashMap<SchemaId, ProtobufSchema> protobufSchemas = new LinkedHashMap<>();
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
    return getCached(id, avroSchemas, this::fetchAvroSchema);
  }

  /** Fails like {@link #getSchema}. */
  ProtobufSchema getProtobufSchema(SchemaId id) {
    return getCached(id, protobufSchemas, this::fetchProtobufSchema);
  }

  private <T> T getCached(SchemaId id, Map<SchemaId, T> schemas, Function<SchemaId, T> fetch) {
    if (failures.get(id) instanceof TermflowException failure) {
      throw failure;
    }
    try {
      return schemas.computeIfAbsent(id, fetch);
    } catch (TermflowException failure) {
      failures.put(id, failure);
      throw failure;
    }
  }

  /** Until the next call, {@link #getSchema} repeats each of its results. */
  void beginPoll() {
    for (LinkedHashMap<SchemaId, ?> schemas : List.of(avroSchemas, protobufSchemas)) {
      while (schemas.size() > MAX_CACHED_COUNT) {
        schemas.pollFirstEntry();
      }
    }
    if (System.nanoTime() - failureNanos > FAILURE_MAX_AGE_NANOS) {
      failures.clear();
      failureNanos = System.nanoTime();
    }
  }

  /**
   * Returns the error if the registry lacks the schema of {@code data}, which it can still receive.
   */
  @Nullable String findMissingSchema(
      @Nullable ByteBuffer data, boolean isKey, KafkaSource.Format format) {
    try {
      if (SchemaId.parsePrefix(data, isKey) instanceof SchemaId id) {
        var _ = format == KafkaSource.Format.PROTOBUF ? getProtobufSchema(id) : getSchema(id);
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

  private Schema fetchAvroSchema(SchemaId id) {
    Schema.Parser parser =
        new Schema.Parser(NameValidator.NO_VALIDATION).setValidateDefaults(false);
    try {
      List<SchemaFile> files = fetchFiles(id, "AVRO");
      files.subList(0, files.size() - 1).forEach(reference -> parser.parse(reference.text()));
      Schema schema = parser.parse(files.getLast().text());
      if (schema.getType() == Schema.Type.RECORD
          && schema.getObjectProp(REGISTRATION_PROPERTY) == null) {
        schema.addProp(REGISTRATION_PROPERTY, files.getLast().registrationMillis());
      }
      return schema;
    } catch (AvroRuntimeException | InvalidSchemaException failure) {
      throw createSchemaError(id, "Avro", failure);
    }
  }

  private ProtobufSchema fetchProtobufSchema(SchemaId id) {
    try {
      return ProtobufSchema.parseFiles(fetchFiles(id, "PROTOBUF"));
    } catch (InvalidSchemaException failure) {
      throw createSchemaError(id, "Protobuf", failure);
    }
  }

  private static TermflowException createSchemaError(
      SchemaId id, String formatName, Exception cause) {
    return new TermflowException(
        SqlState.INVALID_BINARY_REPRESENTATION,
        "schema " + id + " is not a valid " + formatName + " schema: " + cause.getMessage());
  }

  /**
   * Returns the schemas that {@code id} refers to, each after its own references, and then that of
   * {@code id}.
   */
  private List<SchemaFile> fetchFiles(SchemaId id, String type) throws InvalidSchemaException {
    // The subject makes the registry search the contexts, in each of which a number has its own
    // meaning.
    String path =
        id.guid() != null
            ? "/schemas/guids/" + id
            : "/schemas/ids/"
                + id
                + "?subject="
                + encodeName(topic + (id.isKey() ? "-key" : "-value"));
    return fetchFiles(path, "", "", type, new HashSet<>());
  }

  /**
   * {@code context} is the prefix of the subject of the schema at {@code path}, if that is known.
   */
  private List<SchemaFile> fetchFiles(
      String path, String name, String context, String type, Set<String> visitedPaths)
      throws InvalidSchemaException {
    // With this parameter, the registry compiles the text of a .proto file to its descriptor.
    String requestPath =
        type.equals("PROTOBUF")
            ? path + (path.contains("?") ? "&" : "?") + "format=serialized"
            : path;
    JsonNode response =
        Objects.requireNonNullElseGet(
            prefetchedResponses.get(url + requestPath), () -> fetchResponse(requestPath));
    if (prefetchedResponses.size() < MAX_CACHED_COUNT) {
      prefetchedResponses.put(url + requestPath, response);
    }
    if (visitedPaths.size() > MAX_REFERENCE_COUNT) {
      throw new InvalidSchemaException("it has more than " + MAX_REFERENCE_COUNT + " references");
    }
    String actualType = response.path("schemaType").asText("AVRO");
    if (!actualType.equals(type)) {
      throw new InvalidSchemaException("its type is " + actualType);
    }
    Matcher qualifier = CONTEXT_PATTERN.matcher(response.path("subject").asText());
    String ownContext = qualifier.lookingAt() ? qualifier.group() : context;
    List<SchemaFile> files = new ArrayList<>();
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
        files.addAll(
            fetchFiles(
                referencePath, reference.path("name").asText(), ownContext, type, visitedPaths));
      }
    }
    files.add(new SchemaFile(name, response.path("schema").asText(), response.path("ts").asLong()));
    return files;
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
