package quillstone.index.highlight;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.function.LongConsumer;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.uhighlight.UnifiedHighlighter;
import org.apache.lucene.search.uhighlight.WholeBreakIterator;
import quillstone.model.schema.Mapping;
import quillstone.model.schema.SourceParser;
import quillstone.model.search.Fetch.Highlight;
import quillstone.model.search.Query;

/** Analyzes a hit's source again to find its snippets. One search owns it. */
public final class Highlighter {
  /** The rest of a field is searched only if this much of it gives no snippet. */
  private static final int OPENING_CHARS = 1_000_000;

  /** With no fragments asked for, each value that has a match is one snippet. */
  private static final int MAX_WHOLE_VALUES = 1000;

  /** What Lucene takes for the boundary between two values of a field. */
  private static final String BETWEEN_VALUES = "\0";

  private record Wanted(Highlight highlight, BooleanQuery query, UnifiedHighlighter lucene) {
    List<String> snippets(String text) throws IOException {
      int most = highlight.fragments() == 0 ? MAX_WHOLE_VALUES : highlight.fragments();
      return lucene.highlightWithoutSearcher(highlight.field(), query, text, most)
              instanceof String[] found
          ? List.of(found)
          : List.of();
    }
  }

  private final SourceParser parser;
  private final List<Wanted> wanted;

  /**
   * @param reserve is told each snippet's length before it is built, and throws to refuse it
   */
  public Highlighter(
      Mapping mapping, Query query, List<Highlight> highlights, LongConsumer reserve) {
    parser = new SourceParser(mapping);
    wanted =
        highlights.stream()
            .map(
                each ->
                    wanted(
                        each,
                        new Sought(requireNonNull(mapping.field(each.field())), query),
                        reserve))
            .filter(field -> !field.query.clauses().isEmpty())
            .toList();
  }

  /** The snippets of each field that has any, in the order of its text. */
  public Map<String, List<String>> snippets(byte[] source) throws IOException {
    Map<String, StringJoiner> texts = texts(source);
    var snippets = new LinkedHashMap<String, List<String>>();
    for (Wanted field : wanted) {
      Highlight highlight = field.highlight;
      String text = String.valueOf(texts.get(highlight.field()));
      List<String> found = List.of();
      if (highlight.fragments() > 0 && text.length() > OPENING_CHARS) {
        found = field.snippets(text.substring(0, text.lastIndexOf(' ', OPENING_CHARS) + 1));
      }
      if (found.isEmpty()) {
        found = field.snippets(text);
      }
      if (!found.isEmpty()) {
        snippets.put(highlight.field(), found);
      }
    }
    return snippets;
  }

  private Map<String, StringJoiner> texts(byte[] source) {
    var texts = new HashMap<String, StringJoiner>();
    wanted.forEach(field -> texts.put(field.highlight.field(), new StringJoiner(BETWEEN_VALUES)));
    parser.parse(
        source,
        new SourceParser.Sink() {
          @Override
          public void text(Mapping.Field field, String value) {
            texts.computeIfPresent(field.name(), (_, text) -> text.add(value));
          }

          @Override
          public void number(Mapping.Field field, long value) {}
        });
    return texts;
  }

  private static Wanted wanted(Highlight highlight, Sought sought, LongConsumer reserve) {
    return new Wanted(highlight, sought.query(), lucene(highlight, sought.analyzer(), reserve));
  }

  static UnifiedHighlighter lucene(Highlight highlight, Analyzer analyzer, LongConsumer reserve) {
    return UnifiedHighlighter.builderWithoutSearcher(analyzer)
        .withWeightMatches(false)
        .withMaxLength(Integer.MAX_VALUE - 1)
        .withMaxNoHighlightPassages(0)
        .withFormatter(new Tagger(highlight, reserve))
        .withBreakIterator(
            () ->
                highlight.fragments() == 0
                    ? new WholeBreakIterator()
                    : new Fragments(highlight.fragmentChars()))
        .build();
  }
}
