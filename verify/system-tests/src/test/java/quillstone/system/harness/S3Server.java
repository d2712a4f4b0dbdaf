package quillstone.system.harness;

import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.S3Object;

/**
 * SeaweedFS on loopback, with one bucket. Every client is given its endpoint, region and
 * credentials, so none looks for them elsewhere.
 */
public final class S3Server implements AutoCloseable {
  public static final String BUCKET = "offsite";
  public static final String SECRET = "a-secret-of-the-tests";

  private static final String KEY_ID = "clerk";
  private static final String PROGRAM =
      Objects.toString(System.getenv("QUILLSTONE_TEST_WEED"), "weed");

  private final Process process;
  private final int port = FreePorts.block();
  private final S3Client client;

  /** It skips the test unless the program is installed. */
  public S3Server(Path folder) throws IOException {
    assumeTrue(
        Program.run("bash", "-c", "command -v \"$0\"", PROGRAM).exitCode() == 0, "needs SeaweedFS");
    System.setProperty("aws.disableEc2Metadata", "true");
    Files.writeString(
        Files.createDirectories(folder).resolve("users.json"),
        JsonCalls.json(
            "{'identities':[{'name':'clerk','actions':['Admin','Read','Write','List'],'credentials':[{'accessKey':'%s','secretKey':'%s'}]}]}"
                .formatted(KEY_ID, SECRET)));
    String options =
        """
        server -dir=. -ip=127.0.0.1 -ip.bind=127.0.0.1 -master.telemetry=false -master.peers=none
        -s3 -s3.config=users.json -s3.port=%d -s3.port.grpc=%d -s3.port.iceberg=0
        -master.port=%d -master.port.grpc=%d -volume.port=%d -volume.port.grpc=%d
        -filer.port=%d -filer.port.grpc=%d -filer.localSocket=filer.sock -s3.localSocket=s3.sock
        -volume.max=32 -master.volumeSizeLimitMB=256 -volume.minFreeSpace=1MiB"""
            .formatted(Stream.iterate(port, each -> each + 1).limit(8).toArray());
    process =
        new ProcessBuilder(
                Stream.concat(Stream.of(PROGRAM), Stream.of(options.split("\\s+"))).toList())
            .directory(folder.toFile())
            .redirectErrorStream(true)
            .redirectOutput(folder.resolve("log").toFile())
            .start();
    Runtime.getRuntime().addShutdownHook(new Thread(process::destroyForcibly));
    client =
        S3Client.builder()
            .endpointOverride(URI.create(url()))
            .region(Region.US_EAST_1)
            .credentialsProvider(
                StaticCredentialsProvider.create(AwsBasicCredentials.create(KEY_ID, SECRET)))
            .defaultsMode(DefaultsMode.STANDARD)
            .forcePathStyle(true)
            .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
            .build();
    await().ignoreExceptions().until(() -> client.createBucket(it -> it.bucket(BUCKET)) != null);
  }

  public String url() {
    return "http://127.0.0.1:" + port;
  }

  /** The start of a command line whose program has this secret, and can find no other. */
  public static List<Object> environment(String secret) {
    return List.of(
        "env",
        "--unset=AWS_SESSION_TOKEN",
        "--unset=AWS_PROFILE",
        "--unset=AWS_ENDPOINT_URL",
        "--unset=AWS_ENDPOINT_URL_S3",
        "AWS_EC2_METADATA_DISABLED=true",
        "AWS_CONFIG_FILE=/dev/null",
        "AWS_SHARED_CREDENTIALS_FILE=/dev/null",
        "AWS_REGION=us-east-1",
        "AWS_ACCESS_KEY_ID=" + KEY_ID,
        "AWS_SECRET_ACCESS_KEY=" + secret);
  }

  public List<String> keysBelow(String prefix) {
    return client.listObjectsV2Paginator(it -> it.bucket(BUCKET).prefix(prefix)).contents().stream()
        .map(S3Object::key)
        .toList();
  }

  public int openUploadsBelow(String prefix) {
    return client.listMultipartUploads(it -> it.bucket(BUCKET).prefix(prefix)).uploads().size();
  }

  public byte[] get(String key) {
    return client.getObjectAsBytes(it -> it.bucket(BUCKET).key(key)).asByteArray();
  }

  public void put(String key, byte[] content) {
    client.putObject(it -> it.bucket(BUCKET).key(key), RequestBody.fromBytes(content));
  }

  public void delete(String key) {
    client.deleteObject(it -> it.bucket(BUCKET).key(key));
  }

  @Override
  public void close() {
    client.close();
    var _ = process.destroyForcibly().onExit().join();
  }
}
