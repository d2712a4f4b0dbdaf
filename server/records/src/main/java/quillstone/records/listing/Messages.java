package quillstone.records.listing;

import org.jspecify.annotations.Nullable;
import quillstone.model.document.Key;
import quillstone.model.freshness.Evidence;
import quillstone.model.runtime.Protocol;
import quillstone.model.runtime.Protocol.Traffic;
import quillstone.model.wire.Added;
import quillstone.model.wire.Codec;

/** What a {@link Lister} and a {@link PageReader} say to each other. */
final class Messages {
  /** Asks for a page of one shard. */
  record Ask(
      long id,
      Selection selection,
      Key after,
      KnownVersions known,
      Evidence evidence,
      @Added(1) long sinceView,
      @Added(2) boolean onlyOpen,
      @Added(3) @Nullable Integer notFrom,
      @Added(4) boolean level,
      @Added(5) boolean onlyDeletions) {
    Listings.Changes changes() {
      return new Listings.Changes(sinceView, notFrom == null ? -1 : notFrom, onlyDeletions);
    }
  }

  /** The page is null if the replica declines. */
  record Answer(long id, @Nullable Page page) {}

  static final Protocol<Ask> ASK = new Protocol<>(60, Traffic.CONTROL, Codec.of(Ask.class));
  static final Protocol<Answer> ANSWER = new Protocol<>(61, Traffic.BULK, Codec.of(Answer.class));

  private Messages() {}
}
