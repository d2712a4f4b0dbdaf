package quillstone.store.disk;

import java.util.ArrayList;
import java.util.Iterator;
import org.apache.lucene.util.StringHelper;

/**
 * The sources from which a segment's dictionary is made: the short ones among the documents whose
 * ids have a hash of at most a <em>bound</em>. The dictionary carries that bound, so a later
 * rewrite can tell whether it may hold scraps of a document.
 */
record DictionarySample(int bound) {
  /** More would pack hardly better, and fewer dictionaries would outlast an erasure. */
  private static final int SAMPLE_BYTES = 64 << 10;

  /** Not the seed that picks the shard, or a shard would be sampled wholly or not at all. */
  private static final int HASH_SEED = 0x2C1B3C6D;

  /** For a segment whose short sources take so much. */
  static DictionarySample forBytes(double shortBytes) {
    return new DictionarySample((int) (SAMPLE_BYTES / shortBytes * Integer.MAX_VALUE));
  }

  boolean includes(byte[] id) {
    return StringHelper.murmurhash3_x86_32(id, 0, id.length, HASH_SEED) >>> 1 <= bound;
  }

  /** Whether the other's segment has over twice as much, and so may well be unlike this one's. */
  boolean isOutgrownBy(DictionarySample other) {
    return bound / 2 > other.bound;
  }

  /** Takes documents that it {@link #includes}. Empty if too few of them are short. */
  byte[] train(Iterator<StoredVersion> included) {
    var sources = new ArrayList<byte[]>();
    for (int bytes = 0; bytes < 2 * SAMPLE_BYTES && included.hasNext(); ) {
      StoredVersion document = included.next();
      if (!BodyPlace.isLong(document.bodyBytes())) {
        sources.add(document.body());
        bytes += document.bodyBytes();
      }
    }
    return SourceDictionary.labelled(SourceDictionary.train(sources), this);
  }
}
