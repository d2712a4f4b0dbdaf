package quillstone.engine.search;

import java.util.ArrayDeque;
import java.util.Queue;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefHash;
import org.jspecify.annotations.Nullable;
import quillstone.engine.segment.FieldIndex;
import quillstone.engine.segment.TermCursor;
import quillstone.engine.store.Snapshot;
import quillstone.model.cluster.ShardSet;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Finding;
import quillstone.model.search.Vocabulary;
import quillstone.model.search.WordCounts;
import quillstone.model.search.WordList;

/** Lists the words of one slice that live documents hold in any text field. */
final class WordLister implements SteppedTask {
  private static final int TERMS_PER_STEP = 1024;
  private static final int PREFIXES = 1 << Short.SIZE;

  /** Bounds the heap that it takes. The largest segment is read first, and has the common words. */
  private static final int MAX_SEEN = 4 * Vocabulary.MAX_WORDS;

  private record Dictionary(HolderCounter segment, FieldIndex field) {}

  private final int slice;
  private final Queue<Dictionary> unread = new ArrayDeque<>();
  private final BytesRefHash seen = new BytesRefHash();
  private long[] holders = new long[0];
  private int nextPrefix;
  private @Nullable TermCursor cursor;

  WordLister(Mapping mapping, int slice, Snapshot snapshot, ShardSet shards) {
    this.slice = slice;
    for (HolderCounter segment : HolderCounter.of(snapshot, shards)) {
      for (String name : WordCounts.fieldsOf(mapping)) {
        FieldIndex field = segment.field(mapping.numberOf(name));
        if (field != null) {
          unread.add(new Dictionary(segment, field));
        }
      }
    }
  }

  @Override
  public @Nullable Finding step() {
    if (unread.isEmpty()) {
      return new Finding.Listed(vocabulary());
    }
    for (int i = 0; i < TERMS_PER_STEP && !unread.isEmpty(); i++) {
      if (cursor != null && cursor.next()) {
        add(cursor, unread.element().segment);
      } else {
        cursor = nextCursor();
      }
    }
    return null;
  }

  /** The terms of the slice's next prefix. Null between two dictionaries. */
  private @Nullable TermCursor nextCursor() {
    while (nextPrefix < PREFIXES) {
      int first = nextPrefix >> Byte.SIZE;
      int second = nextPrefix++ & 0xFF;
      if (Vocabulary.sliceOf(first, second) == slice) {
        byte[] bound = {(byte) first, (byte) second, (byte) 0xFF};
        return unread
            .element()
            .field
            .terms(new BytesRef(bound, 0, second == 0 ? 1 : 2), new BytesRef(bound));
      }
    }
    nextPrefix = 0;
    unread.remove();
    return null;
  }

  private void add(TermCursor at, HolderCounter segment) {
    BytesRef word = at.term();
    int count = word.length > WordList.MAX_WORD_BYTES ? 0 : segment.count(at.postings());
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
