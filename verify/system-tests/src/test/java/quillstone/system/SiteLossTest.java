package quillstone.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static quillstone.system.harness.Program.quillstone;
import static quillstone.system.harness.RunningCluster.PATIENCE;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import quillstone.system.harness.Http;
import quillstone.system.harness.JsonCalls;
import quillstone.system.harness.Program;
import quillstone.system.harness.RunningCluster;

/** What the second site can make of a first one that is lost, or copied. */
@SuppressWarnings("NullAway.Init")
class SiteLossTest {
  private static final int DOCUMENTS = 8;
  private static final int ROUNDS = 3;

  @TempDir static Path folder;
  private static RunningCluster second;

  @BeforeAll
  static void start() {
    second = new RunningCluster(folder.resolve("second"), 3, 1);
  }

  @AfterAll
  static void stop() throws IOException {
    second.close();
  }

  static LongStream seeds() {
    long first = Long.getLong("seed", 0);
    return LongStream.range(first, first + Long.getLong("seeds", 1));
  }

  /** Each id is of one index and its copies, so a backup tells which takedowns concern it. */
  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void eachRestoreIsRefusedOrServesNothingThatItsListOrStandbyShouldHave(long seed)
      throws IOException {
    Story story;
    try (var first = new RunningCluster(folder.resolve("first" + seed), 3, 1)) {
      story = new Story(first, seed);
      try {
        story.play();
        first.names().forEach(first::kill);
      } finally {
        second.names().forEach(second::resume);
      }
    }
    story.restoreAll();
  }

  @Test
  void aClusterOnCopiedFoldersLeavesTheStandbyAlone() throws IOException {
    try (var first = new RunningCluster(folder.resolve("original"), 3, 1)) {
      addStandby(first, "archive");
      var calls = new JsonCalls(first.http("n1"));
      calls.ok("POST /archive/_takedown/real", "");
      Path backup = folder.resolve("real-backup");
      Path list = folder.resolve("real-list");
      run(first, "archive", "backup", backup).expectSuccess();
      run(first, "archive", "receipts", "--out", list).expectSuccess();
      first.names().forEach(first::stop);
      for (String node : first.names()) {
        Path original = Files.move(first.data(node), folder.resolve("original-" + node));
        Program.run("cp", "-a", original, first.data(node)).expectSuccess();
      }
      startACopyThatSendsNothing(first, "drill");
      Path ofDrill = folder.resolve("drill-list");
      assertThat(run(first, "archive", "receipts", "--out", list).output())
          .contains("another copy");
      run(first, "archive", "receipts", "--out", ofDrill).expectSuccess();
      assertThat(run(second, "back", "restore", backup, "--takedowns", ofDrill).output())
          .contains("different copies");
      Path drillsBackup = folder.resolve("drill-backup");
      run(first, "archive", "backup", drillsBackup).expectSuccess();
      for (String real :
          List.of("--takedowns=" + list, "--takedowns-from=" + second.http("n1").url())) {
        assertThat(run(second, "back", "restore", drillsBackup, real).output())
            .contains("copies of");
      }
      resume(first, "drill");
      run(first, "archive", "receipts", "--out", list).expectSuccess();

      // A clone of whole disks has the same paths, addresses and inodes.
      first.names().forEach(first::stop);
      for (String node : first.names()) {
        Program.run("cp", "-a", first.data(node), folder.resolve("clone-" + node)).expectSuccess();
      }
      first.names().forEach(first::launch);
      for (int tokens = 0; tokens < 3; tokens++) {
        long last = tokenOf(first);
        await().atMost(PATIENCE).until(() -> tokenOf(first) != last);
      }
      first.names().forEach(first::stop);
      for (String node : first.names()) {
        Program.run(
                "find",
                first.data(node),
                "-mindepth",
                1,
                "!",
                "-path",
                first.data(node).resolve("lock"),
                "-delete")
            .expectSuccess();
        Program.run("cp", "-aT", folder.resolve("clone-" + node), first.data(node)).expectSuccess();
      }
      startACopyThatSendsNothing(first, "clone");
      assertThat(run(first, "archive", "receipts", "--out", list).output())
          .contains("another copy");
      resume(first, "clone");
    }
  }

  private static void startACopyThatSendsNothing(RunningCluster copy, String id) {
    copy.names().forEach(copy::launch);
    await()
        .atMost(PATIENCE)
        .ignoreExceptions()
        .until(() -> standbyOf(copy).path("suspended").asBoolean());
    await()
        .atMost(PATIENCE)
        .until(
            () ->
                copy.http("n1").post("/archive/_takedown/" + id, "").text().contains("suspended"));
    assertThat(offsite(copy)).contains("\"real\"").doesNotContain(id);
    assertThat(run(copy, "archive", "standby", "remove", "b").exitCode()).isOne();
    assertThat(copy.http("n1").send("PUT", "/archive/_standby/b", "{}").text())
        .contains("nothing was changed");
  }

  private static void resume(RunningCluster copy, String id) {
    addStandby(copy, "archive");
    assertThat(offsite(copy)).contains(id);
  }

  private static String offsite(RunningCluster first) {
    return run(second, standbyOf(first).at("/link/index").asText(), "receipts").expectSuccess();
  }

  /** The one that its standby holds, which an offer of none leaves as it is. */
  private static long tokenOf(RunningCluster first) {
    JsonNode standby =
        await()
            .atMost(PATIENCE)
            .ignoreExceptions()
            .until(() -> standbyOf(first), JsonNode::isObject);
    return second
        .http("n1")
        .post("/" + standby.at("/link/index").asText() + "/_held/baton", "")
        .json()
        .required("token")
        .asLong();
  }

