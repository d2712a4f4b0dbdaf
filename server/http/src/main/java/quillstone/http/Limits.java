package quillstone.http;

import java.time.Duration;
import quillstone.model.runtime.HeapAccount;

/** What the server takes from clients. docs/guides/api.md lists these. */
public final class Limits {
  /** A body that becomes a JSON tree, which can take 30 times its size in memory. */
  public static final int BODY_BYTES = 2 << 20;

  /** The same for an index's definition, in which a restore sends all that has been added to it. */
  public static final int DEFINITION_BYTES =
      Math.clamp(HeapAccount.processBytes() / 96, BODY_BYTES, 16 << 20);

  public static final int URL_BYTES = 16 << 10;
  public static final int HEADER_BYTES = 16 << 10;
  public static final Duration TIMEOUT = Duration.ofMinutes(5);

  /**
   * The largest body that is parsed on an event loop, in well under a millisecond. It draws on no
   * budget, so searches and takedowns get in however many bulks are in flight.
   */
  static final int SMALL_REQUEST_BYTES = 16 << 10;

  /** A put or a bulk that costs no more than this has a {@link Lane} apart from larger ones. */
  static final int SMALL_WRITE_BYTES = 512 << 10;

  /** An answer of up to this size is never refused for want of room, so a refusal always fits. */
  static final int TINY_RESPONSE_BYTES = 16 << 10;

  /** What a client must send or read in a second, while it holds room that others are denied. */
  static final int LEAST_BYTES_PER_SECOND = 64 << 10;

  /** The largest response that is written on an event loop. */
  static final int SMALL_RESPONSE_BYTES = 256 << 10;

  /** Reads that run at once for one connection. Further pipelined requests wait their turn. */
  static final int PIPELINE_DEPTH = 32;

  /** What a connection may hold of requests beyond those, so that none hides a hang-up. */
  static final int READ_AHEAD_BYTES = 8 << 20;

  /** What it may throw away beyond that. Then it stops reading, and its writes are refused. */
  static final int DISCARD_BYTES = 32 << 20;

  private Limits() {}
}
