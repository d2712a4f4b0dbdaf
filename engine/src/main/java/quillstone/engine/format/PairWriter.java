package quillstone.engine.format;

import com.carrotsearch.hppc.IntArrayList;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntConsumer;
import org.apache.lucene.store.DataOutput;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import quillstone.engine.segment.DocumentRows;
import quillstone.engine.segment.FieldIndex;
import quillstone.engine.segment.ImpactScale;
import quillstone.engine.segment.ListPostings;
import quillstone.engine.segment.Positions;
import quillstone.engine.segment.Postings;

/**
 * Chooses a field's commonest terms, and writes postings for each pair of them that stand side by
 * side. Without those, a phrase such as "of the" would read positions in nearly every document.
 */
final class PairWriter {
  /** These many words are about half of English text, so a quarter of its pairs are of them. */
  private static final int MAX_COMMON_TERMS = 127;

  // A common term is in so many documents at least, and in one of so many.
  private static final int MIN_POSTINGS = 32;
  private static final int MAX_SPACING = 8;

  /** Long documents that are alike have millions of terms that could be common. */
  private static final int MAX_CANDIDATES = 4096;

  private record Candidate(BytesRef term, long occurrences) {}

  private record Reader(int code, Postings postings, Positions positions) {}

  private final DocOrder order;
  private final @Nullable FieldIndex[] sources;
  private final ImpactScale scale;
  private final List<Candidate> candidates = new ArrayList<>();

  // The document at hand: each position's common term plus one, and each pair's frequency.
  private byte[] codes = new byte[0];
  private final IntArrayList codedPositions = new IntArrayList();
  private int[] frequencies = new int[0];
  private final IntArrayList seenPairs = new IntArrayList();

  private IntArrayList[] lists = new IntArrayList[0];
  private int commonCount;

  PairWriter(DocOrder order, @Nullable FieldIndex[] sources, ImpactScale scale) {
    this.order = order;
    this.sources = sources;
    this.scale = scale;
  }

  /** The name in the dictionary of pairs of two common terms, by their places among those. */
  static BytesRef key(int first, int second) {
    return new BytesRef(new byte[] {(byte) first, (byte) second});
  }

  void consider(BytesRef term, int postings, long occurrences) {
    if (postings >= Math.max(MIN_POSTINGS, order.size() / MAX_SPACING)) {
      candidates.add(new Candidate(BytesRef.deepCopyOf(term), occurrences));
      if (candidates.size() == MAX_CANDIDATES) {
        keepCommonest();
      }
    }
  }

  /** Lists the common terms in the directory, and returns the dictionary of their pairs. */
  DictionaryWriter write(PostingsWriter out, DataOutput directory) throws IOException {
    keepCommonest();
    List<BytesRef> common = candidates.stream().map(Candidate::term).toList();
    commonCount = common.size();
    directory.writeVInt(commonCount);
    for (BytesRef term : common) {
      directory.writeVInt(term.length);
      directory.writeBytes(term.bytes, term.offset, term.length);
    }
    frequencies = new int[commonCount * commonCount];
    lists = new IntArrayList[frequencies.length];
    Arrays.setAll(lists, _ -> new IntArrayList());
    for (int source = 0; source < sources.length && commonCount > 0; source++) {
      FieldIndex field = sources[source];
      if (field != null) {
        invert(source, field, common);
      }
    }
    var dictionary = new DictionaryWriter();
    for (int pair = 0; pair < lists.length; pair++) {
      IntArrayList list = lists[pair];
      if (!list.isEmpty()) {
        Arrays.sort(list.buffer, 0, list.size());
        out.write(
            list.buffer,
            list.size(),
            0,
            dictionary.add(key(pair / commonCount, pair % commonCount)));
      }
    }
    return dictionary;
  }

  private void keepCommonest() {
    candidates.sort(Comparator.comparingLong(Candidate::occurrences).reversed());
    candidates.subList(Math.min(candidates.size(), MAX_COMMON_TERMS), candidates.size()).clear();
  }

  private void invert(int source, FieldIndex field, List<BytesRef> common) {
    DocumentRows rows = field.rows();
    IntConsumer counter = rows == null ? byPositions(field, common) : byRows(rows, common);
    for (int doc = 0; doc < order.segments().get(source).size(); doc++) {
      int newDoc = order.newDoc(source, doc);
      if (newDoc != DocOrder.DROPPED) {
        counter.accept(doc);
        addPostings(newDoc, field.norm(doc));
      }
    }
  }

  /** Counts a document's pairs. */
  private IntConsumer byPositions(FieldIndex field, List<BytesRef> common) {
    var readers = new ArrayList<Reader>();
    for (int code = 0; code < common.size(); code++) {
      Postings postings = field.postings(common.get(code));
      if (postings != null) {
        readers.add(new Reader(code, postings, postings.positions()));
      }
    }
    return doc -> {
      for (Reader reader : readers) {
        markPositions(reader, doc);
      }
      countPairs();
    };
  }

  /** Does the same with no search for any posting. */
  private IntConsumer byRows(DocumentRows rows, List<BytesRef> common) {
    // One place on, so that all that stands for no term can go to the first.
    byte[] codesByTerm = new byte[rows.termCount() + 1];
    for (int code = 0; code < common.size(); code++) {
      codesByTerm[Math.max(0, rows.numbers().applyAsInt(common.get(code)) + 1)] = (byte) (code + 1);
    }
    codesByTerm[0] = 0;
    return doc -> {
      int before = 0;
      for (int entry : rows.rows().apply(doc)) {
        int code = codesByTerm[Math.max(0, entry + 1)];
        if (before * code != 0) {
          countPair(before, code);
        }
        before = code;
      }
    };
  }

  private void countPair(int firstCode, int secondCode) {
    int pair = (firstCode - 1) * commonCount + secondCode - 1;
    if (frequencies[pair]++ == 0) {
      seenPairs.add(pair);
    }
  }

  private void markPositions(Reader reader, int doc) {
    int rank = reader.postings.rank(doc);
    if (rank < 0) {
      return;
    }
    int frequency = reader.positions.seek(rank);
    int from = codedPositions.size();
    codedPositions.ensureCapacity(from + frequency);
    int[] positions = codedPositions.buffer;
    reader.positions.read(frequency, positions, from);
    codedPositions.elementsCount += frequency;
    codes = ArrayUtil.grow(codes, positions[from + frequency - 1] + 2);
    for (int i = from; i < from + frequency; i++) {
      codes[positions[i]] = (byte) (reader.code + 1);
    }
  }

  private void countPairs() {
    for (int i = 0; i < codedPositions.size(); i++) {
      int position = codedPositions.buffer[i];
      if (codes[position + 1] != 0) {
        countPair(codes[position], codes[position + 1]);
      }
    }
    for (int i = 0; i < codedPositions.size(); i++) {
      codes[codedPositions.buffer[i]] = 0;
    }
    codedPositions.elementsCount = 0;
  }

  private void addPostings(int doc, int norm) {
    for (int i = 0; i < seenPairs.size(); i++) {
      int pair = seenPairs.buffer[i];
      lists[pair].add(ListPostings.entryOf(doc, scale.impact(frequencies[pair], norm)));
      frequencies[pair] = 0;
    }
    seenPairs.elementsCount = 0;
  }
}
