package quillstone.node.practice;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import quillstone.model.schema.Mapping;

/**
 * What searches take from one document, so that they find it and its like.
 *
 * @param texts at least one, with the longest last
 * @param dates each as a day, such as 2020-03-01
 */
record Passage(List<Text> texts, List<Value> keywords, List<Value> dates) {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final Pattern WORD = Pattern.compile("[\\p{L}\\p{N}]{1,30}");
  private static final Pattern DAY = Pattern.compile("\\d{4}-\\d\\d-\\d\\d");
  private static final int MOST_SOURCE_BYTES = 1 << 20;
  private static final int MOST_FIELDS = 200;
  private static final int MOST_WORDS = 400;
  private static final int MOST_KEYWORD_CHARS = 100;

  /** A field's first words, in their order. There is at least one. */
  record Text(String field, List<String> words) {}

  record Value(String field, String value) {}

  /** Empty if the document has no text, or is too large to be worth reading. */
  static Optional<Passage> of(Mapping mapping, byte[] source) {
    try {
      return source.length > MOST_SOURCE_BYTES
          ? Optional.empty()
          : of(mapping, JSON.readTree(source));
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  private static Optional<Passage> of(Mapping mapping, JsonNode document) {
    var texts = new ArrayList<Text>();
    var keywords = new ArrayList<Value>();
    var dates = new ArrayList<Value>();
    for (Mapping.Field field : mapping.fields().stream().limit(MOST_FIELDS).toList()) {
      String value = valueAt(document, field.path());
      var day = DAY.matcher(value);
      if (field.type() == Mapping.Type.TEXT && WORD.matcher(value).find()) {
        texts.add(new Text(field.name(), wordsOf(value)));
      } else if (field.type() == Mapping.Type.DATE && day.lookingAt()) {
        dates.add(new Value(field.name(), day.group()));
      } else if (field.type() == Mapping.Type.KEYWORD
          && !value.isEmpty()
          && value.length() <= MOST_KEYWORD_CHARS) {
        keywords.add(new Value(field.name(), value));
      }
    }
    texts.sort(Comparator.comparingInt(text -> text.words.size()));
    return texts.isEmpty() ? Optional.empty() : Optional.of(new Passage(texts, keywords, dates));
  }

  private static String valueAt(JsonNode document, String path) {
    JsonNode value =
        document.has(path) ? document.get(path) : document.at("/" + path.replace('.', '/'));
    return (value.isArray() ? value.path(0) : value).asText();
  }

  /** In lower case, since a query string would take "OR" for an operator. */
  private static List<String> wordsOf(String text) {
    return WORD.matcher(text)
        .results()
        .limit(MOST_WORDS)
        .map(MatchResult::group)
        .map(word -> word.toLowerCase(Locale.ROOT))
        .toList();
  }

  Text body() {
    return texts.getLast();
  }

  /** The next shorter text, or the body if that is the only one. */
  Text title() {
    return texts.get(Math.max(0, texts.size() - 2));
  }
}
