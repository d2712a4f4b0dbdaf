package quillstone.index.format;

import static java.util.Objects.requireNonNull;

import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import quillstone.index.segment.Postings;
import quillstone.index.segment.TermCursor;

/**
 * The terms of a {@link CarriedField}. Nothing has to be sorted, so positions are copied in runs.
 */
final class TermCarrier implements TermSource {
  private final WrittenField field;
  private final TermCursor terms;
  private final CarriedField kept;
  private final int[] frequencies;
  private final PositionWindow window = new PositionWindow(/* readInOrder= */ true);
  private @Nullable Postings postings;

  private int size;
  private int nextPosting;

  TermCarrier(CarriedField kept) {
    this.kept = kept;
    field = kept.field;
    terms = field.sortedTerms();
    frequencies = new int[kept.ranks.length];
  }

  @Override
  public boolean next() {
    for (size = 0; size == 0; size = kept.take(postings)) {
      var _ = WrittenField.trim(field);
      if (!terms.next()) {
        return false;
      }
      postings = terms.postings();
    }
    return true;
  }

  @Override
  public BytesRef term() {
    return terms.term();
  }

  @Override
  public PositionsWriter.Source watchedBy(PairFinder finder, int[] docs, int[] counts) {
    return this;
  }

  @Override
  public TermEntry carriedEntry() {
    return ((WrittenPostings) requireNonNull(postings)).term();
  }

  @Override
  public int size() {
    return size;
  }

  @Override
  public int[] docs() {
    return kept.docs;
  }

  @Override
  public int[] frequencies() {
    window.open(requireNonNull(postings), kept.ranks[0], kept.ranks[size - 1] + 1);
    for (int i = 0; i < size; i++) {
      frequencies[i] = window.frequency(kept.ranks[i]);
    }
    nextPosting = 0;
    return frequencies;
  }

  @Override
  public void readGaps(int wanted, int count, int[] into) {
    int[] ranks = kept.ranks;
    for (int at = 0, end = nextPosting + wanted; nextPosting < end; ) {
      int rank = ranks[nextPosting];
      int run = Math.min(window.cover(rank), end - nextPosting);
      while (ranks[nextPosting + run - 1] != rank + run - 1) {
        run /= 2;
      }
      at = window.copy(rank, run, into, at);
      nextPosting += run;
    }
  }
}
