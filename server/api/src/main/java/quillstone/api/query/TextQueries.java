package quillstone.api.query;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.lucene.search.IndexSearcher;
import org.jspecify.annotations.Nullable;
import quillstone.model.schema.Analyzers;
import quillstone.model.schema.Analyzers.Token;
import quillstone.model.schema.Mapping;
import quillstone.model.schema.Mapping.Field;
import quillstone.model.search.Query;

/**
 * Queries for text that is analyzed as the field's own is. Each is null if the text has no terms.
 * One instance serves one request, and stops it as soon as it has too many.
 */
final class TextQueries {
  private static final Pattern ESCAPED_WILDCARD = Pattern.compile("\\\\[*?\\\\]");

  /** These signs do not end a word that goes on after them. */
  private static final Pattern PATTERN_WORD = Pattern.compile("(?U)[\\w*?]++(?:[.:'’][\\w*?]++)*+");

  private int termsLeft = IndexSearcher.getMaxClauseCount();

  // The same text is as a rule searched in several fields, one after the other.
  private String lastText = "";
  private final Map<Mapping.Analysis, List<Token>> lastTokens =
      new EnumMap<>(Mapping.Analysis.class);

  /** All of the text's terms, or any of them. */
  @Nullable Query words(Field field, String text, boolean all, DateMath dates) {
    if (field.type() != Mapping.Type.TEXT) {
      return ValueQueries.term(field, text, dates);
    }
    List<Query> terms = terms(field, text);
    return terms.isEmpty() ? null : Queries.joined(terms, all);
  }

  @Nullable Query phrase(Field field, String text, int slop, DateMath dates) {
    if (field.type() != Mapping.Type.TEXT) {
      return ValueQueries.term(field, text, dates);
    }
    List<Token> tokens = tokens(field, text);
    if (tokens.size() < 2) {
      return tokens.isEmpty() ? null : new Query.Term(field.name(), tokens.getFirst().term());
    }
    var terms = new ArrayList<String>(tokens.size());
    var positions = new ArrayList<Integer>(tokens.size());
    for (Token token : tokens) {
      terms.add(token.term());
      positions.add(token.position() - tokens.getFirst().position());
    }
    return new Query.Phrase(field.name(), terms, positions, slop);
  }

  /**
   * Terms that start with the text.
   *
   * @param analyze whether to cut and stem the text first, and take only its last term as a prefix
   */
  @Nullable Query prefix(Field field, String text, boolean analyze, boolean all) {
    if (!analyze || field.type() != Mapping.Type.TEXT) {
      return ValueQueries.prefix(field, normalize(field, text));
    }
    List<Query> terms = terms(field, text);
    if (terms.isEmpty()) {
      return null;
    }
    terms.add(ValueQueries.prefix(field, ((Query.Term) terms.removeLast()).text()));
    return Queries.joined(terms, all);
  }

  /**
   * What a person means by a prefix: the words before its last, and one that starts as that does.
   * The last may also be whole, and then be indexed without its ending or the signs after it.
   */
  Query typedPrefix(Field field, String text) {
    if (field.type() != Mapping.Type.TEXT) {
      return ValueQueries.prefix(field, text);
    }
    int start = Analyzers.lastWordStart(field, text);
    String last = normalize(field, text.substring(start));
    List<Query> clauses = terms(field, text.substring(0, start));
    List<Query> endings = terms(field, text.substring(start));
    endings.remove(new Query.Term(field.name(), last));
    endings.add(ValueQueries.prefix(field, last));
    clauses.add(endings.size() == 1 ? endings.getFirst() : Queries.anyOf(endings));
    return Queries.joined(clauses, true);
  }

  /**
   * What a person means by a pattern: each of its words, with or without wildcards.
   *
   * @param pattern has a backslash before each sign that is text
   */
  @Nullable Query typedPattern(Field field, String pattern) {
    String plain = ESCAPED_WILDCARD.matcher(pattern).replaceAll(" ").replace("\\", "");
    var clauses = new ArrayList<Query>();
    for (Matcher words = PATTERN_WORD.matcher(Analyzers.exactForm(field, plain)); words.find(); ) {
      String word = words.group();
      if (word.contains("*") || word.contains("?")) {
        clauses.add(ValueQueries.wildcard(field, normalize(field, word)));
      } else {
        clauses.addAll(terms(field, word));
      }
    }
    return clauses.isEmpty() ? null : Queries.joined(clauses, true);
  }

  /** The text in the field's letter case, neither cut nor stemmed. */
  static String normalize(Field field, String text) {
    return field.type() == Mapping.Type.TEXT
        ? Analyzers.of(field.analysis()).normalize(field.name(), text).utf8ToString()
        : text;
  }

  private List<Query> terms(Field field, String text) {
    var terms = new ArrayList<Query>();
    for (Token token : tokens(field, text)) {
      terms.add(new Query.Term(field.name(), token.term()));
    }
    return terms;
  }

  private List<Token> tokens(Field field, String text) {
    if (!text.equals(lastText)) {
      lastText = text;
      lastTokens.clear();
    }
    List<Token> tokens =
        lastTokens.computeIfAbsent(
            field.analysis(), analysis -> Analyzers.tokens(analysis, text, termsLeft + 1));
    if (tokens.size() > termsLeft) {
      throw new IndexSearcher.TooManyClauses();
    }
    termsLeft -= tokens.size();
    return tokens;
  }
}
