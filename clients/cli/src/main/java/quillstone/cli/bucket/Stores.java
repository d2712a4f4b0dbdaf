package quillstone.cli.bucket;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import quillstone.cli.text.InputFile;
import quillstone.cli.text.TextLines;
import quillstone.records.backup.BackupStore;
import quillstone.records.backup.FolderStore;

/** The options that say which object store is meant, and the way to each {@link Location}. */
public final class Stores {
  @Option(
      names = "--endpoint",
      paramLabel = "URL",
      description = "The object store of an s3:// path. Without it: $AWS_ENDPOINT_URL.")
  @Nullable String endpoint;

  @Option(
      names = "--region",
      paramLabel = "NAME",
      description = "Its region. Without it: $AWS_REGION, the profile's, or us-east-1.")
  @Nullable String region;

  private @Nullable ObjectStore opened;

  public BackupStore backupAt(Location location) throws IOException {
    return switch (location) {
      case Location.Local local -> new FolderStore(local.path());
      case Location.InBucket prefix -> new BucketStore(storeOf(prefix), prefix);
    };
  }

  public TextLines linesAt(Location location) throws IOException {
    return new TextLines(location.toString(), open(location));
  }

  public BufferedInputStream open(Location location) throws IOException {
    return switch (location) {
      case Location.Local local -> InputFile.open(local.path());
      case Location.InBucket object ->
          new BufferedInputStream(new ObjectReader(storeOf(object), requireKey(object)));
    };
  }

  public ReplacedObject replace(Location.InBucket object) throws IOException {
    return new ReplacedObject(storeOf(object), requireKey(object));
  }

  private static Location.InBucket requireKey(Location.InBucket object) throws IOException {
    if (object.key().isEmpty()) {
      throw new IOException(object + " is a whole bucket: name an object in it");
    }
    return object;
  }

  /** There is no default, so that an archive is never sent to a service that nobody has named. */
  private ObjectStore storeOf(Location.InBucket place) throws IOException {
    if (opened == null) {
      String url =
          Stream.of(
                  endpoint, System.getenv("AWS_ENDPOINT_URL_S3"), System.getenv("AWS_ENDPOINT_URL"))
              .filter(Objects::nonNull)
              .findFirst()
              .orElseThrow(
                  () ->
                      new IOException(
                          place + " is a URL of an object store: name that with --endpoint"));
      opened = ObjectStore.open(parse(url), region, ObjectStore.usualCredentials(), place);
    }
    return opened;
  }

  private static URI parse(String url) throws IOException {
    try {
      var uri = new URI(url);
      if (url.matches("https?://.*") && uri.getHost() != null && uri.getUserInfo() == null) {
        return uri;
      }
    } catch (URISyntaxException _) {
      // Its message would repeat any secret in the URL.
    }
    throw new IOException("an endpoint is like https://host:port, with no credentials in it");
  }
}
