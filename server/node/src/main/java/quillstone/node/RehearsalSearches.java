package quillstone.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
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
  private static final int SEARCHES_PER_PARAGRAPH = 24;
  private static final int PARAGRAPH_WORDS = 60;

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

  /** Any, all or a phrase of two words, or a paragraph. While there are no words, any document. */
  Search next() {
    turn++;
    if (words.isEmpty() || fields.isEmpty()) {
      return Search.top(new Query.MatchAll(), 1, Fetch.SOURCE);
    }
    var clauses = new ArrayList<Query>();
    int length = turn % SEARCHES_PER_PARAGRAPH == 0 ? PARAGRAPH_WORDS : 2;
    List<String> text = IntStream.range(turn, turn + length).mapToObj(this::word).toList();
    for (String field : fields) {
      List<Query> terms = text.stream().<Query>map(word -> new Query.Term(field, word)).toList();
      clauses.add(
          switch (length > 2 ? 0 : turn % 3) {
            case 0 -> anyOf(terms);
            case 1 -> new Query.Bool(terms, List.of(), List.of(), List.of(), 0);
            default -> new Query.Phrase(field, text, List.of(0, 1), 0);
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
