package quillstone.cli.bucket;

import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.UnknownHostException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import javax.net.ssl.SSLHandshakeException;
import org.jspecify.annotations.Nullable;
import quillstone.cli.text.Terminal;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProviderChain;
import software.amazon.awssdk.auth.credentials.EnvironmentVariableCredentialsProvider;
import software.amazon.awssdk.auth.credentials.ProfileCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.regions.providers.AwsProfileRegionProvider;
import software.amazon.awssdk.regions.providers.AwsRegionProviderChain;
import software.amazon.awssdk.regions.providers.SystemSettingsRegionProvider;
import software.amazon.awssdk.retries.api.BackoffStrategy;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;

/** One endpoint's client, which outlasts about a minute of failures. Thread-safe. */
final class ObjectStore {
  /** The library's 3 would give up within a second. These pauses add up to 28 to 56 s. */
  static final int ATTEMPTS = 12;

  static final BackoffStrategy PAUSES =
      BackoffStrategy.exponentialDelayHalfJitter(Duration.ofMillis(100), Duration.ofSeconds(10));

  /** A restore reads up to 128 shards at once, each in 32 layers and a list of ids. */
  private static final int MAX_CONNECTIONS = 128 * 33 + 64;

  /** A socket's own timeout covers only reads. In this time 8 MB go at 70 KB a second. */
  private static final Duration LONGEST_ATTEMPT = Duration.ofMinutes(2);

  /** The store has found that an upload was damaged on its way, or overlapped another. */
  private static final Set<String> PASSING =
      Set.of("BadDigest", "XAmzContentSHA256Mismatch", "ConditionalRequestConflict");

  private static final Set<String> EXPIRED = Set.of("ExpiredToken", "TokenRefreshRequired");

  private final S3Client client;
  private final Map<Location.InBucket, int[]> blockSums = new ConcurrentHashMap<>();

  private ObjectStore(S3Client client) {
    this.client = client;
  }

  /**
   * The environment, and then the profile, whose {@code credential_process} can supply any others.
   * The library's own chain would go on to ask a metadata address.
   */
  static AwsCredentialsProvider usualCredentials() {
    return AwsCredentialsProviderChain.of(
        EnvironmentVariableCredentialsProvider.create(), ProfileCredentialsProvider.create());
  }

  /** Fails at once without credentials, or if nothing listens there. */
  static ObjectStore open(
      URI endpoint,
      @Nullable String region,
      AwsCredentialsProvider credentials,
      Location.InBucket first)
      throws IOException {
    System.setProperty("aws.disableEc2Metadata", "true");
    try {
      var _ = credentials.resolveCredentials();
    } catch (SdkException _) {
      // Its message may quote a line of the credentials file.
      throw new IOException(
          "found no credentials for the object store: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or give them in a profile of ~/.aws/credentials");
    }
    Region where =
        region != null
            ? Region.of(region)
            : new AwsRegionProviderChain(
                    new SystemSettingsRegionProvider(),
                    new AwsProfileRegionProvider(),
                    () -> Region.US_EAST_1)
                .getRegion();
    SdkHttpClient http =
        Apache5HttpClient.builder()
            .maxConnections(MAX_CONNECTIONS)
            .expectContinueEnabled(false)
            .proxyConfiguration(ProxySetting.of(endpoint, System.getenv()))
            .build();
    Function<Integer, S3Client> clients =
        attempts -> client(endpoint, where, credentials, http, attempts);
    try (S3Client impatient = clients.apply(3)) {
      impatient.headBucket(request -> request.bucket(first.bucket()));
    } catch (SdkException e) {
      if (rootOf(e) instanceof IOException wrong && isOfWrongAddress(wrong)) {
        throw new IOException("cannot reach %s: %s".formatted(endpoint, wrong.getMessage()), e);
      }
    }
    return new ObjectStore(clients.apply(ATTEMPTS));
  }

