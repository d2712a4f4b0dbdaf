package quillstone.index.highlight;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.core.KeywordAnalyzer;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.TermRangeQuery;
import org.apache.lucene.search.WildcardQuery;
import quillstone.model.schema.Analyzers;
import quillstone.model.schema.Mapping;
import quillstone.model.search.LuceneLeaves;
import quillstone.model.search.Query;

/** What a query looks for in one field. What it forbids is never marked. */
final class Sought {
  private static final Analyzer KEYWORDS = new KeywordAnalyzer();
  private static final Pattern FROM_FIRST_WILDCARD = Pattern.compile("(?s)[*?\\\\].*");

  /** With more, searching the text for each would cost as much as analyzing it. */
  private static final int MAX_PREFIXES = 64;

  /** A stem starts like its word, but for its last letters: "possibility" becomes "possibl". */
  private static final int STEM_CHANGED_LETTERS = 2;

  private final Mapping.Field field;
  private final BooleanQuery.Builder clauses = new BooleanQuery.Builder();
  private final List<String> prefixes = new ArrayList<>();
  private int reach;

  Sought(Mapping.Field field, Query query) {
    this.field = field;
    add(query);
  }

  BooleanQuery query() {
    return clauses.build();
  }

  /** Gives at least the terms that the query can match, at the right distances. */
  Analyzer analyzer() {
    if (field.type() == Mapping.Type.KEYWORD) {
      return KEYWORDS;
    }
    boolean skim = prefixes.size() <= MAX_PREFIXES && !prefixes.contains("");
    Analyzer whole = Analyzers.of(field.analysis());
    return new Analyzer() {
      @Override
      protected TokenStreamComponents createComponents(String name) {
        return new TokenStreamComponents(new Skimmer(whole, skim ? prefixes : List.of(""), reach));
      }

      @Override
      public int getPositionIncrementGap(String name) {
        return Analyzers.POSITION_GAP;
      }
    };
  }

  private void add(Query query) {
    switch (query) {
      case Query.Term term when isOfField(term.field()) ->
          add(LuceneLeaves.term(term), List.of(term.text()));
      case Query.Phrase phrase when isOfField(phrase.field()) -> {
        add(LuceneLeaves.phrase(phrase), phrase.terms());
        long span =
            (long) phrase.slop() + phrase.positions().getLast() - phrase.positions().getFirst();
        reach = Math.clamp(span + 1, reach, Integer.MAX_VALUE / 2);
      }
      case Query.Terms terms when isOfField(terms.field()) ->
          add(LuceneLeaves.anyOf(terms), terms.texts());
      case Query.Wildcard(String name, String pattern) when isOfField(name) ->
          add(
              new WildcardQuery(new Term(name, pattern)),
              List.of(FROM_FIRST_WILDCARD.matcher(pattern).replaceFirst("")));
      case Query.TermRange range when isOfField(range.field()) ->
          add(
              TermRangeQuery.newStringRange(
                  range.field(),
                  range.from(),
                  range.to(),
                  range.fromIncluded(),
                  range.toIncluded()),
              List.of(""));
      case Query.Bool bool ->
          Stream.of(bool.must(), bool.should(), bool.filter())
              .flatMap(List::stream)
              .forEach(this::add);
      case Query.DisMax best -> best.clauses().forEach(this::add);
      case Query.Boost(Query inner, _) -> add(inner);
      case Query.ConstantScore(Query inner) -> add(inner);
      default -> {} // No words of this field.
    }
  }

  private void add(org.apache.lucene.search.Query clause, List<String> starts) {
    clauses.add(clause, Occur.SHOULD);
    int changed = field.analysis() == Mapping.Analysis.ENGLISH ? STEM_CHANGED_LETTERS : 0;
    for (String start : starts) {
      prefixes.add(
          start.substring(0, Math.max(start.length() - changed, Math.min(1, start.length()))));
    }
  }

  private boolean isOfField(String name) {
    return name.equals(field.name());
  }
}
