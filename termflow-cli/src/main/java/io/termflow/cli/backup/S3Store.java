package io.termflow.cli.backup;

import io.termflow.cli.command.CommandException;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.core.ResponseInputStream;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.S3Exception;

/**
 * A backup's target under a prefix of an S3 bucket. The endpoint, region and credentials are passed
 * to the SDK explicitly, so it runs none of its provider chains and contacts only that endpoint.
 */
final class S3Store implements BackupStore {
  static final String SCHEME = "s3://";

  private static final String DEFAULT_REGION = "us-east-1";
  private static final int PRECONDITION_FAILED = 412;
  private static final int CONFLICT = 409;
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private final String target;
  private final String bucket;
  private final String prefix;
  private final S3Client client;

  private S3Store(String target, S3Client client) {
    this.target = target;
    this.client = client;
    List<String> parts =
        List.of(target.substring(SCHEME.length()).replaceFirst("/*$", "/").split("/", 2));
    bucket = parts.getFirst();
    prefix = parts.getLast();
  }

  static S3Store open(String target, Map<String, String> environment) {
    CommandException.check(
        target.matches(SCHEME + "[^/]+(/.*)?"), target + " has no bucket; use s3://bucket/prefix");
    String endpoint = getVariable(environment, "AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL");
    CommandException.check(
        endpoint.matches("https?://[^\\s/@]+(/\\S*)?"),
        "AWS_ENDPOINT_URL must be a URL such as https://host:port, without a user");
    String keyId = getVariable(environment, "AWS_ACCESS_KEY_ID");
    String secret = getVariable(environment, "AWS_SECRET_ACCESS_KEY");
    AwsCredentials credentials =
        findVariable(environment, "AWS_SESSION_TOKEN")
            .<AwsCredentials>map(token -> AwsSessionCredentials.create(keyId, secret, token))
            .orElseGet(() -> AwsBasicCredentials.create(keyId, secret));
    return new S3Store(
        target,
        S3Client.builder()
            .endpointOverride(URI.create(endpoint))
            .region(
                Region.of(
                    findVariable(environment, "AWS_REGION", "AWS_DEFAULT_REGION")
                        .orElse(DEFAULT_REGION)))
            .credentialsProvider(StaticCredentialsProvider.create(credentials))
            // The mode "auto" would query the instance metadata service.
            .defaultsMode(DefaultsMode.LEGACY)
            .overrideConfiguration(
                settings -> settings.defaultProfileFile(ProfileFile.aggregator().build()))
            .forcePathStyle(true)
            // The manifest has each object's SHA-256, and some servers refuse trailing checksums.
            .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
            .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
            .httpClientBuilder(
                UrlConnectionHttpClient.builder().connectionTimeout(TIMEOUT).socketTimeout(TIMEOUT))
            .build());
  }

  private static Optional<String> findVariable(Map<String, String> environment, String... names) {
    return Stream.of(names)
        .map(name -> environment.getOrDefault(name, ""))
        .filter(value -> !value.isBlank())
        .findFirst();
  }

  private static String getVariable(Map<String, String> environment, String... names) {
    return findVariable(environment, names)
        .orElseThrow(
            () ->
                new CommandException(
                    "an s3:// target needs the environment variable " + names[names.length - 1]));
  }

  @Override
  public String getName() {
    return target;
  }

  @Override
  public Map<String, Long> listObjects() {
    return call(
        "list",
        "",
        () -> {
          Map<String, Long> sizes = new HashMap<>();
          client
              .listObjectsV2Paginator(request -> request.bucket(bucket).prefix(prefix))
              .contents()
              .stream()
              .filter(object -> !object.key().endsWith("/"))
              .forEach(object -> sizes.put(object.key().substring(prefix.length()), object.size()));
          return sizes;
        });
  }

  @Override
  public InputStream openObject(String name) {
    return call(
        "read", name, () -> client.getObject(request -> request.bucket(bucket).key(prefix + name)));
  }

  @Override
  public void writeObject(String name, byte[] content) {
    call(
        "write",
        name,
        () -> client.putObject(createPut(name).build(), RequestBody.fromBytes(content)));
  }

  @Override
  public void deleteObject(String name) {
    call(
        "delete",
        name,
        () -> client.deleteObject(request -> request.bucket(bucket).key(prefix + name)));
  }

  @Override
  public @Nullable ManifestVersion findManifest() throws IOException {
    try (ResponseInputStream<GetObjectResponse> input =
        client.getObject(request -> request.bucket(bucket).key(prefix + Manifest.NAME))) {
      return new ManifestVersion(input.readAllBytes(), input.response().eTag());
    } catch (NoSuchKeyException _) {
      return null;
    } catch (SdkException failure) {
      throw createError("read", Manifest.NAME, failure);
    }
  }

  @Override
  public boolean replaceManifest(byte[] content, @Nullable ManifestVersion expected)
      throws IOException {
    PutObjectRequest.Builder request = createPut(Manifest.NAME);
    try {
      client.putObject(
          (expected == null ? request.ifNoneMatch("*") : request.ifMatch(expected.tag())).build(),
          RequestBody.fromBytes(content));
      return true;
    } catch (SdkException failure) {
      if (failure instanceof S3Exception refusal
          && (refusal.statusCode() == PRECONDITION_FAILED || refusal.statusCode() == CONFLICT)) {
        // The SDK also retries a request that has succeeded without a response.
        return findManifest() instanceof ManifestVersion current
            && Arrays.equals(current.content(), content);
      }
      throw createError("write", Manifest.NAME, failure);
    }
  }

  @Override
  public void close() {
    client.close();
  }

  private PutObjectRequest.Builder createPut(String name) {
    return PutObjectRequest.builder().bucket(bucket).key(prefix + name);
  }

  private <T> T call(String action, String name, Supplier<T> request) {
    try {
      return request.get();
    } catch (SdkException failure) {
      throw createError(action, name, failure);
    }
  }

  private CommandException createError(String action, String name, SdkException failure) {
    return new CommandException(
        "cannot "
            + action
            + " "
            + SCHEME
            + bucket
            + "/"
            + prefix
            + name
            + ": "
            + failure.getMessage(),
        failure);
  }
}
