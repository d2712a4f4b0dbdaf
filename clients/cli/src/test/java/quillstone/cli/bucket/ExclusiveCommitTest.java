package quillstone.cli.bucket;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.apache.lucene.util.IORunnable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import quillstone.cli.text.TextLines;
import quillstone.testkit.KnownBug;

/** One command stalls at a request, and another runs meanwhile. */
class ExclusiveCommitTest {
  private static final String SEAL = "monday/backup.json";
  private static final String LIST = "takedowns.ndjson";

  /** A command that is held at one of its requests, unless it has ended before that. */
  private static final class Stalled {
    private final CompletableFuture<Void> released = new CompletableFuture<>();
    private final CompletableFuture<Optional<IOException>> failure;

    Stalled(SimpleStore store, Predicate<String> at, IORunnable command) {
      var reached = new CompletableFuture<Void>();
      store.onRequest =
          request -> {
            if (at.test(request) && reached.complete(null)) {
              released.join();
            }
          };
      failure = CompletableFuture.supplyAsync(() -> failureOf(command), Thread::startVirtualThread);
      CompletableFuture.anyOf(reached, failure).join();
      store.onRequest = _ -> {};
    }

    Optional<IOException> wake() {
      released.complete(null);
      return failure.join();
    }
  }

  /** No command makes as many. */
  static IntStream requests() {
    return IntStream.rangeClosed(1, 14);
  }

  @ParameterizedTest
  @MethodSource("requests")
  void exactlyOneOfTwoSealsStandsOnAStoreThatIgnoresConditions(int request) throws IOException {
    try (var store = new SimpleStore()) {
      var first = new Stalled(store, nth(request), () -> seal(store, "first"));

      boolean secondSealed = failureOf(() -> seal(store, "second")).isEmpty();

      assertThat(first.wake().isEmpty()).isEqualTo(!secondSealed);
      assertThat(store.textOf(SEAL)).isEqualTo(secondSealed ? "second" : "first");
      assertThat(store.keys()).containsExactly(SEAL);
    }
  }

  @ParameterizedTest
  @MethodSource("requests")
  void noListThatWasReportedIsUndoneOnAStoreThatIgnoresConditions(int request) throws IOException {
    try (var store = new SimpleStore()) {
      extend(store, "a");
      var first = new Stalled(store, nth(request), () -> extend(store, "b"));

      boolean secondListed = failureOf(() -> extend(store, "c")).isEmpty();
      boolean firstListed = first.wake().isEmpty();

      assertThat(firstListed || secondListed).isTrue();
      assertThat(store.textOf(LIST)).contains("a", firstListed ? "b" : "", secondListed ? "c" : "");
      assertThat(store.keys()).containsExactly(LIST);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"If-Match", "If-None-Match"})
  void aStoreThatHeedsOneConditionIsNotTrustedWithTheOther(String heeded) throws IOException {
    try (var store = new SimpleStore(heeded)) {
      extend(store, "a");
      var late = new Stalled(store, ("PUT " + SEAL)::equals, () -> seal(store, "first"));
      var lateList = new Stalled(store, ("PUT " + LIST)::equals, () -> extend(store, "b"));

      assertThat(failureOf(() -> seal(store, "second")).isEmpty())
          .isEqualTo(late.wake().isPresent());
      assertThat(failureOf(() -> extend(store, "c")).isEmpty())
          .isEqualTo(lateList.wake().isPresent());
    }
  }

  @Test
  void aStoreThatHeedsConditionsMakesNoCommandWait() throws IOException {
    try (var store = new SimpleStore("If-Match", "If-None-Match")) {
      extend(store, "a");
      var first = new Stalled(store, ("PUT " + LIST)::equals, () -> extend(store, "b"));

      extend(store, "c");

      assertThat(first.wake().orElseThrow()).hasMessageContaining("by another command meanwhile");
      assertThat(store.textOf(LIST)).isEqualTo("ac");
      assertThat(store.keys()).containsExactly(LIST);
    }
  }

  @Test
  void aResumeSealsWhatAStalledCommandWouldAndThatOneFails() throws IOException {
    try (var store = new SimpleStore()) {
      var first = new Stalled(store, ("PUT " + SEAL)::equals, () -> seal(store, "first"));
      BucketStore backup = backupIn(store);

      assertThat(backup.concludeForAnother("backup.json", backup.prepare())).isTrue();

      assertThat(store.textOf(SEAL)).isEqualTo("first");
      assertThat(first.wake()).containsInstanceOf(OvertakenException.class);
      assertThat(store.textOf(SEAL)).isEqualTo("first");
      assertThat(store.keys()).containsExactly(SEAL);
    }
  }

  @Test
  void aListWaitsOnlySoLongForAStalledCommandWhichThenLearnsOfIt() throws IOException {
    try (var store = new SimpleStore()) {
      var first = new Stalled(store, ("PUT " + LIST)::equals, () -> extend(store, "a"));
      assertThatIOException()
          .isThrownBy(() -> extend(store, "b"))
          .withMessageContaining("wait 15 minutes, or else delete s3://offsite/.claim-");

      store.age(ExclusiveCommit.LONGEST_TURN.plusSeconds(1));
      extend(store, "b");

      assertThat(store.textOf(LIST)).isEqualTo("b");
      assertThat(first.wake()).containsInstanceOf(OvertakenException.class);
    }
  }

  @Test
  @KnownBug("a-very-late-write-undoes-a-list-on-a-store-that-ignores-conditions")
  void aWriteThatLandsAfterItsTurnUndoesNoList() throws IOException {
    try (var store = new SimpleStore()) {
      var late = new Stalled(store, ("PUT " + LIST)::equals, () -> extend(store, "a"));
      store.age(ExclusiveCommit.LONGEST_TURN.plusSeconds(1));
      extend(store, "b");

      var _ = late.wake();

      assertThat(store.textOf(LIST)).contains("b");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"DELETE .*", "GET ", ".*claim.*"})
  void aLoneListNeedsNoMoreRightsThanToItsObject(String denied) throws IOException {
    try (var store = new SimpleStore()) {
      store.denied = denied;

      extend(store, "a");
      extend(store, "b");
      extend(store, "c");

      assertThat(store.textOf(LIST)).isEqualTo("abc");
    }
  }

  private static Predicate<String> nth(int request) {
    var count = new AtomicInteger();
    return _ -> count.incrementAndGet() == request;
  }

  private static BucketStore backupIn(SimpleStore store) throws IOException {
    return new BucketStore(store.client(), new Location.InBucket(SimpleStore.BUCKET, "monday"));
  }

  private static void seal(SimpleStore store, String manifest) throws IOException {
    backupIn(store).conclude("backup.json", manifest.getBytes(UTF_8));
  }

  private static void extend(SimpleStore store, String id) throws IOException {
    try (var list =
            new ReplacedObject(store.client(), new Location.InBucket(SimpleStore.BUCKET, LIST));
        TextLines earlier = list.earlier()) {
      list.stream().write(((earlier == null ? "" : earlier.next()) + id).getBytes(UTF_8));
      list.commit();
    }
  }

  private static Optional<IOException> failureOf(IORunnable command) {
    try {
      command.run();
      return Optional.empty();
    } catch (IOException e) {
      return Optional.of(e);
    }
  }
}
