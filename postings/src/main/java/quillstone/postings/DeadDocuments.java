package quillstone.postings;

import java.util.function.IntFunction;
import org.apache.lucene.util.FixedBitSet;
import quillstone.model.cluster.ShardSet;
import quillstone.postings.segment.Keys;
import quillstone.postings.segment.Label;

/** The dead documents of one segment. A set that has been shared is copied, at most 8 KB. */
final class DeadDocuments {
  private FixedBitSet bits;
  private int count;
  private boolean shared;

  DeadDocuments(int capacity) {
    bits = new FixedBitSet(capacity);
  }

  int count() {
    return count;
  }

  boolean contains(int document) {
    return bits.get(document);
  }

  /** The set as it is now, which will never change. */
  FixedBitSet share() {
    shared = true;
    return bits;
  }

  /** Returns whether the document was alive. */
  boolean kill(int document) {
    if (bits.get(document)) {
      return false;
    }
    if (shared) {
      bits = bits.clone();
      shared = false;
    }
    bits.set(document);
    count++;
    return true;
  }

  /** Returns whether a live document had the key. */
  boolean kill(Keys keys, IntFunction<Label> labels, Label key) {
    int found =
        keys.find(
            key.keyHash(), document -> !contains(document) && labels.apply(document).hasKeyOf(key));
    return found != Keys.ABSENT && kill(found);
  }

  void kill(Keys keys, int size, ShardSet shards) {
    for (int document = 0; document < size; document++) {
      if (shards.contains(keys.shard(document))) {
        kill(document);
      }
    }
  }
}
