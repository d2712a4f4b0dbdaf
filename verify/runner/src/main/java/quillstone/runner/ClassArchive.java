package quillstone.runner;

import java.nio.file.Path;
import java.util.List;
import java.util.Set;

/**
 * The classes that nodes and commands load, parsed and verified once for a whole run. It saves a
 * third of a start. Those that start before it is there do without it.
 */
record ClassArchive(Path home) {
  /** For fewer system tests it costs more than it saves. */
  static final int LEAST_CLASSES = 30;

  private static final String FILE = "target/classes.jsa";

  /** Nodes have these headers anyway, and an archive suits only one kind. */
  private static final String HEADERS = "-XX:+UseCompactObjectHeaders";

  private static final String SCRIPT =
      """
      set -e
      rm -f "$ARCHIVE"
      export QUILLSTONE_LIB=$PWD/clients/cli/target/lib
      QUILLSTONE_JAVA_OPTS="-XX:TieredStopAtLevel=1 -XX:DumpLoadedClassList=$TMPDIR/%p.list" \\
        bin/quillstone cluster up --dir "$TMPDIR/cluster" --shards 4 --heap 512m --port 16980
      bin/quillstone cluster down --dir "$TMPDIR/cluster"
      awk '{ sub(/ id: .*/, "") } !seen[$0]++' "$TMPDIR"/*.list >"$TMPDIR/all"
      "$(bin/find-jdk)/bin/java" -Xshare:dump "$HEADERS" -XX:SharedClassListFile="$TMPDIR/all" \\
        -XX:SharedArchiveFile="$ARCHIVE.new" -cp "$QUILLSTONE_LIB/*"
      mv "$ARCHIVE.new" "$ARCHIVE"
      """;

  /** The job that makes it. Its cost is overstated, so that it starts first. */
  Job job() {
    return new Job(
        "class-archive",
        new Needs(4, 1, Set.of()),
        new Cost(3600, 7200, 2000),
        home,
        List.of("env", "ARCHIVE=" + FILE, "HEADERS=" + HEADERS, "bash", "-c", SCRIPT),
        List.of(),
        false);
  }

  /** The JVM would say in each command's output that its modules are not the archive's. */
  List<String> javaOptions() {
    return List.of(HEADERS, "-XX:SharedArchiveFile=" + home.resolve(FILE), "-Xlog:cds=off,aot=off");
  }
}
