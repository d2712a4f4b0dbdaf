package quillstone.index.state;

import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import quillstone.index.disk.Held;
import quillstone.index.disk.Row;
import quillstone.model.document.Key;

/** A version that has not been folded yet. */
public final class Entry implements Held {
  static final int NO_DOCUMENT = -1;

  private final Key key;
  private final Row row;
  private final byte[] packedBody;
  private final int document;
  private final long sequence;
  private final @Nullable Entry replaced;

  /**
   * @param document its number in the recent index, or {@link #NO_DOCUMENT} for a deletion record
   * @param replaced the id's earlier entry since the last freeze, which older snapshots still see
   */
  Entry(Prepared change, int document, long sequence, @Nullable Entry replaced) {
    this.key = change.key();
    this.row = change.row();
    this.packedBody = change.packedBody();
    this.document = document;
    this.sequence = sequence;
    this.replaced = replaced;
  }

  public Key key() {
    return key;
  }

  public int document() {
    return document;
  }

  @Override
  public BytesRef id() {
    return new BytesRef(key.id());
  }

  @Override
  public Row row() {
    return row;
  }

  @Override
  public byte[] packedBody() {
    return packedBody;
  }

  /** The id's entry as a snapshot with this sequence number sees it. */
  static @Nullable Entry asOf(@Nullable Entry newest, long sequence) {
    Entry entry = newest;
    while (entry != null && entry.sequence > sequence) {
      entry = entry.replaced;
    }
    return entry;
  }
}
