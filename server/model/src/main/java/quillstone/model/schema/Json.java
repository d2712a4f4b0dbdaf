package quillstone.model.schema;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;

/** The JSON that clients may send: UTF-8, with no repeated key, and not too deep. */
public final class Json {
  public static final int MAX_DEPTH = 100;

  public static final JsonFactory FACTORY =
      JsonFactory.builder()
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .disable(JsonFactory.Feature.CHARSET_DETECTION)
          .disable(JsonFactory.Feature.INTERN_FIELD_NAMES)
          // Whether keys overflow the symbol table depends on its random seed, and a source that
          // the coordinator accepted must parse on every replica.
          .disable(JsonFactory.Feature.FAIL_ON_SYMBOL_HASH_OVERFLOW)
          .streamReadConstraints(
              StreamReadConstraints.builder()
                  .maxNestingDepth(MAX_DEPTH)
                  .maxNameLength(1024)
                  .maxStringLength(Integer.MAX_VALUE)
                  .build())
          .build();

  /**
   * For JSON that {@link #FACTORY} has accepted before. Looking for a repeated key takes a set of
   * all of an object's keys, which can be ten times as large as the object.
   */
  public static final JsonFactory VALIDATED =
      FACTORY.rebuild().disable(StreamReadFeature.STRICT_DUPLICATE_DETECTION).build();

  private Json() {}

  /** Of a valid string. A parser would decode it to find its end, in twice its length of heap. */
  public static int endOfString(byte[] json, int start) {
    int at = start + 1;
    while (json[at] != '"') {
      at += json[at] == '\\' ? 2 : 1;
    }
    return at + 1;
  }
}
