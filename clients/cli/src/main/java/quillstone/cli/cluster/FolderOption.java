package quillstone.cli.cluster;

import java.nio.file.Path;
import picocli.CommandLine.Option;

/** Names a local cluster. */
final class FolderOption {
  @SuppressWarnings("NullAway.Init") // Set by picocli.
  @Option(names = "--dir", required = true, paramLabel = "D", description = "The cluster's folder.")
  Path path;
}
