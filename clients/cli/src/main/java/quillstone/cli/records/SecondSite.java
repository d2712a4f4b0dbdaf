package quillstone.cli.records;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import quillstone.cli.client.Connection;
import quillstone.client.ClientOptions;
import quillstone.http.ApiException;
import quillstone.records.api.StandbyLinkJson;

/** The options that say how a command is let into the cluster of a standby. */
final class SecondSite {
  @Option(
      names = "--standby-ca",
      paramLabel = "FILE",
      description = "The certificate by which to trust the second site, as PEM.")
  @Nullable Path certificate;

  @Option(
      names = "--standby-api-key-file",
      paramLabel = "FILE",
      description = "Holds the API key with which this command calls the second site.")
  @Nullable Path apiKeyFile;

  Connection at(List<URI> urls) {
    try {
      var _ = StandbyLinkJson.requireSafe(urls.stream().map(URI::toString).toList());
    } catch (ApiException e) {
      throw new IllegalArgumentException(e.getMessage(), e);
    }
    return Connection.to(urls, certificate, apiKeyFile);
  }

  /** What the first site's nodes need to call it, but for the index. */
  ObjectNode link(List<URI> urls, @Nullable Path linkKeyFile) throws IOException {
    if (apiKeyFile != null && linkKeyFile == null) {
      throw new IllegalArgumentException(
          "give --link-key-file too: a key of the second site with the scope takedown, which this cluster keeps");
    }
    ObjectNode link = JsonNodeFactory.instance.objectNode();
    urls.stream().map(URI::toString).forEach(link.putArray("urls")::add);
    String key = ClientOptions.of(urls).withCredentials(null, linkKeyFile).apiKey();
    return link.put("api_key", Objects.requireNonNullElse(key, ""))
        .put("ca", certificate == null ? "" : certificatesIn(certificate));
  }

  /** A file that has a private key beside them must not bring that into the cluster's state. */
  private static String certificatesIn(Path file) throws IOException {
    return Pattern.compile("(?s)-----BEGIN CERTIFICATE-----.*?-----END CERTIFICATE-----")
        .matcher(Files.readString(file))
        .results()
        .map(found -> found.group() + "\n")
        .collect(Collectors.joining());
  }
}
