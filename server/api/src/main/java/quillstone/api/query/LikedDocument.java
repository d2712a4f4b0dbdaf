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
import org.jspecify.annotations.Nullable;
import quillstone.model.document.Version;
import quillstone.model.schema.Analyzers;
import quillstone.model.schema.Mapping;
import quillstone.model.schema.Mapping.Field;
import quillstone.model.schema.SourceParser;
import quillstone.model.search.Hit;

/** A stored document that {@link MoreLikeThis} names. Owned by one thread at a time. */
public final class LikedDocument {
  private final Mapping mapping;
  private final @Nullable String routing;
  private final boolean unrouted;
  private final Map<String, List<String>> values = new HashMap<>();
  private final Map<String, Map<String, Integer>> frequencies = new HashMap<>();

  public LikedDocument(Mapping mapping, Hit hit) {
    this.mapping = mapping;
    this.routing = hit.routing();
    this.unrouted = hit.unrouted();
    new SourceParser(mapping, field -> field.type().isTextual())
        .parseStored(
            hit.source(),
            new SourceParser.Sink() {
              @Override
              public void text(Field field, String value) {
                values.computeIfAbsent(field.name(), _ -> new ArrayList<>()).add(value);
              }

              @Override
              public void number(Field field, long value) {}
            });
  }

  boolean answersTo(@Nullable String named) {
    return Version.answersTo(named, routing, unrouted);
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
