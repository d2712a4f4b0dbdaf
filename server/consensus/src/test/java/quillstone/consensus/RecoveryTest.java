package quillstone.consensus;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.consensus.LiveCluster.CONTROLLERS;
import static quillstone.consensus.LiveCluster.COORDINATOR;
import static quillstone.consensus.LiveCluster.PATIENCE_NANOS;
import static quillstone.consensus.LiveCluster.eventually;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quillstone.consensus.FailingFiles.Call;
import quillstone.model.cluster.NodeId;

/** Controllers that meet I/O errors or a slow election get going again, and keep their logs. */
class RecoveryTest {
  @TempDir Path root;
  private LiveCluster cluster;

  @BeforeEach
  void create() {
    cluster = new LiveCluster(root);
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void failedFsyncsOfEveryControllersLogCostNothing() {
    long revision = cluster.startAll().change();
    Map<NodeId, Integer> failures = new ConcurrentHashMap<>();

    try (var _ =
        new FailingFiles(
            root,
            Call.FSYNC,
            path -> path.contains("/current/log_") && count(failures, path) > 0)) {
      var _ = cluster.change(PATIENCE_NANOS);
      eventually("failed openings", () -> failures.values().stream().anyMatch(n -> n > 4));
    }

    assertThat(cluster.change()).isGreaterThan(revision);
    CONTROLLERS.forEach(cluster::awaitAdmitted);
    assertThat(setAside()).isEmpty();
  }

  @Test
  void twoControllersElectALeaderThoughNeitherCouldStoreItsTerm() {
    long revision = cluster.startAll().change();
    NodeId leader = cluster.leader();
    Set<NodeId> struck = ConcurrentHashMap.newKeySet();

    try (var _ =
        new FailingFiles(
            root,
            Call.FSYNC,
            path -> {
              boolean fails = path.endsWith("raft-meta.tmp") && !owner(path).equals(leader);
              if (fails && isCalledBy("initElection")) {
                struck.add(owner(path));
              }
              return fails;
            })) {
      cluster.stop(leader);
      eventually("both elections fail", () -> struck.size() == 2);
    }

    assertThat(cluster.change()).isGreaterThan(revision);
  }

  @Test
  void aFollowerWhoseFlushOfSeveralEntriesFailsGoesOn() {
    cluster.startAll();
    NodeId follower = cluster.followers().getFirst();
    cluster.isolate(follower);
    for (int i = 0; i < 20; i++) {
      cluster.change();
    }
    var struck = new AtomicBoolean();
    var flushed = new AtomicLong(Long.MAX_VALUE);

    try (var _ =
        new FailingFiles(
            cluster.logFolder(follower),
            Call.FSYNC,
            path -> {
              if (struck.get() || !path.contains("log_inprogress")) {
                return false;
              }
              // The rest of the batch queues up behind a slow flush.
              LockSupport.parkNanos(MILLISECONDS.toNanos(50));
              long end = endOf(Path.of(path));
              struck.set(end - flushed.getAndSet(end) > 1);
              return struck.get();
            })) {
      cluster.heal();
      eventually(
          "a flush of several entries fails",
          () -> {
            cluster.change();
            return struck.get();
          });
    }

    assertMakesAMajority(follower);
  }

  @Test
  void aLogThatStaysUnreadableIsFetchedAfreshOnceTheOthersHaveTheirs() {
    cluster.startAll().change();
    NodeId sick = CONTROLLERS.getFirst();
    for (NodeId id : CONTROLLERS) {
      eventually("a claim", () -> Files.exists(cluster.logFolder(id).resolve("claim")));
    }
    cluster.stopAll();
    Map<NodeId, Integer> failures = new ConcurrentHashMap<>();

    try (var _ =
        new FailingFiles(
            cluster.logFolder(sick),
            Call.READ,
            path -> path.contains("/current/log_") && !setAside().contains(sick))) {
      try (var _ =
          new FailingFiles(
              root,
              Call.READ,
              path ->
                  !owner(path).equals(sick)
                      && path.contains("/current/log_")
                      && count(failures, path) > 0)) {
        CONTROLLERS.forEach(cluster::start);
        cluster.start(COORDINATOR);
        eventually("a long spell", () -> failures.values().stream().anyMatch(n -> n > 12));
        assertThat(setAside()).as("while no log can be read").isEmpty();
        assertThat(cluster.waits()).anyMatch(wait -> wait.contains("cannot open its log"));
      }
      cluster.awaitJoined(COORDINATOR);
      assertMakesAMajority(sick);
    }

    assertThat(setAside()).containsExactly(sick);
  }

  /** The next leader's first word to it is a heartbeat that names no previous entry. */
  @Test
  void aFirstLeaderThatIsDeposedBeforeItSendsAnEntryTakesTheNextLeadersLog() {
    Set<NodeId> deposed = ConcurrentHashMap.newKeySet();
    try (var _ =
        new FailingFiles(
            root,
            Call.WRITE,
            path -> {
              synchronized (deposed) {
                if (path.contains("/current/log_") && deposed.isEmpty()) {
                  deposed.add(owner(path));
                }
              }
              return false;
            })) {
      cluster.dropAppendsWhile(from -> deposed.isEmpty() || deposed.contains(from));
      CONTROLLERS.forEach(cluster::start);
      cluster.start(COORDINATOR);
      eventually("a first entry", () -> !deposed.isEmpty());
    }
    NodeId first = deposed.iterator().next();
    cluster.isolate(first);
    eventually("another leader", () -> !cluster.leader().equals(first));
    cluster.dropAppendsWhile(_ -> false);

    Set<String> synced = ConcurrentHashMap.newKeySet();
    try (var _ =
        new FailingFiles(
            cluster.logFolder(first),
            Call.FSYNC,
            path -> {
              synced.add(Path.of(path).getFileName().toString());
              return false;
            })) {
      cluster.heal();
      cluster.awaitJoined(COORDINATOR);
      assertMakesAMajority(first);
    }

    assertThat(synced).as("it needed no second opening").noneMatch(name -> name.contains("probe"));
  }

  private static boolean isCalledBy(String method) {
    return StackWalker.getInstance()
        .walk(frames -> frames.anyMatch(frame -> frame.getMethodName().equals(method)));
  }

  private static long endOf(Path segment) {
    try {
      return SegmentFile.read(segment).end();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void assertMakesAMajority(NodeId id) {
    long revision = cluster.change();
    long index = cluster.front().state().position().index();
    eventually(id + " has caught up", () -> cluster.node(id).standing().bound() >= index);
    var others = new ArrayList<>(CONTROLLERS);
    others.remove(id);
    cluster.stop(others.getFirst());
    assertThat(cluster.change()).isGreaterThan(revision);
  }

  private List<NodeId> setAside() {
    return CONTROLLERS.stream()
        .filter(id -> Files.exists(cluster.logFolder(id).resolve("set-aside")))
        .toList();
  }

  private int count(Map<NodeId, Integer> failures, String path) {
    return failures.merge(owner(path), 1, Integer::sum);
  }

  private NodeId owner(String path) {
    return new NodeId(root.relativize(Path.of(path)).getName(0).toString());
  }
}
