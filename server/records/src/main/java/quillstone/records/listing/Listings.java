package quillstone.records.listing;

import java.util.concurrent.CompletableFuture;
import quillstone.model.document.Head;
import quillstone.model.document.Key;
import quillstone.model.document.Version;

/** A coordinator's listings. Any thread may call it. */
public interface Listings {
  Key START = new Key(0, "");

  /**
   * The versions that were stored in this view or a later one.
   *
   * @param notFrom unless it is -1, earlier ones are wanted too, but for the copies from this
   *     collection
   * @param onlyDeletions whether only deletion records are wanted
   */
  record Changes(long sinceView, int notFrom, boolean onlyDeletions) {
    public static final Changes ALL = new Changes(0, -1);
    public static final Changes DELETIONS = new Changes(0, -1, true);

    public Changes(long sinceView, int notFrom) {
      this(sinceView, notFrom, false);
    }

    public boolean include(Head head) {
      Version version = head.version();
      return (version.latestStamp().view() >= sinceView
              || (notFrom >= 0 && !version.isCopiedFrom(notFrom)))
          && (!onlyDeletions || !(head.live() || version.takenDown()));
    }
  }

  /** No replica of a shard could prove itself fresh in time. */
  final class UnavailableException extends RuntimeException {
    UnavailableException(int shard) {
      super("no replica of shard " + shard + " could show that it is up to date");
    }
  }

  /**
   * The next page of the shards below {@code endShard}. It may be empty and not the last. It skips
   * nothing: it fails with {@link UnavailableException} instead.
   */
  default CompletableFuture<Page> page(Selection selection, Key after, int endShard) {
    return page(selection, after, endShard, KnownVersions.NONE);
  }

  /** The same, without the bodies of the known versions. */
  CompletableFuture<Page> page(Selection selection, Key after, int endShard, KnownVersions known);

  /**
   * Has each replica of the shard take all that the others have, even writes that were given up on.
   * Gives whether all three have done so in time.
   */
  CompletableFuture<Boolean> level(int shard);

  /** As {@link #page}, for some of one shard's versions. */
  CompletableFuture<Page> changed(Changes wanted, Key after);

  /**
   * The same for one shard's takedowns whose receipts do not say erased. A replica of an earlier
   * release gives the others too.
   */
  CompletableFuture<Page> openTakedowns(Key after);
}
