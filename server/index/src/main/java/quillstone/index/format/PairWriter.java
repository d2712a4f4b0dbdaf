package quillstone.index.format;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.apache.lucene.store.DataOutput;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import quillstone.index.segment.FieldIndex;
import quillstone.index.segment.ImpactScale;
import quillstone.index.segment.ListPostings;
import quillstone.model.runtime.HeapShare;

/**
 * Chooses a field's commonest terms, and writes postings for each pair of them that stand side by
 * side. Without those, a phrase such as "of the" would read positions in nearly every document.
 */
final class PairWriter {
  /** The heap that a posting takes until it is written, in a list that grows by halves. */
  static final int POSTING_BYTES = 5;

  /** These many words are about half of English text, so a quarter of its pairs are of them. */
  private static final int MAX_COMMON_TERMS = 127;

  // A common term is in so many documents at least, and in one of so many.
  private static final int MIN_POSTINGS = 32;
  private static final int MAX_SPACING = 8;

  /** Long documents that are alike have millions of terms that could be common. */
  private static final int MAX_CANDIDATES = 4096;

  /**
   * The postings that fit the heap of a merge. One is planned by those of its sources, but may find
   * many times as many if its common terms are not theirs.
   */
  private static final long MAX_POSTINGS = HeapShare.MERGES.bytes() / POSTING_BYTES;

  private record Candidate(BytesRef term, long occurrences) {}

  private final DocOrder order;
  private final @Nullable FieldIndex[] sources;
  private final byte[] norms;
  private final ImpactScale scale;
  private final List<Candidate> candidates = new ArrayList<>();

  // By pair: its frequency in the document at hand, its entries, and how many those are.
  private int[] frequencies = new int[0];
  private int[][] lists = new int[0][];
  private int[] sizes = new int[0];

  private int[] seenPairs = new int[0];
  private int commonCount;

  PairWriter(DocOrder order, @Nullable FieldIndex[] sources, byte[] norms, ImpactScale scale) {
    this.norms = norms;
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
    while (!invert(common)) {
      common = common.subList(0, common.size() / 2);
    }
    directory.writeVInt(commonCount);
    for (BytesRef term : common) {
      directory.writeVInt(term.length);
      directory.writeBytes(term.bytes, term.offset, term.length);
    }
    var dictionary = new DictionaryWriter();
    for (int pair = 0; pair < lists.length; pair++) {
      if (sizes[pair] > 0) {
        out.write(
            lists[pair],
            sizes[pair],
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

  /**
   * Says whether the pairs fit. It takes the documents in their new order, so that each list comes
   * out sorted.
   */
  private boolean invert(List<BytesRef> common) {
    commonCount = common.size();
    frequencies = new int[commonCount * commonCount];
    seenPairs = new int[frequencies.length + 1];
    sizes = new int[frequencies.length];
    lists = new int[frequencies.length][];
    Arrays.fill(lists, new int[0]);
    long postings = 0;
    var scratch = new PairFinder.Scratch();
    var finders = new PairFinder[sources.length];
    for (int doc = 0; commonCount > 0 && doc < order.size(); doc++) {
      int source = order.source(doc);
      FieldIndex field = sources[source];
      if (field != null) {
        if (finders[source] == null) {
          finders[source] =
              PairFinder.of(field, order.segments().get(source).size(), common, scratch);
        }
        int count = finders[source].find(order.oldDoc(doc));
        int different = countPairs(scratch.pairs, count);
        postings += different;
        if (postings > MAX_POSTINGS) {
          return false;
        }
        addPostings(doc, Byte.toUnsignedInt(norms[doc]), different);
      }
    }
    return true;
  }

  /** Returns how many different ones there are. */
  private int countPairs(int[] pairs, int count) {
    int seen = 0;
    for (int i = 0; i < count; i++) {
      seenPairs[seen] = pairs[i];
      seen += (frequencies[pairs[i]]++ - 1) >>> 31;
    }
    return seen;
  }

  private void addPostings(int doc, int norm, int count) {
    for (int i = 0; i < count; i++) {
      int pair = seenPairs[i];
      if (sizes[pair] == lists[pair].length) {
        lists[pair] = Arrays.copyOf(lists[pair], sizes[pair] + sizes[pair] / 2 + 8);
      }
      lists[pair][sizes[pair]++] = ListPostings.entryOf(doc, scale.impact(frequencies[pair], norm));
      frequencies[pair] = 0;
    }
  }
}
