package quillstone.http;

/**
 * Since when a request's sender has heard nothing.
 *
 * @param cameNanos when the request's first bytes, or those of its handshake, reached this machine
 * @param shownSinceNanos as far as its own connection shows
 * @param queuedSinceNanos if a proxy has also queued it through the node's latest pauses
 */
record Silence(long cameNanos, long shownSinceNanos, long queuedSinceNanos) {
  /** For a request whose connection may not show all that it has waited. */
  Silence atWorst() {
    return new Silence(cameNanos, queuedSinceNanos, queuedSinceNanos);
  }

  Silence begunBy(long nanos) {
    return new Silence(
        cameNanos, Math.min(shownSinceNanos, nanos), Math.min(queuedSinceNanos, nanos));
  }
}
