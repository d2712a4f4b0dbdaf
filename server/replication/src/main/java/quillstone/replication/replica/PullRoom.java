package quillstone.replication.replica;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import quillstone.model.cluster.ShardSet;
import quillstone.replication.replica.PullSteps.Purpose;
import quillstone.replication.storage.Watermark;
import quillstone.replication.storage.Watermark.Allowance;

/**
 * The disk's room for one {@link Pull}. While there is none for the puts, it takes the peer's
 * deletes and takedowns ahead of them. Their text must go, and nothing else may ever make that
 * room.
 */
final class PullRoom {
  /** A shorter wait for room, as for a trim of the log, is not worth a search for removals. */
  private static final int WAITS_PER_SEARCH = 20;

  private final PullSteps talk;
  private final Watermark watermark;
  private final Lookahead removals;

  /** Null unless the pull is part of a recovery. */
  private final @Nullable ErasureRoomClaim roomClaim;

  /** By export. */
  private final Map<Long, Long> awaitedBytes = new HashMap<>();

  private int searchesInVain;

  PullRoom(PullSteps talk, ShardSet shards, @Nullable ErasureRoomClaim roomClaim) {
    this.talk = talk;
    this.watermark = talk.local.watermark;
    this.roomClaim = roomClaim;
    this.removals =
        new Lookahead(
            talk, shards, (some, heads, next) -> Backfill.runForRemovals(talk, some, heads, next));
  }

  boolean admits(long putBytes) {
    boolean fits = watermark.admitsFromPeer(putBytes, allowance());
    if (fits) {
      searchesInVain = 0;
    }
    return fits;
  }

  /**
   * How often it has taken the peer's removals, and judged the room anew, since anything fitted.
   */
  int searchesInVain() {
    return searchesInVain;
  }

  /**
   * Whether the rest of an export fits beside that of the others, and could then be erased. If not,
   * its shards may yet fit document by document.
   */
  boolean admitsFiles(long export, long bytesLeft, long erasureBytes) {
    watermark.measure();
    awaitedBytes.put(export, bytesLeft);
    long bytes = awaitedBytes.values().stream().mapToLong(Long::longValue).sum();
    return bytes <= watermark.roomBytes(allowance(), erasureBytes);
  }

  void forgetFiles(long export) {
    awaitedBytes.remove(export);
  }

  /** Waits a little, after so many earlier waits, and then it is worth asking again. */
  void await(long waits, Runnable then) {
    talk.pause(
        talk.local.settings.followNanos(),
        () -> {
          if ((waits + 1) % WAITS_PER_SEARCH == 0) {
            removals.walk(_ -> review(() -> searched(then)));
          } else if (waits == 0 && roomClaim != null && !roomClaim.isGranted()) {
            review(then);
          } else {
            then.run();
          }
        });
  }

  private void searched(Runnable then) {
    searchesInVain++;
    then.run();
  }

  private void review(Runnable then) {
    if (roomClaim == null) {
      then.run();
    } else {
      roomClaim.review(talk, then);
    }
  }

  private Allowance allowance() {
    if (roomClaim != null) {
      return roomClaim.allowance();
    }
    return talk.purpose() == Purpose.MOVE ? Allowance.ABOVE_RESERVE : Allowance.NONE;
  }
}
