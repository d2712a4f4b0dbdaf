package quillstone.index.format;

import java.util.Arrays;
import java.util.List;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import quillstone.index.segment.DocWindow;
import quillstone.index.segment.DocumentRows;
import quillstone.index.segment.FieldIndex;
import quillstone.index.segment.Positions;
import quillstone.index.segment.Postings;

/**
 * Finds where common terms stand side by side in the documents of one segment. A term's
 * <em>code</em> is its place among those plus one, and a pair is numbered by its two places.
 */
abstract class PairFinder {
  /** What the finders of one field share, since one document can make each of these large. */
  static final class Scratch {
    /** The pairs of the document that was asked about last, with repeats. */
    int[] pairs = new int[0];

    // The common terms' positions in it, and the code at each position.
    private int[] positions = new int[0];
    private byte[] codes = new byte[0];
  }

  final Scratch scratch;
  final int commonCount;

  private PairFinder(int commonCount, Scratch scratch) {
    this.scratch = scratch;
    this.commonCount = commonCount;
  }

  /** Takes at most 127 terms, and how many documents the segment has. */
  static PairFinder of(FieldIndex field, int documents, List<BytesRef> common, Scratch scratch) {
    DocumentRows rows = field.rows();
    return rows == null
        ? new ByPositions(field, documents, common, scratch)
        : new ByRows(rows, common, scratch);
  }

  /** Returns how many pairs the document has. */
  abstract int find(int doc);

  /** Returns how many there are then, with no branch on whether both are codes. */
  final int add(int count, int firstCode, int secondCode) {
    scratch.pairs[count] = (firstCode - 1) * commonCount + secondCode - 1;
    return count + (-(firstCode * secondCode) >>> 31);
  }

  private static final class ByRows extends PairFinder {
    private final DocumentRows rows;

    /** One place on, so that all that stands for no term can go to the first. */
    private final byte[] codesByTerm;

    ByRows(DocumentRows rows, List<BytesRef> common, Scratch scratch) {
      super(common.size(), scratch);
      this.rows = rows;
      codesByTerm = new byte[rows.terms().list().size() + 1];
      for (int place = 0; place < common.size(); place++) {
        codesByTerm[Math.max(0, rows.terms().find(common.get(place)) + 1)] = (byte) (place + 1);
      }
      codesByTerm[0] = 0;
    }

    @Override
    int find(int doc) {
      int[] row = rows.rows().apply(doc);
      scratch.pairs = ArrayUtil.growNoCopy(scratch.pairs, row.length);
      int count = 0;
      int before = 0;
      for (int entry : row) {
        int code = codesByTerm[Math.max(0, entry + 1)];
        count = add(count, before, code);
        before = code;
      }
      return count;
    }
  }

  /** It must be asked about documents in ascending order, which a merge keeps. */
  private static final class ByPositions extends PairFinder {
    private static final int WINDOW_DOCS = 1024;
    private static final int WORDS_PER_DOC = 2;

    private final FieldIndex field;
    private final List<BytesRef> common;
    private final int documents;
    private final @Nullable Postings[] postings;
    private final Positions[] readers;

    /** Each term's postings in the documents before {@link #nextDoc}. */
    private final int[] ranks;

    /** For each document of the window, a bit for each term that it has. */
    private final long[] held = new long[WORDS_PER_DOC * WINDOW_DOCS];

    private final DocWindow window = new DocWindow(0, WINDOW_DOCS);
    private int nextDoc;

    ByPositions(FieldIndex field, int documents, List<BytesRef> common, Scratch scratch) {
      super(common.size(), scratch);
      this.documents = documents;
      this.field = field;
      this.common = common;
      postings = new Postings[commonCount];
      readers = new Positions[commonCount];
      ranks = new int[commonCount];
      openTerms();
    }

    @Override
    int find(int doc) {
      while (nextDoc < doc) {
        var _ = step(/* wanted= */ false);
      }
      int coded = step(/* wanted= */ true);
      scratch.pairs = ArrayUtil.growNoCopy(scratch.pairs, coded);
      int[] positions = scratch.positions;
      byte[] codes = scratch.codes;
      int count = 0;
      for (int i = 0; i < coded; i++) {
        count = add(count, codes[positions[i]], codes[positions[i] + 1]);
      }
      for (int i = 0; i < coded; i++) {
        codes[positions[i]] = 0;
      }
      return count;
    }

    /** Passes the next document, and returns how many of its positions it has given codes. */
    private int step(boolean wanted) {
      if (nextDoc % WINDOW_DOCS == 0) {
        fillWindow();
      }
      int first = WORDS_PER_DOC * (nextDoc++ % WINDOW_DOCS);
      int coded = 0;
      for (int word = 0; word < WORDS_PER_DOC; word++) {
        for (long rest = held[first + word]; rest != 0; rest &= rest - 1) {
          int place = word * Long.SIZE + Long.numberOfTrailingZeros(rest);
          int rank = ranks[place]++;
          coded = wanted ? readPositions(place, rank, coded) : 0;
        }
      }
      return coded;
    }

    private int readPositions(int place, int rank, int coded) {
      int frequency = readers[place].seek(rank);
      int end = coded + frequency;
      scratch.positions = ArrayUtil.grow(scratch.positions, end);
      int[] positions = scratch.positions;
      readers[place].read(frequency, positions, coded);
      scratch.codes = ArrayUtil.grow(scratch.codes, positions[end - 1] + 2);
      for (int i = coded; i < end; i++) {
        scratch.codes[positions[i]] = (byte) (place + 1);
      }
      return end;
    }

    private void openTerms() {
      for (int place = 0; place < commonCount; place++) {
        Postings list = field.postings(common.get(place));
        postings[place] = list;
        if (list != null) {
          readers[place] = list.positions();
        }
      }
    }

    private void fillWindow() {
      if (WrittenField.trim(field)) {
        openTerms();
      }
      Arrays.fill(held, 0);
      window.cover(nextDoc, Math.min(documents, nextDoc + WINDOW_DOCS));
      for (int place = 0; place < commonCount; place++) {
        Postings list = postings[place];
        if (list != null) {
          window.clear();
          list.addAllTo(window);
          int word = place / Long.SIZE;
          long bit = 1L << place;
          window.forEach(doc -> held[WORDS_PER_DOC * (doc % WINDOW_DOCS) + word] |= bit);
        }
      }
    }
  }
}
