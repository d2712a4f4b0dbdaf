package quillstone.model.schema;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Map;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.TermToBytesRefAttribute;
import org.apache.lucene.util.BytesRefHash;
import quillstone.model.schema.Mapping.Field;

/**
 * Refuses a document whose words a replica might have no room for. Every replica would run out of
 * heap on it, and again each time that it replayed its log.
 */
final class WordCount implements SourceParser.Sink {
  /** Each takes about 100 bytes of heap, in up to three dictionaries at once. */
  static final int MAX_DIFFERENT_WORDS = 500_000;

  /** 32 MiB of prose has under six million. */
  static final int MAX_WORDS = 12_000_000;

  private final Map<Field, BytesRefHash> seen = new HashMap<>();
  private int words;
  private int differentWords;

  @Override
  public void text(Field field, String value) {
    if (field.type() != Mapping.Type.TEXT) {
      return;
    }
    BytesRefHash ofField = seen.computeIfAbsent(field, _ -> new BytesRefHash());
    try (TokenStream stream = Analyzers.of(field.analysis()).tokenStream("", value)) {
      var term = stream.getAttribute(TermToBytesRefAttribute.class);
      stream.reset();
      while (stream.incrementToken()) {
        differentWords += ofField.add(term.getBytesRef()) >= 0 ? 1 : 0;
        if (++words > MAX_WORDS || differentWords > MAX_DIFFERENT_WORDS) {
          throw new InvalidValueException(
              "a document may index at most %d words, and %d different ones: split it"
                  .formatted(MAX_WORDS, MAX_DIFFERENT_WORDS));
        }
      }
      stream.end();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void number(Field field, long value) {}
}
