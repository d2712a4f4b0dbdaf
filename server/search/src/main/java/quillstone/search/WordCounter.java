package quillstone.search;

import static java.util.Objects.requireNonNull;
import static java.util.function.Predicate.not;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import quillstone.index.segment.TermCursor;
import quillstone.model.cluster.ShardSet;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Finding;
import quillstone.model.search.Vocabulary;
import quillstone.model.search.WordCounts;
import quillstone.model.search.WordList;
import quillstone.search.DictionaryWalk.Range;
import quillstone.store.Snapshot;

/** Counts the live documents that hold each word of a list, in each text field. */
final class WordCounter implements SteppedTask {
  private final WordList words;
  private final Map<String, WordCounts> found = new LinkedHashMap<>();
  private final DictionaryWalk walk;

  WordCounter(Mapping mapping, WordList words, Snapshot snapshot, ShardSet shards) {
    this.words = words;
    HolderCounter[] all = HolderCounter.of(snapshot, shards);
    var buffers =
        Stream.of(all).filter(not(HolderCounter::hasSortedTerms)).toArray(HolderCounter[]::new);
    List<BytesRef> texts = IntStream.range(0, words.size()).mapToObj(words::get).toList();
    for (String field : WordCounts.fieldsOf(mapping)) {
      int number = mapping.numberOf(field);
      long[] holders = HolderCounter.count(buffers, number, texts);
      found.put(field, new WordCounts(snapshot.totals(number, shards), holders));
    }
    var written =
        Stream.of(all).filter(HolderCounter::hasSortedTerms).toArray(HolderCounter[]::new);
    walk = new DictionaryWalk(mapping, written, ranges(words), this::count);
  }

  @Override
  public @Nullable Finding step() {
    return walk.step() ? null : new Finding.Counted(found);
  }

  private void count(String field, TermCursor at, HolderCounter segment) {
    int index = words.indexOf(at.term());
    if (index >= 0) {
      requireNonNull(found.get(field)).holders()[index] += segment.count(at.postings());
    }
  }

  /** One for each run of words with one prefix. Those between the runs are of other slices. */
  private static List<Range> ranges(WordList words) {
    var ranges = new ArrayList<Range>();
    for (int first = 0, end = 1; first < words.size(); first = end++) {
      int prefix = Vocabulary.prefixOf(words.get(first));
      while (end < words.size() && Vocabulary.prefixOf(words.get(end)) == prefix) {
        end++;
      }
      BytesRef last = BytesRef.deepCopyOf(words.get(end - 1));
      ranges.add(
          new Range(words.get(first), new BytesRef(Arrays.copyOf(last.bytes, last.length + 1))));
    }
    return ranges;
  }
}
