package quillstone.model.search;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/** What a coordinator must learn of the collection to resolve a {@link Query.Proximity}. */
final class ProximityTerms {
  /** OpenSearch refuses a prefix of more. Here the others match too, and add no weight. */
  private static final int MAX_WEIGHED_TERMS = 1024;

  private static final Pattern PLAIN_PREFIX = Pattern.compile("[^*?\\\\]*+\\*");

  private ProximityTerms() {}

  static List<Query.Term> named(Query.Proximity query) {
    return ProximityRule.wordsOf(query.rule()).stream()
        .filter(word -> query.spans() && word instanceof Query.Term)
        .map(Query.Term.class::cast)
        .toList();
  }

  static List<WordPattern> patterns(Query.Proximity query) {
    var patterns = new ArrayList<WordPattern>();
    for (Query word : ProximityRule.wordsOf(query.rule())) {
      if (word instanceof Query.Draft(QueryDraft.Variants(WordPattern fuzzy))) {
        patterns.add(fuzzy);
      } else if (query.spans()
          && word instanceof Query.Wildcard(String field, String like)
          && PLAIN_PREFIX.matcher(like).matches()) {
        patterns.add(
            WordPattern.prefix(field, like.substring(0, like.length() - 1), MAX_WEIGHED_TERMS));
      }
    }
    return patterns;
  }
}
