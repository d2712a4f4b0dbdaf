package quillstone.search;

import java.util.List;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefHash;
import org.jspecify.annotations.Nullable;
import quillstone.index.segment.TermCursor;
import quillstone.model.cluster.ShardSet;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Finding;
import quillstone.model.search.Vocabulary;
import quillstone.model.search.WordList;
import quillstone.search.DictionaryWalk.Range;
import quillstone.store.Snapshot;

/** Lists the words of one slice that live documents hold in any text field. */
final class WordLister implements SteppedTask {
  /** Bounds the heap that it takes. The largest segment is read first, and has the common words. */
  private static final int MAX_SEEN = 4 * Vocabulary.MAX_WORDS;

  private final BytesRefHash seen = new BytesRefHash();
  private final int slice;
  private final DictionaryWalk walk;
  private long[] holders = new long[0];

  WordLister(Mapping mapping, int slice, Snapshot snapshot, ShardSet shards) {
    List<Range> ranges = Vocabulary.prefixesOf(slice).mapToObj(WordLister::rangeOf).toList();
    this.slice = slice;
    walk =
        new DictionaryWalk(
            mapping, HolderCounter.of(snapshot, shards), ranges, (_, at, in) -> add(at, in));
  }

  @Override
  public @Nullable Finding step() {
    return walk.step() ? null : new Finding.Listed(vocabulary());
  }

  /** UTF-8 has no byte 0xFF. The first range starts at the empty term. */
  private static Range rangeOf(int prefix) {
    byte[] bound = {(byte) (prefix >> Byte.SIZE), (byte) prefix, (byte) 0xFF};
    int shortest = prefix == 0 ? 0 : bound[1] == 0 ? 1 : 2;
    return new Range(new BytesRef(bound, 0, shortest), new BytesRef(bound));
  }

  private void add(TermCursor at, HolderCounter segment) {
    BytesRef word = at.term();
    boolean wanted = word.length <= WordList.MAX_WORD_BYTES && Vocabulary.sliceOf(word) == slice;
    int count = wanted ? segment.count(at.postings()) : 0;
    if (count > 0 && (seen.size() < MAX_SEEN || seen.find(word) >= 0)) {
      int added = seen.add(word);
      holders = ArrayUtil.grow(holders, seen.size());
      holders[added < 0 ? -added - 1 : added] += count;
    }
  }

  private Vocabulary vocabulary() {
    var words = new WordList.Builder();
    long[] sorted = new long[seen.size()];
    int[] order = seen.sort();
    var word = new BytesRef();
    for (int i = 0; i < sorted.length; i++) {
      words.add(seen.get(order[i], word));
      sorted[i] = holders[order[i]];
    }
    return new Vocabulary(words.build(), sorted).commonest(Vocabulary.MAX_WORDS, 1);
  }
}
