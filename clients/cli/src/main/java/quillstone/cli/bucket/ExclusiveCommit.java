package quillstone.cli.bucket;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import quillstone.cli.bucket.Claims.Claim;
import quillstone.cli.bucket.ObjectWriter.Condition;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;

/**
 * Commits an object only if it is as its writer last saw it. A store that heeds conditions sees to
 * that itself. On any other the commands take turns by {@link Claims}, which need only that a
 * listing shows what was written before it. See journal/stores-that-ignore-conditions.md.
 *
 * <p>Invariant: a command sends content only if, after making its claim, it has found no claim to
 * other content, and then the object unchanged. The claim stays for as long as that may still land.
 */
final class ExclusiveCommit {
  /** A store refuses a request that was signed longer ago. */
  static final Duration LONGEST_TURN = Duration.ofMinutes(15);

  /** A live command's turn is four requests, and these looks take about 3 s. */
  private static final int LOOKS = 10;

  private static final int LONGEST_PAUSE_MILLIS = 600;

  /** The key may not make the request, or the store does not know it. */
  private static final Set<Integer> NOT_OFFERED = Set.of(400, 403, 404, 405, 501);

  private final ObjectWriter writer;
  private final ObjectStore store;
  private final Location.InBucket object;
  private final Condition seen;
  private final Claims claims;

  private ExclusiveCommit(ObjectWriter writer, Condition seen) {
    this.writer = writer;
    this.seen = seen;
    store = writer.store();
    object = writer.object();
    claims = new Claims(store, object);
  }

  /** For an object that is written once. Its claim has the content, so that another can go on. */
  static void create(ObjectStore store, Location.InBucket object, byte[] content)
      throws IOException {
    try (var writer = ObjectWriter.of(store, object, content)) {
      new ExclusiveCommit(writer, Condition.ABSENT).commit(content, false);
    }
  }

  /**
   * Ends the {@link #create} of a command that has died or stalls. That one can then write only the
   * same content, and fails.
   *
   * @param names of the objects beside it
   */
  static boolean takeOver(ObjectStore store, Location.InBucket object, List<String> names)
      throws IOException {
    var claims = new Claims(store, object);
    List<Claim> found = names.stream().anyMatch(claims::isNameOfOne) ? claims.list() : List.of();
    if (found.stream().map(Claim::author).distinct().count() != 1) {
      return false;
    }
    byte[] content = claims.contentOf(found.getLast());
    if (content.length == 0) {
      return false;
    }
    try (var writer = ObjectWriter.of(store, object, content)) {
      new ExclusiveCommit(writer, Condition.ABSENT)
          .inTurn(claims.after(found.getLast()), content, false);
    }
    return true;
  }

  /** For an object whose writer can make it anew after an {@link OvertakenException}. */
  static void replace(ObjectWriter writer, Condition seen) throws IOException {
    new ExclusiveCommit(writer, seen).commit(writer.object().toString().getBytes(UTF_8), true);
  }

  private void commit(byte[] claimed, boolean mayOvertake) throws IOException {
    if (needsClaims()) {
      inTurn(claims.firstOf(writer.mark()), claimed, mayOvertake);
    } else {
      writer.commit(seen);
    }
  }

  /** A key that may write this object alone is left with the conditions. */
  private boolean needsClaims() throws IOException {
    try {
      if (heedsConditions()) {
        return false;
      }
      var _ = claims.list();
      return true;
    } catch (IOException e) {
      if (NOT_OFFERED.contains(ObjectStore.statusOf(e))) {
        return false;
      }
      throw e;
    }
  }

