package quillstone.http;

import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Tells how long requests may have lain in a socket that was left unread, as behind a deep
 * pipeline. The kernel dates only its latest bytes. Owned by the connection's event loop.
 */
final class Backlog {
  /** If nothing comes within this long of asking for more, the socket had nothing. */
  private static final long EMPTY_NANOS = SECONDS.toNanos(2);

  private final PauseWatch pauses;
  private boolean exists;
  private long sinceNanos;
  private long askedNanos;
  private long pausedAtAskingNanos;

  Backlog(PauseWatch pauses) {
    this.pauses = pauses;
  }

  void noteAsking(long nowNanos) {
    if (exists) {
      askedNanos = nowNanos;
      pausedAtAskingNanos = pauses.pausedNanos(nowNanos);
    }
  }

  /** Called before the bytes of a read are handled. */
  void noteBytes(long nowNanos) {
    long pausedNanos = pauses.pausedNanos(nowNanos) - pausedAtAskingNanos;
    exists &= nowNanos - askedNanos - pausedNanos < EMPTY_NANOS;
  }

  /**
   * Called after the bytes of a read have been handled.
   *
   * @param emptied whether the read took all that the socket had
   * @param stopped whether the socket is left unread from now on
   */
  void noteRead(long nowNanos, boolean emptied, boolean stopped) {
    if (emptied || !exists) {
      exists = stopped;
      sinceNanos = nowNanos;
    }
    noteAsking(nowNanos);
  }

  /** The earliest that the bytes being handled can have come, or else now. */
  long sinceNanos(long nowNanos) {
    return exists ? sinceNanos : nowNanos;
  }
}
