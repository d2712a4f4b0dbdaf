package quillstone.engine.highlight;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import quillstone.model.schema.Mapping;
import quillstone.model.schema.SourceParser;
import quillstone.model.search.Fetch.Highlight;
import quillstone.model.search.Query;

/** Finds the snippets of a search's hits in their sources. One search owns it. */
public final class Highlighter {
  private final List<FieldHighlighter> fields = new ArrayList<>();
  private final SourceParser parser;

  /**
   * Prepares for one search.
   *
   * @param reserve is told each snippet's length before it is built, and throws to refuse it
   * @param poll is called now and then, and throws to stop the work
   */
  public Highlighter(
      Mapping mapping,
      Query query,
      List<Highlight> highlights,
      LongConsumer reserve,
      Runnable poll) {
    for (Highlight highlight : highlights) {
      var sought = new SoughtTerms(requireNonNull(mapping.field(highlight.field())), query);
      if (sought.clauses() > 0) {
        fields.add(new FieldHighlighter(highlight, sought, reserve, poll));
      }
    }
    List<Mapping.Field> read =
        fields.stream().map(each -> each.sought().field()).distinct().toList();
    parser = new SourceParser(new Mapping(read, mapping.k1(), mapping.b()));
  }

  /** The snippets of each field that has any, in the order of its text. */
  public Map<String, List<String>> snippets(byte[] source) {
    Map<String, List<String>> values = values(source);
    var snippets = new LinkedHashMap<String, List<String>>();
    for (FieldHighlighter field : fields) {
      List<String> texts = values.getOrDefault(field.highlight().field(), List.of());
      String between = String.valueOf(MatchFinder.BETWEEN_VALUES);
      List<String> found =
          field.snippets(texts.size() == 1 ? texts.getFirst() : String.join(between, texts));
      if (!found.isEmpty()) {
        snippets.put(field.highlight().field(), found);
      }
    }
    return snippets;
  }

  private Map<String, List<String>> values(byte[] source) {
    var values = new HashMap<String, List<String>>();
    parser.parse(
        source,
        new SourceParser.Sink() {
          @Override
          public void text(Mapping.Field field, String value) {
            values.computeIfAbsent(field.name(), _ -> new ArrayList<>()).add(value);
          }

          @Override
          public void number(Mapping.Field field, long value) {}
        });
    return values;
  }
}
