package quillstone.model.schema;

import org.jspecify.annotations.Nullable;
import quillstone.model.wire.Added;
import quillstone.model.wire.Tag;

/**
 * Another name for a collection, which others may share.
 *
 * @param filter the JSON of a query that limits what the name shows, or empty
 * @param writeIndex whether writes to the name go here, or null if nobody has said
 * @param since the revision at which this collection got the name
 * @param hasSpanned whether the name has stood for several lineages at once, and so for none of
 *     them
 * @param writtenUntil the revision at which writes to the name last left this collection, or 0. A
 *     put that was on its way may still be stored at that revision, and at no later one
 * @param onlyRead whether it is on record that none has gone to this collection's lineage. Nothing
 *     is on record of an alias that 0.6 made
 * @param heard whether every replica has been heard since, so that none alone has such a put
 */
public record Alias(
    String filter,
    @Nullable Boolean writeIndex,
    long since,
    boolean hasSpanned,
    @Added(2) long writtenUntil,
    @Added(3) boolean onlyRead,
    @Added(4) boolean heard) {
  /** Of all collections together. */
  public static final int MAX_ALIASES = 5000;

  public static final int MAX_FILTER_CHARS = 16 << 10;

  /** One step of a change to the aliases. */
  public sealed interface Action {
    /** The id of the collection. */
    int collection();
  }

  @Tag(1)
  public record Add(int collection, String alias, String filter, @Nullable Boolean writeIndex)
      implements Action {}

  @Tag(2)
  public record Remove(int collection, String alias) implements Action {}

  /** Deletes the collection, so that an alias can take its name. */
  @Tag(3)
  public record RemoveIndex(int collection) implements Action {}

  public Alias(String filter, @Nullable Boolean writeIndex, long since, boolean hasSpanned) {
    this(filter, writeIndex, since, hasSpanned, 0, false, false);
  }

  public Alias withHistory(boolean spanned, boolean read, long until) {
    return new Alias(filter, writeIndex, since, spanned, until, read, false);
  }

  public boolean awaitsHearing() {
    return writtenUntil != 0 && !heard;
  }

  /** Once every replica of its collection has been heard under this revision. */
  public Alias heardIn(long revision) {
    return awaitsHearing() && revision > writtenUntil
        ? new Alias(filter, writeIndex, since, hasSpanned, writtenUntil, onlyRead, true)
        : this;
  }
}
