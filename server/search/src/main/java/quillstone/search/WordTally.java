package quillstone.search;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.PriorityQueue;
import org.jspecify.annotations.Nullable;
import quillstone.index.segment.FieldIndex;
import quillstone.index.segment.TermCursor;
import quillstone.model.cluster.ShardSet;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Finding;
import quillstone.model.search.Statistics;
import quillstone.model.search.Task;
import quillstone.model.search.WordCounts;
import quillstone.model.search.WordSlices;
import quillstone.store.Snapshot;

/**
 * Counts the live holders of the next words of a slice. It merges the written segments' sorted
 * dictionaries, which shows where it ends, and then adds what the write buffers have up to there.
 */
final class WordTally implements SteppedTask {
  private static final int WORDS_PER_STEP = 128;

  private final Task.Tally task;
  private final Map<String, Statistics.Field> totals = new LinkedHashMap<>();
  private final PriorityQueue<Dictionary> sorted;
  private final Queue<Dictionary> buffers = new ArrayDeque<>();
  private final WordCounts.Builder written;
  private final Map<BytesRef, long[]> buffered = new TreeMap<>();
  private final BytesRefBuilder word = new BytesRefBuilder();
  private final long[] holders;

  /** Words that these shards lack count too, so that all parts of one round end close together. */
  private int passed;

  WordTally(Mapping mapping, Task.Tally task, Snapshot snapshot, ShardSet shards) {
    this.task = task;
    HolderCounter[] counters = HolderCounter.of(snapshot, shards);
    // The large segments of a node's other copysets have none of these shards.
    List<HolderCounter> segments =
        IntStream.range(0, counters.length)
            .filter(i -> snapshot.views().get(i).segment().ranges(shards).length > 0)
            .mapToObj(i -> counters[i])
            .toList();
    List<String> fields = WordSlices.fieldsOf(mapping);
    var all = new ArrayList<Dictionary>();
    for (String name : fields) {
      int number = mapping.numberOf(name);
      for (HolderCounter segment : segments) {
        FieldIndex field = segment.field(number);
        if (field != null) {
          (segment.hasSortedTerms() ? all : buffers)
              .add(new Dictionary(segment, field, totals.size()));
        }
      }
      totals.put(name, snapshot.totals(number, shards));
    }
    written = new WordCounts.Builder(fields.size());
    holders = new long[fields.size()];
    sorted =
        new PriorityQueue<>(all.size()) {
          @Override
          protected boolean lessThan(Dictionary a, Dictionary b) {
            return a.head != b.head
                ? Long.compareUnsigned(a.head, b.head) < 0
                : a.term().compareTo(b.term()) < 0;
          }
        };
    for (Dictionary dictionary : all) {
      dictionary.open(new BytesRef(task.from()), null);
      if (dictionary.advance()) {
        sorted.add(dictionary);
      }
    }
  }

  @Override
  public @Nullable Finding step() {
    if (sorted.size() > 0 && passed < task.words()) {
      int end = Math.min(task.words(), passed + WORDS_PER_STEP);
      for (; sorted.size() > 0 && passed < end; passed++) {
        countNextWord();
      }
      return null;
    }
    BytesRef end = sorted.size() == 0 ? null : BytesRef.deepCopyOf(sorted.top().term());
    if (!buffers.isEmpty()) {
      countBuffer(buffers.remove(), end);
      return null;
    }
    var recent = new WordCounts.Builder(holders.length);
    buffered.forEach(recent::add);
    return new Finding.Tallied(
        totals,
        List.of(buffered.isEmpty() ? written.build() : written.build().plus(recent.build(), null)),
        end == null ? null : end.bytes);
  }

  private void countNextWord() {
    Dictionary top = sorted.top();
    word.copyBytes(top.term());
    long head = top.head;
    Arrays.fill(holders, 0);
    long sum = 0;
    do {
      int count = top.count();
      holders[top.place] += count;
      sum += count;
      if (top.advance()) {
        sorted.updateTop();
      } else {
        sorted.pop();
      }
      top = sorted.top();
    } while (sorted.size() > 0 && top.head == head && top.term().bytesEquals(word.get()));
    if (sum > 0) {
      written.add(word.get(), holders);
    }
  }

  private void countBuffer(Dictionary buffer, @Nullable BytesRef end) {
    TermCursor terms = buffer.open(new BytesRef(task.from()), end);
    while (terms.next()) {
      BytesRef term = terms.term();
      boolean wanted =
          term.length <= WordSlices.MAX_WORD_BYTES && WordSlices.of(term) == task.slice();
      int count = wanted ? buffer.count() : 0;
      if (count > 0) {
        buffered
                .computeIfAbsent(BytesRef.deepCopyOf(term), _ -> new long[holders.length])[
                buffer.place] +=
            count;
      }
    }
  }

  /** One field of one segment. */
  private final class Dictionary {
    final int place;
    private final HolderCounter segment;
    private final FieldIndex field;
    private @Nullable TermCursor terms;

    /** The term's first eight bytes, which decide most comparisons. */
    long head;

    Dictionary(HolderCounter segment, FieldIndex field, int place) {
      this.segment = segment;
      this.field = field;
      this.place = place;
    }

    TermCursor open(BytesRef from, @Nullable BytesRef to) {
      terms = field.terms(from, to);
      return terms;
    }

    BytesRef term() {
      return requireNonNull(terms).term();
    }

    int count() {
      return segment.count(requireNonNull(terms).postings());
    }

    /** Moves to the slice's next word in a sorted dictionary. False if there is none. */
    boolean advance() {
      for (TermCursor at = requireNonNull(terms); at.next(); ) {
        BytesRef term = at.term();
        if (WordSlices.of(term) != task.slice()) {
          BytesRef later = WordSlices.resume(task.slice(), term);
          if (later == null) {
            return false;
          }
          at = open(later, null);
        } else if (term.length <= WordSlices.MAX_WORD_BYTES) {
          head = 0;
          for (int i = 0; i < Long.BYTES; i++) {
            head = head << Byte.SIZE | (i < term.length ? term.bytes[term.offset + i] & 0xFF : 0);
          }
          return true;
        }
      }
      return false;
    }
  }
}