  private static S3Client client(
      URI endpoint,
      Region region,
      AwsCredentialsProvider credentials,
      SdkHttpClient http,
      int attempts) {
    var retries =
        AwsRetryStrategy.standardRetryStrategy().toBuilder()
            .maxAttempts(attempts)
            .backoffStrategy(PAUSES)
            .throttlingBackoffStrategy(PAUSES)
            .retryOnException(failure -> PASSING.contains(codeOf(failure)))
            // The library takes a listing that is cut short for one that cannot be parsed.
            .retryOnException(
                failure ->
                    failure instanceof SdkException own && rootOf(own) instanceof IOException)
            // It would end all retries after some 100, which a brief outage of 32 readers uses up.
            .circuitBreakerEnabled(false)
            .build();
    return S3Client.builder()
        .endpointOverride(endpoint)
        .region(region)
        .credentialsProvider(credentials)
        .defaultsMode(DefaultsMode.STANDARD)
        .httpClient(http)
        // Not every store has a name for each bucket, or knows of checksums in trailers.
        .forcePathStyle(true)
        .serviceConfiguration(s3 -> s3.chunkedEncodingEnabled(false))
        .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
        .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
        .overrideConfiguration(
            all -> all.retryStrategy(retries).apiCallAttemptTimeout(LONGEST_ATTEMPT))
        .build();
  }

  /** Makes a request about this place, and puts its failure in the terms of files. */
  <T> T call(Location.InBucket place, Function<S3Client, T> request) throws IOException {
    try {
      return renewingCredentials(request);
    } catch (S3Exception e) {
      String code = codeOf(e);
      if (e.statusCode() == 404 && !Set.of("NoSuchBucket", "NoSuchUpload").contains(code)) {
        throw new NoSuchFileException(place.toString());
      }
      String why = e.awsErrorDetails() == null ? null : e.awsErrorDetails().errorMessage();
      throw new IOException(
          Terminal.safe(
              "%s: the store answered %d %s: %s"
                  .formatted(place, e.statusCode(), code, Objects.toString(why, "no reason"))),
          e);
    } catch (SdkException e) {
      throw new IOException("%s: %s".formatted(place, rootOf(e).getMessage()), e);
    }
  }

  /** The status with which the store made a {@link #call} fail, or 0. */
  static int statusOf(IOException failure) {
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof S3Exception refusal) {
        return refusal.statusCode();
      }
    }
    return failure instanceof NoSuchFileException ? 404 : 0;
  }

  /** The objects in the place's bucket whose keys begin so. */
  List<S3Object> list(Location.InBucket place, String prefix) throws IOException {
    return call(
        place,
        s3 ->
            s3
                .listObjectsV2Paginator(it -> it.bucket(place.bucket()).prefix(prefix))
                .contents()
                .stream()
                .filter(each -> each.key().startsWith(prefix))
                .toList());
  }

  void delete(Location.InBucket object) throws IOException {
    call(object, s3 -> s3.deleteObject(it -> it.bucket(object.bucket()).key(object.key())));
  }

  /** The library signs all attempts of a call with the credentials that it began with. */
  private <T> T renewingCredentials(Function<S3Client, T> request) {
    try {
      return request.apply(client);
    } catch (S3Exception e) {
      // The answer to a HEAD has no body, and so no code.
      if (EXPIRED.contains(codeOf(e)) || (e.statusCode() == 400 && codeOf(e).isEmpty())) {
        return request.apply(client);
      }
      throw e;
    }
  }

  /** The checksums of an object's blocks as this command first read them, or null. */
  int @Nullable [] blockSumsOf(Location.InBucket object) {
    return blockSums.get(object);
  }

  void keepBlockSums(Location.InBucket object, int[] sums) {
    blockSums.putIfAbsent(object, sums);
  }

  private static String codeOf(Throwable failure) {
    return failure instanceof S3Exception refusal && refusal.awsErrorDetails() != null
        ? Objects.toString(refusal.awsErrorDetails().errorCode(), "")
        : "";
  }

  private static boolean isOfWrongAddress(IOException failure) {
    return failure instanceof ConnectException
        || failure instanceof UnknownHostException
        || failure instanceof SSLHandshakeException;
  }

  /** The first failure of the network in its chain, or else itself. */
  private static Throwable rootOf(SdkException failure) {
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof IOException) {
        return cause;
      }
    }
    return failure;
  }
}
