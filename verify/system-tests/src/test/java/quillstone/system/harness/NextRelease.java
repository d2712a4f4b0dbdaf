package quillstone.system.harness;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.spi.ToolProvider;
import java.util.stream.Stream;
import quillstone.model.cluster.FeatureVersion;

/**
 * A second build, made from this one's sources as a later release may be: it has the next feature
 * version, and sends components that this one does not know in every handshake and heartbeat.
 */
public final class NextRelease {
  public static final int FEATURE_VERSION = FeatureVersion.LATEST + 1;

  private final Path folder;
  private final Path lib;
  private final List<String> jars = new ArrayList<>();

  public NextRelease(Path folder) throws IOException {
    this.folder = folder;
    lib = Files.createDirectories(folder.resolve("lib"));
    try (var built = Files.newDirectoryStream(Program.HOME.resolve("clients/cli/target/lib"))) {
      for (Path jar : built) {
        jars.add(Files.copy(jar, lib.resolve(jar.getFileName())).toString());
      }
    }
    rebuild(
        "model",
        "cluster/FeatureVersion",
        "LATEST = " + FeatureVersion.LATEST,
        "LATEST = " + FEATURE_VERSION);
    rebuild("model", "cluster/Member", "FeatureVersion.LATEST", "" + FEATURE_VERSION);
    rebuild(
        "control",
        "status/ReplicaReport",
        "ShardSet recovering) {",
        """
        ShardSet recovering, @quillstone.model.wire.Added(99) String news) {
          public ReplicaReport(ShardSet a, ShardSet b) { this(a, b, "news"); }
        """);
    rebuild(
        "transport",
        "net/Hello",
        "@Nullable Lane lane) {",
        """
        @Nullable Lane lane, @quillstone.model.wire.Added(99) long news) {
          Hello(Introduction a, NodeId b, Lane c) { this(a, b, c, 7); }
        """);
  }

  /** Starts a stopped node on this build. */
  public void launch(RunningCluster cluster, String node) {
    Path launcher = Program.HOME.resolve("bin/quillstone");
    Program.run(
            "env",
            "QUILLSTONE_LIB=" + lib,
            launcher,
            "cluster",
            "start-node",
            "--dir",
            cluster.folder(),
            node)
        .expectSuccess();
  }

  private void rebuild(String module, String type, String before, String after) throws IOException {
    Path source =
        Program.HOME.resolve(
            "server/%s/src/main/java/quillstone/%s/%s.java".formatted(module, module, type));
    String text = Files.readString(source);
    assertThat(text).containsOnlyOnce(before);
    Path edited =
        Files.writeString(folder.resolve(source.getFileName()), text.replace(before, after));
    Path classes = Files.createTempDirectory(folder, module);
    run("javac", "-proc:none", "-cp", String.join(":", jars), "-d", classes, edited);
    String prefix = lib.resolve("quillstone-" + module + "-").toString();
    String jar = jars.stream().filter(name -> name.startsWith(prefix)).findAny().orElseThrow();
    run("jar", "--update", "--file", jar, "-C", classes, ".");
  }

  private static void run(String tool, Object... arguments) {
    String[] words = Stream.of(arguments).map(String::valueOf).toArray(String[]::new);
    assertThat(ToolProvider.findFirst(tool).orElseThrow().run(System.out, System.err, words))
        .as(tool)
        .isZero();
  }
}
