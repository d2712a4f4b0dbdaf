package quillstone.postings;

import quillstone.model.cluster.ShardSet;
import quillstone.postings.analysis.AnalyzedDocument;
import quillstone.postings.recent.RecentIndex;
import quillstone.postings.row.FieldNumbers;
import quillstone.postings.segment.Keys;
import quillstone.postings.segment.Label;
import quillstone.postings.segment.TailNumbers;
import quillstone.postings.segment.TailSegment;
import quillstone.postings.segment.Totals;

/** The segment that is still growing. The lock of {@link NodePostings} guards it. */
final class Tail {
  private final RecentIndex index;
  private final Keys keys;
  private final Label[] labels;
  private final TailNumbers numbers;
  private final DeadDocuments dead;
  private final int maxDocuments;
  private final long maxTokens;
  private int size;
  private long tokens;

  Tail(FieldNumbers fields, PostingsSettings settings) {
    maxDocuments = settings.tailDocuments();
    maxTokens = PostingsSettings.tokensFor(maxDocuments);
    index = new RecentIndex(fields.mapping());
    keys = new Keys(maxDocuments);
    labels = new Label[maxDocuments];
    numbers = new TailNumbers(fields, maxDocuments);
    dead = new DeadDocuments(maxDocuments);
  }

  void add(Label label, AnalyzedDocument document) {
    numbers.set(index.add(document), document.row());
    keys.add(label);
    labels[size++] = label;
    tokens += document.row().length;
  }

  boolean kill(Label key) {
    return dead.kill(keys, document -> labels[document], key);
  }

  void kill(ShardSet shards) {
    dead.kill(keys, size, shards);
  }

  boolean isEmpty() {
    return size == 0;
  }

  boolean isFull() {
    return size == maxDocuments || tokens >= maxTokens;
  }

  /** The documents so far. Deaths still show in the result, and further documents do not. */
  HeldSegment freeze(Totals others) {
    return new HeldSegment(
        new TailSegment(index.contents(), keys, labels, numbers, index.bytesUsed(), others), dead);
  }
}