  /**
   * Tries the commit's own kind of request and condition beside the object, since some stores heed
   * only one of each. The condition cannot hold twice.
   */
  private boolean heedsConditions() throws IOException {
    Location.InBucket trial = claims.trial();
    Condition failing =
        seen.ifMatch() == null ? seen : new Condition('"' + "0".repeat(32) + '"', null);
    int taken = 0;
    try {
      for (; taken < 2; taken++) {
        try (var probe = ObjectWriter.of(store, trial, new byte[1])) {
          if (writer.isInParts()) {
            var _ = probe.beginUpload();
          }
          probe.commit(failing);
        }
      }
      return false;
    } catch (IOException e) {
      if (e instanceof NoSuchFileException || ObjectStore.statusOf(e) == 412) {
        return true;
      }
      throw e;
    } finally {
      if (taken > 0) {
        claims.release(trial);
      }
    }
  }

  private void inTurn(Claim own, byte[] claimed, boolean mayOvertake) throws IOException {
    List<Claim> earlier = awaitTurn(own, claimed, mayOvertake);
    // If this fails it may yet land, so the claim stays.
    writer.commit(seen);
    List<Claim> now = claims.list();
    boolean overtaken = now.stream().noneMatch(own::is) || now.stream().anyMatch(own::yieldsTo);
    if (!overtaken) {
      earlier.forEach(claim -> claims.release(claim.place()));
    }
    claims.release(own.place());
    if (overtaken) {
      throw new OvertakenException(object);
    }
  }

  /** Gives the other claims to the same content. Of two rivals at least one sees the other. */
  private List<Claim> awaitTurn(Claim own, byte[] claimed, boolean mayOvertake) throws IOException {
    for (int look = 1; ; look++) {
      boolean won = false;
      try {
        claims.make(own, claimed);
        List<Claim> all = claims.list();
        String lastWriter = requireUnchanged();
        Claim listed = all.stream().filter(own::is).findFirst().orElse(null);
        List<Claim> rivals = all.stream().filter(it -> !it.author().equals(own.author())).toList();
        boolean last = look == LOOKS;
        if (listed != null && (rivals.isEmpty() || (last && mayOvertake))) {
          requireOver(rivals, listed, lastWriter);
          rivals.forEach(claim -> claims.release(claim.place()));
          won = true;
          return all.stream()
              .filter(it -> it.author().equals(own.author()) && !own.is(it))
              .toList();
        }
        if (last) {
          throw rivals.isEmpty()
              ? new IOException(
                  object
                      + " was not written: the store ignores If-None-Match or If-Match, and does not list what was just put there, so nothing would keep two commands apart")
              : busy(rivals.getFirst(), "give --resume");
        }
      } finally {
        if (!won) {
          claims.release(own.place());
        }
      }
      pause();
    }
  }

  /** Both times are the store's. */
  private void requireOver(List<Claim> rivals, Claim own, @Nullable String lastWriter)
      throws IOException {
    for (Claim rival : rivals) {
      if (!rival.author().equals(lastWriter) && !rival.precedes(own, LONGEST_TURN)) {
        throw busy(rival, "wait %d minutes".formatted(LONGEST_TURN.toMinutes()));
      }
    }
  }

  private IOException busy(Claim rival, String advice) {
    return new IOException(
        "another command is writing %s. If that one has died, %s, or else delete %s"
            .formatted(object, advice, rival.place()));
  }

  /** Gives the mark of its last writer, if it has one. */
  private @Nullable String requireUnchanged() throws IOException {
    if (seen.ifMatch() == null) {
      // A key that may not read can list.
      if (store.list(object, object.key()).stream().anyMatch(it -> it.key().equals(object.key()))) {
        throw ObjectWriter.writtenMeanwhile(object);
      }
      return null;
    }
    var body =
        store.call(object, s3 -> s3.getObject(it -> it.bucket(object.bucket()).key(object.key())));
    body.abort();
    GetObjectResponse head = body.response();
    if (!seen.ifMatch().equals(head.eTag())) {
      throw ObjectWriter.writtenMeanwhile(object);
    }
    return ObjectWriter.markIn(head.metadata());
  }

  private static void pause() throws InterruptedIOException {
    try {
      Thread.sleep(ThreadLocalRandom.current().nextInt(LONGEST_PAUSE_MILLIS));
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
  }
}
