package quillstone.search.proximity;

import java.util.Collection;
import java.util.List;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.queries.intervals.IntervalIterator;
import org.apache.lucene.queries.intervals.IntervalMatchesIterator;
import org.apache.lucene.queries.intervals.IntervalQuery;
import org.apache.lucene.queries.intervals.IntervalsSource;
import org.apache.lucene.search.QueryVisitor;
import org.jspecify.annotations.Nullable;
import quillstone.search.account.SearchAccount;

/**
 * Shows Lucene a word's positions in the text at hand. Each text is the next even document. A word
 * that it lacks skips to the odd one after, which all words claim to be in, and nobody reads.
 */
final class WordSource extends IntervalsSource {
  static final int DOCS_PER_TEXT = 2;

  private final int number;
  private final int length;
  private final WordPositions word;
  private final SearchAccount account;

  WordSource(int number, int length, WordPositions word, SearchAccount account) {
    this.number = number;
    this.length = length;
    this.word = word;
    this.account = account;
  }

  @Override
  public IntervalIterator intervals(String field, @Nullable LeafReaderContext unused) {
    return new Cursor();
  }

  @Override
  public IntervalMatchesIterator matches(String field, LeafReaderContext context, int doc) {
    throw new UnsupportedOperationException("snippets are made from the intervals");
  }

  @Override
  public void visit(String field, QueryVisitor visitor) {
    visitor.visitLeaf(new IntervalQuery(field, this));
  }

  @Override
  public int minExtent() {
    return length;
  }

  @Override
  public Collection<IntervalsSource> pullUpDisjunctions() {
    return List.of(this);
  }

  /** Lucene orders alternatives by it, and so it is the same at every replica. */
  @Override
  public int hashCode() {
    return number;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof WordSource source && number == source.number;
  }

  @Override
  public String toString() {
    return "word " + number;
  }

  private final class Cursor extends IntervalIterator {
    private int doc = -1;
    private int next;
    private int position = -1;

    @Override
    public int advance(int target) {
      next = 0;
      position = -1;
      doc = word.count > 0 ? target : target | 1;
      return doc;
    }

    @Override
    public int nextInterval() {
      account.poll(1);
      while (next < word.count && word.positions[next] == position) {
        next++;
      }
      position = next < word.count ? word.positions[next++] : NO_MORE_INTERVALS;
      return position;
    }

    @Override
    public int start() {
      return position;
    }

    @Override
    public int end() {
      return position;
    }

    @Override
    public int gaps() {
      return 0;
    }

    @Override
    public int docID() {
      return doc;
    }

    @Override
    public int nextDoc() {
      return advance(doc + 1);
    }

    @Override
    public long cost() {
      return 1;
    }

    @Override
    public float matchCost() {
      return 1;
    }
  }
}
