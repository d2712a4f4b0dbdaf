package quillstone.model.document;

import quillstone.model.wire.Added;
import quillstone.model.wire.Tag;

/** What a put or a delete demands of the version that it replaces. */
public sealed interface Condition {
  /** No document has the id. */
  @Tag(1)
  record Absent() implements Condition {}

  /** The document is still the one that was read with these numbers. */
  @Tag(2)
  record Unchanged(long seqNo, long primaryTerm) implements Condition {
    public static Unchanged since(Version read) {
      return new Unchanged(read.seqNo(), read.primaryTerm());
    }
  }

  /** Its external version may equal that of the write, where it must otherwise be lower. */
  @Tag(3)
  record NotNewer() implements Condition {}

  /**
   * Nothing has been stored since this version, not even a noop. It may be a deletion or {@link
   * Version#NONE}.
   */
  @Tag(4)
  record Follows(Version version) implements Condition {}

  /**
   * No other write has followed this one. It is for a copy from the collection with this id, which
   * its {@linkplain WriteIds write id} will show. With an external version it outranks a write that
   * overlaps it.
   *
   * @param madeUp see {@link Version#hasMadeUpNumber}
   */
  @Tag(5)
  record Copies(long follows, int source, @Added(1) boolean madeUp) implements Condition {
    public Copies(long follows, int source) {
      this(follows, source, false);
    }
  }

  /**
   * No other write has followed this one. It is for a request that changes nothing, and yet must
   * pass all that a write must. See {@link Write#keeping} and {@link Write#checking}.
   */
  @Tag(6)
  record Stands(long writeId) implements Condition {}

  /** Nothing. It is for a takedown that {@linkplain Version#carriesReceipt carries a receipt}. */
  @Tag(7)
  record Carries() implements Condition {}
}
