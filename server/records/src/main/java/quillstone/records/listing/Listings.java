package quillstone.records.listing;

import java.util.concurrent.CompletableFuture;
import quillstone.model.document.Key;

/** A coordinator's listings. Any thread may call it. */
public interface Listings {
  Key START = new Key(0, "");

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

  /** The same for one shard's versions that were stored in this view or a later one. */
  CompletableFuture<Page> changedSince(long view, Key after);

  /**
   * The same for one shard's takedowns whose receipts do not say erased. A replica of an earlier
   * release gives the others too.
   */
  CompletableFuture<Page> openTakedowns(Key after);
}
