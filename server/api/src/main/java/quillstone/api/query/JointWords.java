package quillstone.api.query;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.search.IndexSearcher;
import quillstone.model.schema.Analyzers;
import quillstone.model.schema.Mapping;
import quillstone.model.schema.Mapping.Field;
import quillstone.model.search.Query;

/**
 * Finds the words of a row that a field's analyzer takes together, as for a synonym of several
 * words. They are those that it makes other terms of when they are cut apart. The tokens' offsets
 * would not show that: the rule {@code a b => c d} gives each term the place of one word.
 */
record JointWords(Context context, Field field, List<LooseWord> row) {
  /** So many words on either side of a cut are looked at. */
  private static final int REACH = 24;

  /** More words are taken together by a filter that joins all neighbours, at a quadratic cost. */
  private static final int LONGEST_SYNONYM = 12;

  /** Lets each word be found by whatever a field makes of it together with its neighbours. */
  static void offer(Context context, List<LooseWord> row) {
    if (row.size() < 2) {
      return;
    }
    var byAnalyzer = new HashMap<Analyzer, List<List<LooseWord>>>();
    for (var entry : row.getFirst().fields().boosts().entrySet()) {
      Field field = entry.getKey();
      if (field.type() != Mapping.Type.TEXT
          || (field.analyzer() == null && field.searchAnalyzer() == null)) {
        continue;
      }
      for (List<LooseWord> joint :
          byAnalyzer.computeIfAbsent(
              Analyzers.ofQueries(field), _ -> new JointWords(context, field, row).find())) {
        Query query = context.text().words(field, textOf(joint), /* all= */ true, context.dates());
        if (query != null) {
          // The words share its score.
          Query share = Queries.boosted(query, entry.getValue() / joint.size());
          joint.forEach(word -> word.alsoFoundBy(share));
        }
      }
    }
  }

  private List<List<LooseWord>> find() {
    var joints = new ArrayList<List<LooseWord>>();
    int start = 0;
    for (int cut = 1; cut <= row.size(); cut++) {
      if (cut == row.size() || changesNothing(Math.max(start, cut - REACH), cut)) {
        if (cut - start > 1 && (cut - start <= LONGEST_SYNONYM || !onlyAdds(start, cut))) {
          joints.add(row.subList(start, cut));
        }
        start = cut;
      }
    }
    return joints;
  }

  private boolean changesNothing(int from, int cut) {
    int to = Math.min(row.size(), cut + REACH);
    return Stream.concat(terms(from, cut), terms(cut, to))
        .collect(toSet())
        .equals(terms(from, to).collect(toSet()));
  }

  /** Whether the words' own terms are all among those that they have together. */
  private boolean onlyAdds(int from, int to) {
    return IntStream.range(from, to)
        .boxed()
        .flatMap(i -> terms(i, i + 1))
        .allMatch(terms(from, to).collect(toSet())::contains);
  }

  /** Without shingles and the like, which find nothing that their words do not. */
  private Stream<String> terms(int from, int to) {
    String text = textOf(row.subList(from, to));
    context.expansion().count(1, text.length());
    return TextQueries.tokens(
            field, Analyzers.ofQueries(field), text, REACH * IndexSearcher.getMaxClauseCount())
        .stream()
        .map(Analyzers.Token::term)
        .filter(term -> !term.contains(" "));
  }

  private static String textOf(List<LooseWord> words) {
    return words.stream().map(LooseWord::text).collect(joining(" "));
  }
}
