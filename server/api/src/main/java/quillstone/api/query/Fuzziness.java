package quillstone.api.query;

import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.lucene.search.FuzzyQuery;
import org.apache.lucene.search.IndexSearcher;
import quillstone.analysis.InvalidValueException;
import quillstone.http.Values;
import quillstone.model.schema.Mapping;
import quillstone.model.schema.Mapping.Field;
import quillstone.model.schema.TermSpelling;
import quillstone.model.search.Query;
import quillstone.model.search.QueryDraft;
import quillstone.model.search.WordPattern;

/**
 * How far a term may be from a word.
 *
 * @param oneEditFrom a word of so many characters may differ by one edit
 * @param twoEditsFrom and one of so many by two
 */
record Fuzziness(int oneEditFrom, int twoEditsFrom, int fixedChars, boolean transposes, int limit) {
  static final String OPTION = "fuzziness";

  private static final Pattern AUTO = Pattern.compile("(?i)auto(?::(\\d{1,4}),(\\d{1,4}))?");
  private static final Pattern EDITS = Pattern.compile("\\d{1,9}(?:\\.\\d*)?");
  private static final int NEVER = Integer.MAX_VALUE;
  private static final int DEFAULT_LIMIT = 50;

  /** Longer than any word of a text. A pattern's automaton grows with its length. */
  private static final int MAX_CHARS = 256;

  /** What a request has unless it says otherwise. */
  static final Fuzziness AUTOMATIC = new Fuzziness(3, 6, 0, true, DEFAULT_LIMIT);

  /** The options of {@code match}. */
  static Fuzziness ofMatch(Values options) {
    return of(options, "prefix_length", "fuzzy_transpositions", "max_expansions");
  }

  /** Those of a query string. */
  static Fuzziness ofQueryString(Values options) {
    return of(options, "fuzzy_prefix_length", "fuzzy_transpositions", "fuzzy_max_expansions");
  }

  static Fuzziness of(Values options, String fixedName, String transposesName, String limitName) {
    var automatic =
        new Fuzziness(
            AUTOMATIC.oneEditFrom,
            AUTOMATIC.twoEditsFrom,
            options.count(fixedName, 0, Integer.MAX_VALUE),
            options.flag(transposesName, true),
            (int) options.number(limitName, DEFAULT_LIMIT, 1, IndexSearcher.getMaxClauseCount()));
    String spec = options.text(OPTION);
    if (spec == null) {
      return automatic;
    }
    if (EDITS.matcher(spec).matches()) {
      return automatic.withEdits((int) Double.parseDouble(spec));
    }
    Matcher auto = AUTO.matcher(spec);
    if (auto.matches() && auto.group(1) == null) {
      return automatic;
    }
    if (!auto.matches() || Integer.parseInt(auto.group(1)) > Integer.parseInt(auto.group(2))) {
      throw options.invalid(OPTION, "0, 1, 2, AUTO, or AUTO with two lengths as in AUTO:3,6");
    }
    return automatic.from(Integer.parseInt(auto.group(1)), Integer.parseInt(auto.group(2)));
  }

  /** The same for words of any length. More than two count as two. */
  Fuzziness withEdits(int edits) {
    return from(edits >= 1 ? 0 : NEVER, edits >= 2 ? 0 : NEVER);
  }

  Fuzziness withLimit(int terms) {
    return new Fuzziness(oneEditFrom, twoEditsFrom, fixedChars, transposes, terms);
  }

  private Fuzziness from(int oneEdit, int twoEdits) {
    return new Fuzziness(oneEdit, twoEdits, fixedChars, transposes, limit);
  }

  int editsOf(String word) {
    int chars = word.codePointCount(0, word.length());
    return chars >= twoEditsFrom ? 2 : chars >= oneEditFrom ? 1 : 0;
  }

  /**
   * What the number after a search box's tilde allows. A fraction is how alike the words must be.
   */
  int editsTyped(String word, String number) {
    return number.isEmpty()
        ? editsOf(word)
        : FuzzyQuery.floatToEdits(Float.parseFloat(number), word.codePointCount(0, word.length()));
  }

  /**
   * What a person means by a fuzzy word: a term near all of it, or one near each of the words that
   * the field cuts it into. A stem stands only for itself, as much else is near one.
   */
  Query nearTyped(TextQueries texts, Field field, String word) {
    Query whole = TextQueries.fuzzy(field, word, this);
    if (field.type() != Mapping.Type.TEXT) {
      return whole;
    }
    String spelled = TermSpelling.typed(field).term(word);
    Query pieces =
        texts.matching(
            field,
            word,
            /* all= */ true,
            term ->
                term.equals(spelled)
                    ? whole
                    : withEdits(
                            isPiece(term, spelled)
                                ? Math.min(editsOf(term), AUTOMATIC.editsOf(term))
                                : 0)
                        .near(field, term),
            null);
    return pieces == null || pieces.equals(whole)
        ? whole
        : Queries.bestOf(List.of(whole, pieces), 0);
  }

  private static boolean isPiece(String term, String word) {
    int start = word.lastIndexOf(term);
    int end = start + term.length();
    return start >= 0 && (end == word.length() || !Character.isLetter(word.codePointAt(end)));
  }

  /** The terms near one that is in the form that the field indexes. */
  Query near(Field field, String term) {
    requireTerms(field);
    int edits = editsOf(term);
    if (edits == 0) {
      return new Query.Term(field.name(), term);
    }
    if (term.length() > MAX_CHARS) {
      throw new InvalidValueException("a fuzzy term may have " + MAX_CHARS + " characters");
    }
    return new Query.Draft(
        new QueryDraft.Variants(
            new WordPattern(field.name(), term, edits, fixedChars, transposes, limit)));
  }

  static void requireTerms(Field field) {
    if (!field.type().isTextual() || field.equals(Fields.ID)) {
      throw new InvalidValueException("fuzzy terms need a text or keyword field");
    }
  }
}
