package quillstone.api.query;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import quillstone.model.schema.Analyzers;
import quillstone.model.schema.Mapping;
import quillstone.model.schema.Mapping.Field;
import quillstone.model.schema.SourceParser;

/** A stored document that {@link MoreLikeThis} names. Owned by one thread at a time. */
public final class LikedDocument {
  private final Mapping mapping;
  private final Map<String, List<String>> values = new HashMap<>();
  private final Map<String, Map<String, Integer>> frequencies = new HashMap<>();

  public LikedDocument(Mapping mapping, byte[] source) {
    this.mapping = mapping;
    new SourceParser(mapping, field -> field.type().isTextual())
        .parseStored(
            source,
            new SourceParser.Sink() {
              @Override
              public void text(Field field, String value) {
                values.computeIfAbsent(field.name(), _ -> new ArrayList<>()).add(value);
              }

              @Override
              public void number(Field field, long value) {}
            });
  }

  /** How often one of its fields has each term, in order of the terms. */
  Map<String, Integer> frequencies(String name, FieldExpansion work) {
    Field field = mapping.field(name);
    List<String> texts = values.get(name);
    if (field == null || texts == null) {
      return Map.of();
    }
    work.count(1, texts.stream().mapToInt(String::length).sum());
    return frequencies.computeIfAbsent(name, _ -> count(field, texts));
  }

  private static Map<String, Integer> count(Field field, List<String> texts) {
    var counts = new HashMap<String, Integer>();
    for (String text : texts) {
      if (field.type() != Mapping.Type.TEXT) {
        counts.merge(text, 1, Integer::sum);
        continue;
      }
      try (TokenStream stream = Analyzers.of(field).tokenStream("", text)) {
        var term = stream.addAttribute(CharTermAttribute.class);
        for (stream.reset(); stream.incrementToken(); ) {
          counts.merge(term.toString(), 1, Integer::sum);
        }
        stream.end();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    return new TreeMap<>(counts);
  }
}
