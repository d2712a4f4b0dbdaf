package quillstone.bench.check;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.IntIntHashMap;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import quillstone.bench.workload.Clause;
import quillstone.bench.workload.Corpus;
import quillstone.bench.workload.TextQuery;

/** Numbers the terms and prefixes of some queries from 0, as <em>slots</em>. Never changes. */
final class TermSlots {
  /** The slots of the commonest terms, which are nearly all of any text, are listed beforehand. */
  private static final int LISTED_TERMS = 1 << 17;

  private static final int[] NONE = {};

  private final Corpus corpus;
  private final IntIntHashMap terms = new IntIntHashMap();
  private final Map<String, Integer> prefixes = new HashMap<>();
  private final int[][] listed = new int[LISTED_TERMS][];

  TermSlots(Corpus corpus, List<TextQuery> queries) {
    this.corpus = corpus;
    queries.stream()
        .flatMap(query -> query.clauses().stream())
        .flatMap(clause -> clause.alternatives().stream())
        .forEach(this::add);
    Arrays.parallelSetAll(listed, this::find);
  }

  int size() {
    return terms.size() + prefixes.size();
  }

  int ofTerm(int term) {
    return terms.get(term);
  }

  int ofPrefix(String prefix) {
    return Objects.requireNonNull(prefixes.get(prefix));
  }

  /** The slots that a term of a document counts in: its own, and those of its prefixes. */
  int[] filledBy(int term) {
    return term < LISTED_TERMS ? listed[term] : find(term);
  }

  private void add(Clause.Part part) {
    for (Clause.Word word : part.words()) {
      if (part.match() == Clause.Match.PREFIX) {
        prefixes.putIfAbsent(word.text(), size());
      } else {
        terms.putIfAbsent(word.term(), size());
      }
    }
  }

  private int[] find(int term) {
    var slots = new IntArrayList(1);
    if (terms.containsKey(term)) {
      slots.add(terms.get(term));
    }
    String word = prefixes.isEmpty() ? "" : corpus.word(term);
    for (int length = 1; length <= word.length(); length++) {
      Integer slot = prefixes.get(word.substring(0, length));
      if (slot != null) {
        slots.add(slot);
      }
    }
    return slots.isEmpty() ? NONE : slots.toArray();
  }
}
