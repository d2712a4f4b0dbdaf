package quillstone.engine.search;

import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import quillstone.engine.store.Snapshot;
import quillstone.model.cluster.ShardSet;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Finding;
import quillstone.model.search.WordCounts;
import quillstone.model.search.WordList;

/** Counts the live documents that hold each word of a list, in each text field. */
final class WordCounter implements SteppedTask {
  private static final int WORDS_PER_STEP = 32;

  private final Mapping mapping;
  private final WordList words;
  private final HolderCounter[] segments;
  private final Map<String, WordCounts> found = new LinkedHashMap<>();
  private int next;

  WordCounter(Mapping mapping, WordList words, Snapshot snapshot, ShardSet shards) {
    this.mapping = mapping;
    this.words = words;
    segments = HolderCounter.of(snapshot, shards);
    for (String field : WordCounts.fieldsOf(mapping)) {
      var totals = snapshot.totals(mapping.numberOf(field), shards);
      found.put(field, new WordCounts(totals, new long[words.size()]));
    }
  }

  @Override
  public @Nullable Finding step() {
    int end = Math.min(words.size(), next + WORDS_PER_STEP);
    found.forEach(
        (field, counts) -> {
          int number = mapping.numberOf(field);
          for (int i = next; i < end; i++) {
            counts.holders()[i] = HolderCounter.count(segments, number, words.get(i));
          }
        });
    next = end;
    return next < words.size() ? null : new Finding.Counted(found);
  }
}
