package quillstone.postings.rank;

import org.apache.lucene.util.Bits;
import org.jspecify.annotations.Nullable;
import quillstone.model.cluster.ShardSet;
import quillstone.postings.segment.Batch;
import quillstone.postings.segment.Keys;
import quillstone.postings.segment.Postings;
import quillstone.postings.segment.Segment;
import quillstone.postings.segment.Word;

/**
 * The documents that one search is over: the live ones of some shards in some segments.
 *
 * @param dead for each segment, the documents that have been replaced or removed
 * @param shards null if no live document is of a shard that is not wanted
 * @param lastShard the highest of those shards
 */
public record Scope(Segment[] segments, Bits[] dead, @Nullable ShardSet shards, int lastShard) {
  public Scope(Segment[] segments, Bits[] dead, @Nullable ShardSet shards) {
    this(segments, dead, shards, shards == null ? -1 : shards.stream().max().orElseThrow());
  }

  /** How many of the documents hold the word. */
  public long count(Word word) {
    var batch = new Batch();
    long count = 0;
    for (int segment = 0; segment < segments.length; segment++) {
      Postings postings = segments[segment].find(word);
      if (postings != null) {
        int end = rewind(postings, segment);
        for (boolean more = true; more; count += batch.size) {
          more = postings.scan(end, 1, batch);
          restrict(batch, segment);
        }
      }
    }
    return count;
  }

  /** Starts a scan of the wanted shards' part of a segment, and returns where that part ends. */
  int rewind(Postings postings, int segment) {
    Segment documents = segments[segment];
    postings.rewind(shards == null ? 0 : documents.startOf(shards.next(0)));
    return shards == null ? documents.size() : documents.endOf(lastShard);
  }

  /** Drops the documents that are dead or of other shards. Values must not be negative. */
  void restrict(Batch batch, int segment) {
    if (shards != null) {
      Keys keys = segments[segment].keys();
      for (int i = 0; i < batch.size; i++) {
        batch.values[i] |= shards.contains(keys.shard(batch.documents[i])) ? 0 : -1;
      }
    }
    Bits gone = dead[segment];
    for (int i = 0; i < batch.size; i++) {
      batch.values[i] |= gone.get(batch.documents[i]) ? -1 : 0;
    }
    batch.keepAtLeast(0);
  }
}
