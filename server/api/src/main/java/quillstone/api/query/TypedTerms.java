package quillstone.api.query;

import static quillstone.api.query.TypedWord.pattern;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.OffsetAttribute;
import org.jspecify.annotations.Nullable;
import quillstone.analysis.ChainAnalyzer;
import quillstone.analysis.FoldingAnalyzer;
import quillstone.model.schema.Analyzers;
import quillstone.model.schema.Mapping;
import quillstone.model.schema.Mapping.Field;
import quillstone.model.schema.TermSpelling;
import quillstone.model.search.Query;

/** What a person means by a word with an operator, in a field that may cut it into several. */
record TypedTerms(Context context, Field field) {
  private static final Pattern ESCAPED_WILDCARD = pattern("\\\\[*?\\\\]");

  /** These signs do not end a word that goes on after them. */
  private static final Pattern PATTERN_WORD = pattern("[\\w*?]++(?:[.:'’][\\w*?]++)*+");

  private static final Pattern WILDCARDS = pattern("[*?]++");

  private static final Pattern LAST_WORD = pattern("(?<!\\w)\\p{L}++$");

  /** Parts that full stops join, none of which is wildcards alone. */
  private static final Pattern ABBREVIATION =
      pattern("(?=.{3,64}$)%1$s(?:\\.%1$s)++".formatted("[*?]*+\\w[\\w*?]*+"));

  /** Such scripts have no spaces, so their words are indexed by the character or the pair. */
  private static final Pattern UNSPACED =
      pattern("[\\p{IsHan}\\p{IsHiragana}\\p{IsKatakana}\\p{IsHangul}]");

  /**
   * The words before the text's last, and one that starts as that does. The last may also be whole,
   * and then be indexed without its ending, or as several terms that are all needed.
   */
  @Nullable Query prefix(String text) {
    if (field.type() != Mapping.Type.TEXT) {
      return ValueQueries.prefix(field, text);
    }
    int start = openFrom(text);
    if (start == text.length()) {
      return words(text);
    }
    String last = text.substring(start);
    String spelled = TermSpelling.typed(field).term(last);
    Query before = words(text.substring(0, start));
    Query whole = words(last);
    return all(
        Stream.of(
            before,
            any(
                new Query.Term(field.name(), spelled).equals(whole) ? null : whole,
                ValueQueries.prefix(field, spelled),
                WILDCARDS.matcher(last).find() ? null : inParts(last + "*"))));
  }

  /**
   * Where the part of a prefix starts that may go on, though it be a stop word so far. If the
   * field's terms overlap, as pairs of characters do, there is none: a longer word has all the
   * terms of its start.
   */
  int openFrom(String text) {
    int start = Analyzers.lastWordStart(field, text);
    try (TokenStream stream = Analyzers.ofQueries(field).tokenStream("", text)) {
      var offsets = stream.addAttribute(OffsetAttribute.class);
      int firstEnd = Integer.MAX_VALUE;
      int lastEnd = 0;
      stream.reset();
      while (stream.incrementToken()) {
        lastEnd = Math.max(lastEnd, offsets.endOffset());
        if (offsets.startOffset() < start && offsets.endOffset() > start) {
          firstEnd = Math.min(firstEnd, offsets.endOffset());
        }
      }
      stream.end();
      Matcher dropped = LAST_WORD.matcher(text).useTransparentBounds(true);
      if (dropped.region(Math.min(lastEnd, text.length()), text.length()).find()) {
        return dropped.start();
      }
      return firstEnd < lastEnd ? text.length() : start;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Each word of a pattern, with or without wildcards.
   *
   * @param pattern has a backslash before each sign that is text
   */
  @Nullable Query fitting(String pattern) {
    if (field.type() != Mapping.Type.TEXT) {
      return TextQueries.wildcard(field, pattern);
    }
    String plain = ESCAPED_WILDCARD.matcher(pattern).replaceAll(" ").replace("\\", "");
    if (!TermSpelling.exact(field).equals(TermSpelling.UNCHANGED)) {
      plain = FoldingAnalyzer.withWholeWords(plain);
    }
    var clauses = new ArrayList<@Nullable Query>();
    for (Matcher words = PATTERN_WORD.matcher(plain); words.find(); ) {
      String word = words.group();
      clauses.add(
          WILDCARDS.matcher(word).find()
              ? any(TextQueries.wildcard(field, word), inParts(word), inCharacters(word))
              : words(word));
    }
    return all(clauses.stream());
  }

  Query near(TypedWord.Fuzzy fuzzy) {
    String text = TypedWord.unescaped(fuzzy.word());
    Fuzziness usual = Fuzziness.AUTOMATIC;
    return usual
        .withEdits(usual.editsTyped(text, fuzzy.number()))
        .nearTyped(context.text(), field, text);
  }

  /**
   * The parts of {@code F.Sup*} in a row. Synonyms may index "F.Supp" as two terms by a rule that
   * the unfinished word does not meet.
   */
  private @Nullable Query inParts(String pattern) {
    if (!(Analyzers.of(field) instanceof ChainAnalyzer chain && chain.rewords())
        || field.distinctTerms()
        || !ABBREVIATION.matcher(pattern).matches()) {
      return null;
    }
    List<Query> parts =
        Stream.of(pattern.split("\\.", -1))
            .map(
                part ->
                    WILDCARDS.matcher(part).find()
                        ? TextQueries.wildcard(field, part)
                        : new Query.Term(field.name(), TermSpelling.typed(field).term(part)))
            .toList();
    return ProximityRules.query(
        field, ProximityRules.row(field, parts, IntStream.range(0, parts.size()).boxed().toList()));
  }

  /** What stands between the wildcards of {@code 北京*学}, where no term is that long. */
  private @Nullable Query inCharacters(String pattern) {
    String written = WILDCARDS.matcher(pattern).replaceAll("一");
    if (!UNSPACED.matcher(pattern).find()
        || TextQueries.tokens(field, Analyzers.ofQueries(field), written, 2).size() < 2) {
      return null;
    }
    return all(
        WILDCARDS
            .splitAsStream(pattern)
            .filter(piece -> !piece.isEmpty())
            .map(
                piece ->
                    // One character may be either half of a pair.
                    piece.codePointCount(0, piece.length()) == 1
                        ? TextQueries.wildcard(field, "*" + piece + "*")
                        : words(piece)));
  }

  private @Nullable Query words(String text) {
    return context.text().words(field, text, /* all= */ true, context.dates());
  }

  private static @Nullable Query all(Stream<@Nullable Query> clauses) {
    List<Query> given = clauses.filter(Objects::nonNull).toList();
    return given.isEmpty() ? null : Queries.joined(given, true);
  }

  private static Query any(@Nullable Query... readings) {
    List<Query> given = Stream.of(readings).filter(Objects::nonNull).toList();
    return given.size() == 1 ? given.getFirst() : Queries.anyOf(given);
  }
}
