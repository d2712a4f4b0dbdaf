package quillstone.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import quillstone.cli.cluster.ClusterFile;
import quillstone.cli.text.Terminal;
import quillstone.client.Client;
import quillstone.client.ClientOptions;
import quillstone.client.Response;

/** The options that say which cluster a command talks to. */
public final class Connection {
  private static final List<URI> DEFAULT_URLS = List.of(URI.create("http://127.0.0.1:9400"));

  @Option(
      names = "--url",
      split = ",",
      paramLabel = "URL",
      description = "Coordinators. Without this or --dir: http://127.0.0.1:9400.")
  @Nullable List<URI> urls;

  @Option(
      names = "--dir",
      paramLabel = "D",
      description = "The folder of a cluster on this machine.")
  @Nullable Path dir;

  @Option(
      names = "--collection",
      paramLabel = "NAME",
      description =
          "An index or an alias. Without it: the one that the cluster in --dir was created with, or archive.")
  @Nullable String collection;

  @Option(names = "--ca", paramLabel = "FILE", description = "The certificate to trust, as PEM.")
  @Nullable Path certificate;

  @Option(names = "--api-key-file", paramLabel = "FILE", description = "Holds the API key.")
  @Nullable Path apiKeyFile;

  /** To a cluster that other options have named. */
  public static Connection to(List<URI> urls, @Nullable Path certificate, @Nullable Path keyFile) {
    var connection = new Connection();
    connection.urls = urls;
    connection.certificate = certificate;
    connection.apiKeyFile = keyFile;
    return connection;
  }

  /** To another index of the same cluster. */
  public Connection about(String index) {
    var other = new Connection();
    other.urls = urls;
    other.dir = dir;
    other.certificate = certificate;
    other.apiKeyFile = apiKeyFile;
    other.collection = index;
    return other;
  }

  public Client open() throws IOException {
    if (dir != null && urls != null) {
      throw new IllegalArgumentException("give --url or --dir, not both");
    }
    if (dir != null) {
      ClusterFile.requireRunning(dir);
    }
    ClientOptions options =
        dir != null
            ? ClusterFile.clientOptions(dir, apiKeyFile)
            : ClientOptions.of(urls == null ? DEFAULT_URLS : urls);
    return new Client(
        (collection == null ? options : options.withCollection(collection))
            .withCredentials(certificate, apiKeyFile));
  }

  /** Whether the user chose the collection. */
  public boolean namesCollection() {
    return collection != null;
  }

  /** The body of a good response. Any other becomes a failure with the server's reason. */
  public static JsonNode expectOk(Response response) throws IOException {
    if (!response.ok()) {
      throw new IOException(reason(response));
    }
    return response.json();
  }

  /** Whether a search's answer lacks only what a restore has yet to write. */
  public static boolean everyShardAnswered(JsonNode answer) {
    JsonNode coverage = answer.path("coverage");
    return coverage.has("missing")
        && coverage.path("missing").asText().equals(coverage.path("restoring").asText());
  }

  /** Explains a response that failed, which may be a proxy's page. */
  public static String reason(Response response) {
    try {
      return reason(response.status(), response.json());
    } catch (UncheckedIOException notJson) {
      return String.valueOf(notJson.getMessage());
    }
  }

  /** Explains a response, or an item of a bulk, that failed. */
  public static String reason(int status, JsonNode body) {
    return Terminal.safe(body.path("error").path("reason").asText(body.toString()))
        + " (status "
        + status
        + ")";
  }
}
