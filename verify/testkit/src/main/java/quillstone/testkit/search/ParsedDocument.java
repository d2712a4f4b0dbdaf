package quillstone.testkit.search;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.analysis.tokenattributes.PositionIncrementAttribute;
import quillstone.model.document.Change;
import quillstone.model.schema.Analyzers;
import quillstone.model.schema.Mapping;
import quillstone.model.schema.SourceParser;
import quillstone.model.search.Value;

/** A live document, field by field. */
record ParsedDocument(Change change, Map<String, Content> fields) {
  /** The values and terms of one field. */
  static final class Content {
    private static final Content EMPTY = new Content();

    final List<Value> values = new ArrayList<>();
    private final Map<String, List<Integer>> positions = new HashMap<>();
    private int lastPosition = -1;
    private int length;

    Set<String> terms() {
      return positions.keySet();
    }

    List<Integer> positions(String term) {
      return positions.getOrDefault(term, List.of());
    }

    /** What buckets are made of, which for a text is its terms. */
    List<Value> keys() {
      return lastPosition < 0 ? values : terms().stream().<Value>map(Value.Text::new).toList();
    }

    /** How many terms it has. A keyword counts once however often it is given. */
    int length() {
      return length;
    }

    private void addKeyword(String keyword) {
      if (positions.putIfAbsent(keyword, List.of(0)) == null) {
        length++;
      }
    }

    private void addText(Mapping.Field field, String text) {
      try (TokenStream stream = Analyzers.of(field).tokenStream("", text)) {
        var term = stream.addAttribute(CharTermAttribute.class);
        var step = stream.addAttribute(PositionIncrementAttribute.class);
        stream.reset();
        while (stream.incrementToken()) {
          lastPosition += step.getPositionIncrement();
          if (!field.distinctTerms() || !positions.containsKey(term.toString())) {
            positions.computeIfAbsent(term.toString(), _ -> new ArrayList<>()).add(lastPosition);
            length++;
          }
        }
        stream.end();
        // Stop words at the end of a value still take up their positions.
        lastPosition += step.getPositionIncrement() + Analyzers.POSITION_GAP;
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  static ParsedDocument of(Change change, SourceParser parser) {
    var fields = new HashMap<String, Content>();
    parser.parse(
        change.body(),
        new SourceParser.Sink() {
          @Override
          public void text(Mapping.Field field, String value) {
            Content content = add(field, new Value.Text(value));
            if (field.type() == Mapping.Type.TEXT) {
              content.addText(field, value);
            } else {
              content.addKeyword(value);
            }
          }

          @Override
          public void number(Mapping.Field field, long value) {
            add(field, new Value.Numeric(value));
          }

          private Content add(Mapping.Field field, Value value) {
            Content content = fields.computeIfAbsent(field.name(), _ -> new Content());
            content.values.add(value);
            return content;
          }
        });
    return new ParsedDocument(change, fields);
  }

  String id() {
    return change.key().id();
  }

  Content field(String name) {
    return fields.getOrDefault(name, Content.EMPTY);
  }
}
