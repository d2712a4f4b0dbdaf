package quillstone.postings;

import quillstone.model.cluster.ShardSet;
import quillstone.postings.analysis.AnalyzedDocument;
import quillstone.postings.recent.RecentIndex;
import quillstone.postings.row.FieldNumbers;
import quillstone.postings.segment.Keys;
import quillstone.postings.segment.TailNumbers;
import quillstone.postings.segment.TailSegment;
import quillstone.postings.segment.Totals;
import quillstone.postings.segment.Word;

/** The segment that is still growing. The lock of {@link NodePostings} guards it. */
final class Tail {
  private final RecentIndex index;
  private final Keys keys;
  private final TailNumbers numbers;
  private final DeadDocuments dead;
  private final int maxDocuments;
  private final long maxTokens;
  private long tokens;

  Tail(FieldNumbers fields, PostingsSettings settings) {
    maxDocuments = settings.tailDocuments();
    maxTokens = settings.tokensFor(maxDocuments);
    index = new RecentIndex(fields.mapping());
    keys = new Keys(maxDocuments);
    numbers = new TailNumbers(fields, maxDocuments);
    dead = new DeadDocuments(maxDocuments);
  }

  void add(Word key, AnalyzedDocument document) {
    numbers.set(index.add(document), document.row());
    keys.add(key);
    tokens += document.row().length;
  }

  boolean kill(Word key) {
    return dead.kill(keys, key);
  }

  void kill(ShardSet shards) {
    dead.kill(keys, shards);
  }

  boolean isEmpty() {
    return keys.size() == 0;
  }

  boolean isFull() {
    return keys.size() == maxDocuments || tokens >= maxTokens;
  }

  /** The documents so far. Deaths still show in the result, and further documents do not. */
  HeldSegment freeze(Totals others) {
    return new HeldSegment(
        new TailSegment(index.contents(), keys.snapshot(), numbers, index.bytesUsed(), others),
        dead);
  }
}
