package quillstone.cli.client;

import java.util.Locale;
import java.util.concurrent.TimeUnit;
import quillstone.cli.text.Terminal;

/** Counts what became of a long list of writes, and shows progress and failures. Thread-safe. */
public final class Tally {
  private static final long PROGRESS_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final int MAX_NAMED_WITHOUT_DOCUMENT = 20;

  private final String verb;
  private final long startNanos = System.nanoTime();
  private long shownNanos = startNanos;
  private long done;
  private long takenDown;
  private long withoutDocument;
  private long failed;
  private long unknown;

  /** The verb says what happens to a document, such as "loaded". */
  public Tally(String verb) {
    this.verb = verb;
  }

  public synchronized void done(int count) {
    done += count;
    long now = System.nanoTime();
    if (now - shownNanos > PROGRESS_NANOS) {
      shownNanos = now;
      System.err.printf("%,d %s, %,.0f a second%n", done, verb, done * 1e9 / (now - startNanos));
    }
  }

  public synchronized void skippedTakenDown(int count) {
    takenDown += count;
  }

  /** Any id can be taken down, so this is the only sign of one that was mistyped. */
  public synchronized void hadNoDocument(String place, String id) {
    if (++withoutDocument <= MAX_NAMED_WITHOUT_DOCUMENT) {
      System.err.println(place + ": no document had the id [" + Terminal.safe(id) + "]");
    }
  }

  public synchronized void failed(String place, String reason) {
    failed++;
    System.err.println(place + ": " + Terminal.safe(reason));
  }

  /** Notes a write that may or may not have taken effect. */
  public synchronized void unknown(String place, String reason) {
    unknown++;
    System.err.println(place + ": " + Terminal.safe(reason));
  }

  public synchronized boolean anyFailed() {
    return failed + unknown > 0;
  }

  public synchronized String summary() {
    return String.format(Locale.ROOT, "%,d %s", done, verb)
        + (withoutDocument > 0
            ? String.format(Locale.ROOT, ", of which %,d had no document", withoutDocument)
            : "")
        + (takenDown > 0
            ? String.format(Locale.ROOT, ", %,d skipped as taken down", takenDown)
            : "")
        + (failed > 0 ? String.format(Locale.ROOT, ", %,d failed", failed) : "")
        + (unknown > 0 ? String.format(Locale.ROOT, ", %,d of unknown outcome", unknown) : "");
  }
}
