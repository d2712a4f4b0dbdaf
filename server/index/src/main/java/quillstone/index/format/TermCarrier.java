package quillstone.index.format;

import static java.util.Objects.requireNonNull;

import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import quillstone.index.segment.Postings;
import quillstone.index.segment.TermCursor;

/**
 * The terms of one written segment whose documents keep their order, as in an erasure. Nothing has
 * to be sorted, so positions are decoded a block at a time and copied in runs.
 */
final class TermCarrier implements TermSource {
  private final WrittenField field;
  private final TermCursor terms;
  private final DocRenumbering kept;
  private final int[] frequencies;
  private final PositionBlock block = new PositionBlock();
  private @Nullable Postings postings;
  private @Nullable WrittenPositions positions;
  private int size;
  private int nextPosting;

  TermCarrier(DocOrder order, WrittenField field) {
    this.field = field;
    terms = field.sortedTerms();
    kept = new DocRenumbering(order);
    frequencies = new int[order.size()];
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

  /** The term's entry in the old segment. */
  TermEntry entry() {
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
    var reader = (WrittenPositions) requireNonNull(postings).positions();
    int[] ranks = kept.ranks;
    for (int i = 0; i < size; ) {
      reader.readStarts(ranks[i], block);
      for (int[] starts = block.starts; i < size && ranks[i] < block.endRank; i++) {
        int index = ranks[i] - block.firstRank;
        frequencies[i] = starts[index + 1] - starts[index];
      }
    }
    positions = reader;
    nextPosting = 0;
    block.endRank = 0;
    return frequencies;
  }

  @Override
  public void readPositions(int count, int[] into) {
    int[] ranks = kept.ranks;
    int[] starts = block.starts;
    for (int at = 0; at < count; ) {
      int rank = ranks[nextPosting];
      if (rank >= block.endRank) {
        requireNonNull(positions).readBlock(rank, block);
      }
      int first = rank - block.firstRank;
      int run = Math.min(block.endRank - rank, size - nextPosting);
      while (ranks[nextPosting + run - 1] != rank + run - 1
          || starts[first + run] - starts[first] > count - at) {
        run--;
      }
      int length = starts[first + run] - starts[first];
      System.arraycopy(block.positions, starts[first], into, at, length);
      at += length;
      nextPosting += run;
    }
  }
}
