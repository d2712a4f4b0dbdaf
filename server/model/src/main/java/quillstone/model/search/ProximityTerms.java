package quillstone.model.search;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What a coordinator must learn of the collection to resolve a {@link Query.Proximity}. */
final class ProximityTerms {
  /** OpenSearch refuses a prefix of more. Here the others match too, and add no weight. */
  private static final int MAX_WEIGHED_TERMS = 1024;

  private static final Pattern PLAIN_PREFIX = Pattern.compile("[^*?\\\\]*+\\*");

  private ProximityTerms() {}

  static List<Query.Term> named(Query.Proximity query) {
    return weighed(query.rule())
        .filter(word -> query.spans() && word instanceof Query.Term)
        .map(Query.Term.class::cast)
        .toList();
  }

  static List<WordPattern> patterns(Query.Proximity query) {
    var patterns = new ArrayList<WordPattern>();
    Set<Query> weighed = weighed(query.rule()).collect(Collectors.toSet());
    for (Query word : ProximityRule.wordsOf(query.rule())) {
      if (word instanceof Query.Draft(QueryDraft.Variants(WordPattern fuzzy))) {
        patterns.add(fuzzy);
      } else if (query.spans()
          && weighed.contains(word)
          && word instanceof Query.Wildcard(String field, String like)
          && PLAIN_PREFIX.matcher(like).matches()) {
        patterns.add(
            WordPattern.prefix(field, like.substring(0, like.length() - 1), MAX_WEIGHED_TERMS));
      }
    }
    return patterns;
  }

  /** The words of spans that have a weight: all but those that are only excluded. */
  private static Stream<Query> weighed(ProximityRule rule) {
    return switch (rule) {
      case ProximityRule.Word word -> Stream.of(word.terms());
      case ProximityRule.Filtered filtered when filtered.relation().excludes() ->
          weighed(filtered.rule());
      default -> ProximityRule.partsOf(rule).stream().flatMap(ProximityTerms::weighed);
    };
  }

  static boolean weighs(Query.Proximity query, WordPattern pattern) {
    return pattern.edits() == WordPattern.PREFIX
        || weighed(query.rule())
            .anyMatch(new Query.Draft(new QueryDraft.Variants(pattern))::equals);
  }
}
