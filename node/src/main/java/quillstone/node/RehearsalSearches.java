package quillstone.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Answer;
import quillstone.model.search.Fetch;
import quillstone.model.search.Hit;
import quillstone.model.search.Query;
import quillstone.model.search.Search;

/**
 * Makes up searches for a coordinator to rehearse with. They take their words from a document of
 * the archive, since words that match nothing would leave the reading of real segments cold.
 */
final class RehearsalSearches {
  private static final Pattern WORD = Pattern.compile("\\p{L}{3,30}");
  private static final int SAMPLED_BYTES = 4_000;

  private final List<String> fields;
  private List<String> words = List.of();
  private int turn;

  RehearsalSearches(Mapping mapping) {
    fields =
        mapping.fields().stream()
            .filter(field -> field.type() == Mapping.Type.TEXT)
            .map(Mapping.Field::name)
            .limit(2)
            .toList();
  }

  /** Any, all or a phrase of two words, or any one document while there are no words. */
  Search next() {
    turn++;
    if (words.isEmpty() || fields.isEmpty()) {
      return Search.top(new Query.MatchAll(), 1, Fetch.SOURCE);
    }
    var clauses = new ArrayList<Query>();
    List<String> pair = List.of(word(turn), word(turn + 1));
    for (String field : fields) {
      List<Query> terms = pair.stream().<Query>map(word -> new Query.Term(field, word)).toList();
      clauses.add(
          switch (turn % 3) {
            case 0 -> anyOf(terms);
            case 1 -> new Query.Bool(terms, List.of(), List.of(), List.of(), 0);
            default -> new Query.Phrase(field, pair, List.of(0, 1), 0);
          });
    }
    return turn % 2 == 0
        ? Search.top(anyOf(clauses), 20, Fetch.NOTHING)
        : Search.top(anyOf(clauses), 1, Fetch.only(fields.getFirst()));
  }

  void learnFrom(Answer.Found found) {
    for (Hit hit : found.ranked().hits()) {
      byte[] source = hit.source();
      if (words.isEmpty()) {
        String text = new String(source, 0, Math.min(source.length, SAMPLED_BYTES), UTF_8);
        words =
            WORD.matcher(text.toLowerCase(Locale.ROOT)).results().map(MatchResult::group).toList();
      }
    }
  }

  private String word(int number) {
    return words.get(number % words.size());
  }

  private static Query anyOf(List<Query> clauses) {
    return new Query.Bool(List.of(), clauses, List.of(), List.of(), 0);
  }
}