  private static JsonNode standbyOf(RunningCluster first) {
    return first.http("n1").get("/_standby").json().at("/standbys/0");
  }

  private static void addStandby(RunningCluster first, String index) {
    run(first, index, "standby", "add", "b", "--to", second.http("n1").url()).expectSuccess();
  }

  private static Program.Result run(RunningCluster site, String index, Object... words) {
    return quillstone(
        Stream.concat(Stream.of(words), Stream.of("--dir", site.folder(), "--collection", index))
            .toArray());
  }

  /**
   * Where a restore may get its takedowns.
   *
   * @param owed the ids whose takedowns were acknowledged before it was read
   */
  private record Source(String option, Set<String> owed) {}

  private record Taken(String index, Path path) {}

  /** The steps, in an order that the seed chooses, and what each has promised. */
  private static final class Story {
    private final RunningCluster first;
    private final Http http;
    private final JsonCalls calls;
    private final long seed;
    private final SplittableRandom random;
    private final List<String> indices = new ArrayList<>(List.of("real", "other", "third"));
    private final List<Taken> begun = new ArrayList<>();
    private final List<Taken> backups = new ArrayList<>();
    private final List<Source> sources = new ArrayList<>();
    private final Set<String> acknowledged = new TreeSet<>();
    private final List<String> steps = new ArrayList<>();
    private int serial;

    Story(RunningCluster first, long seed) {
      this.first = first;
      this.seed = seed;
      http = first.http("n1");
      calls = new JsonCalls(http);
      random = new SplittableRandom(seed);
    }

    void play() {
      for (String index : indices) {
        calls.ok("PUT /" + index, "");
        IntStream.range(0, DOCUMENTS)
            .forEach(i -> calls.ok("PUT /%s/_doc/%s-%d".formatted(index, index, i), "{}"));
        beginBackup(index);
      }
      addStandby(first, "real");
      seal(begun.removeFirst());
      List.copyOf(indices).forEach(this::takeDown);
      List<Runnable> kinds =
          List.of(
              () -> takeDown(any()),
              this::join,
              this::reindex,
              this::delete,
              () -> export(any()),
              () -> export("real"),
              () -> beginBackup(any()),
              () -> seal(begun.isEmpty() ? beginAndTake() : begun.removeFirst()),
              this::flipLink);
      for (int left = kinds.size() * ROUNDS + random.nextInt(kinds.size()); left > 0; left--) {
        kinds.get(random.nextInt(kinds.size())).run();
      }
      export("real");
      sources.add(new Source("--takedowns-from=" + second.http("n1").url(), acknowledged));
    }

    private String any() {
      return indices.get(random.nextInt(indices.size()));
    }

    private void takeDown(String index) {
      String id = index.replaceAll("[0-9]", "") + "-" + random.nextInt(DOCUMENTS);
      int status = http.post("/%s/_takedown/%s?timeout=2s".formatted(index, id), "").status();
      steps.add("takedown " + id + " " + status);
      if (status / 100 == 2) {
        acknowledged.add(id);
      }
    }

    /** It does not wait, so the next step meets an unsettled lineage. */
    private void join() {
      String pair = "real," + any();
      steps.add(
          "join " + pair + " " + http.post("/" + pair + "/_lineage?timeout=1ms", "").status());
    }

    private void reindex() {
      String copy = "real" + ++serial;
      calls.ok("PUT /" + copy, "");
      calls.ok("POST /_reindex", "{'source':{'index':'real'},'dest':{'index':'" + copy + "'}}");
      indices.add(copy);
      steps.add("reindex into " + copy);
    }

    private void delete() {
      String index = any();
      if (!index.equals("real")) {
        calls.ok("DELETE /" + index, "");
        indices.remove(index);
        begun.removeIf(each -> each.index.equals(index));
        steps.add("delete " + index);
      }
    }

    private void export(String index) {
      Path list = next("list");
      run(first, index, "receipts", "--out", list).expectSuccess();
      sources.add(new Source("--takedowns=" + list, Set.copyOf(acknowledged)));
      steps.add(list.getFileName() + " of " + index);
    }

    private void beginBackup(String index) {
      begun.add(new Taken(index, next("backup")));
      run(first, index, "backup", begun.getLast().path, "--part=1/1").expectSuccess();
      steps.add(begun.getLast().path.getFileName() + " of " + index);
    }

    private Taken beginAndTake() {
      beginBackup(any());
      return begun.removeLast();
    }

    private void seal(Taken backup) {
      run(first, backup.index, "backup", backup.path, "--resume").expectSuccess();
      backups.add(backup);
      steps.add("seal " + backup.path.getFileName());
    }

    private void flipLink() {
      boolean down = random.nextInt(3) > 0;
      second.names().forEach(down ? second::pause : second::resume);
      steps.add(down ? "link down" : "link up");
    }

    private Path next(String kind) {
      return folder.resolve(kind + "-" + seed + "-" + ++serial);
    }

    void restoreAll() {
      var there = new JsonCalls(second.http("n1"));
      for (Taken backup : backups) {
        for (Source source : sources) {
          String index = "back-" + seed + "-" + ++serial;
          Program.Result restore =
              run(second, index, "restore", backup.path, source.option, "--lineage=separate");
          String what =
              "%s with %s after %s: %s".formatted(backup, source, steps, restore.output());
          if (restore.exitCode() == 0) {
            assertThat(there.ids(index, "{'size':100}")).as(what).noneMatch(source.owed::contains);
          } else {
            // The first backup fits the last list, and the standby.
            assertThat(
                    backup.equals(backups.getFirst())
                        && sources.indexOf(source) >= sources.size() - 2)
                .as(what)
                .isFalse();
          }
        }
      }
    }
  }
}
