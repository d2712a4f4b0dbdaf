package quillstone.index.legacy;

import static java.util.Objects.requireNonNull;

import com.carrotsearch.hppc.LongIntHashMap;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import quillstone.index.format.TermDictionary;
import quillstone.index.format.TermEntry;
import quillstone.index.io.SectionInput;
import quillstone.index.segment.HashedTerm;
import quillstone.index.segment.Postings;

/**
 * The pairs of a segment of the oldest version: of 127 words at most, in a dictionary of their own.
 */
public final class OldestPairs {
  /** By the offset of a common word's postings. */
  private final LongIntHashMap places = new LongIntHashMap();

  private final TermDictionary pairs;

  public OldestPairs(List<BytesRef> common, TermDictionary terms, TermDictionary pairs) {
    this.pairs = pairs;
    for (BytesRef word : common) {
      places.put(
          requireNonNull(terms.entryOf(new HashedTerm(word))).postingsOffset(), places.size());
    }
  }

  public static List<BytesRef> readWords(SectionInput directory) {
    return IntStream.range(0, directory.readVInt())
        .mapToObj(_ -> new BytesRef(directory.readBytes()))
        .toList();
  }

  public boolean isCommon(TermEntry word) {
    return places.containsKey(word.postingsOffset());
  }

  public @Nullable Postings find(TermEntry first, TermEntry second) {
    byte[] key = {
      (byte) places.get(first.postingsOffset()), (byte) places.get(second.postingsOffset())
    };
    return pairs.find(new HashedTerm(new BytesRef(key)));
  }
}
