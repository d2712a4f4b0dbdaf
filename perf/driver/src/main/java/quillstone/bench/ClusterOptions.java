package quillstone.bench;

import static quillstone.bench.BenchSubcommand.require;

import com.sun.management.UnixOperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import quillstone.bench.check.LedgerFile;
import quillstone.bench.cluster.Fault;
import quillstone.bench.cluster.LocalNodes;
import quillstone.bench.cluster.Target;
import quillstone.bench.report.Setting;
import quillstone.bench.workload.Share;
import quillstone.client.Client;
import quillstone.client.ClientOptions;
import quillstone.client.Request;
import quillstone.client.Response;
import quillstone.model.schema.Mapping;

/** Which cluster to drive, and how to reach it. */
final class ClusterOptions {
  /** For 50,000 queries a second and their writes, if each takes the whole 250 ms. */
  private static final int ENOUGH_CONNECTIONS = 16_384;

  @Option(
      names = "--dir",
      paramLabel = "D",
      description = "The folder of a local cluster, which holds its cluster.json.")
  private @Nullable Path directory;

  @Option(
      names = "--url",
      split = ",",
      paramLabel = "URL",
      description = "The coordinators of any cluster, instead of --dir.")
  private @Nullable List<URI> urls;

  @Option(names = "--collection", paramLabel = "NAME", description = "The collection.")
  private String collection = "archive";

  @Option(names = "--ca", paramLabel = "FILE", description = "The certificate to trust, as PEM.")
  private @Nullable Path certificate;

  @Option(names = "--api-key-file", paramLabel = "FILE", description = "Holds the API key.")
  private @Nullable Path apiKeyFile;

  @Option(
      names = "--server-cores",
      paramLabel = "N",
      description = "For the report. With --dir, this machine's cores if not given.")
  private @Nullable Integer serverCores;

  @Option(
      names = "--threads",
      paramLabel = "N",
      description = "Client threads: one for every four cores, and at least 4.")
  private int threads = Math.max(4, Runtime.getRuntime().availableProcessors() / 4);

  @Option(
      names = "--connections",
      paramLabel = "N",
      description = "The most connections to all coordinators. Further requests wait for one.")
  private int connections = (int) Math.min(ENOUGH_CONNECTIONS, mostOpenFiles() / 4 * 3);

  @Option(names = "--no-hedging", description = "Never send a query to a second coordinator.")
  private boolean noHedging;

  @Option(names = "--no-throttling", description = "Send every request, however many get 429.")
  private boolean noThrottling;

  private static long mostOpenFiles() {
    return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
        ? unix.getMaxFileDescriptorCount()
        : Long.MAX_VALUE;
  }

  Target connect(Set<Fault> faults) throws IOException {
    require((directory == null) != (urls == null), "give either --dir or --url");
    require(threads > 0, "--threads must be at least 1");
    require(connections > 0, "--connections must be at least 1");

    LocalNodes local = directory == null ? LocalNodes.UNKNOWN : LocalNodes.read(directory);
    List<URI> coordinators = urls != null ? urls : local.coordinators();
    var options =
        ClientOptions.of(coordinators)
            .withConnections(Math.max(1, connections / threads / coordinators.size()))
            .withCollection(collection)
            .withHedging(!noHedging)
            .withThrottling(!noThrottling)
            .withCredentials(certificate, apiKeyFile);
    return new Target(options, local, threads, faults.stream().anyMatch(Fault::stopsNodes));
  }

  /** How the collection cuts real text into terms, which the audit must do alike. */
  Mapping.Analysis analysis() throws IOException {
    try (Target target = connect(Set.of())) {
      Client client = target.client();
      Response mapping =
          Target.ok(client.send(Request.read(client.collectionPath() + "/_mapping")));
      boolean folds = mapping.json().findPath("body").path("analyzer").asText().equals("folded");
      return folds ? Mapping.Analysis.FOLDED : Mapping.Analysis.STANDARD;
    }
  }

  Setting setting(
      Target target,
      LedgerFile.Contents contents,
      String queries,
      WriteOptions writes,
      Share share) {
    return new Setting(
        target.engine(),
        contents.documents(),
        !contents.text().isEmpty() ? "real" : contents.wide() ? "standard" : "narrow",
        contents.seed(),
        target.shards(),
        target.nodes(),
        serverCores(),
        queries,
        writes.writesPerQuery(),
        writes.faults().stream().map(Converters::label).toList(),
        share.count());
  }

  boolean isLocal() {
    return directory != null;
  }

  private int serverCores() {
    if (serverCores != null) {
      return serverCores;
    }
    return directory == null ? 0 : Runtime.getRuntime().availableProcessors();
  }

  /** Where files that belong with this cluster go by default. */
  Path home() {
    return directory == null ? Path.of("") : directory;
  }
}
