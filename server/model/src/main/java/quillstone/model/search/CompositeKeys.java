package quillstone.model.search;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;

/**
 * The keys of a {@link Facet.Composite}: a <em>part</em> for each source, in bytes that sort as the
 * buckets are shown. No part begins another.
 */
public final class CompositeKeys {
  // The first byte of a part.
  private static final byte MISSING_FIRST = 0;
  private static final byte NUMBER = 1;
  private static final byte TEXT = 2;
  private static final byte MISSING_LAST = 3;

  private CompositeKeys() {}

  public static BytesRef of(List<Facet.Source> sources, List<Value> values) {
    var key = new BytesRefBuilder();
    for (int i = 0; i < values.size(); i++) {
      key.append(partOf(sources.get(i), values.get(i)));
    }
    return key.toBytesRef();
  }

  public static BytesRef partOf(Facet.Source source, Value value) {
    if (value instanceof Value.Missing) {
      return new BytesRef(new byte[] {source.missingFirst() ? MISSING_FIRST : MISSING_LAST});
    }
    return partOf(source, new BytesRef(FacetCounts.keyOf(value)), value instanceof Value.Numeric);
  }

  /** From the key of a source's own bucket. UTF-8 has no byte 255, which leaves 0 to end a text. */
  public static BytesRef partOf(Facet.Source source, BytesRef key, boolean numeric) {
    byte[] part = new byte[key.length + (numeric ? 1 : 2)];
    part[0] = numeric ? NUMBER : TEXT;
    for (int i = 0; i < key.length; i++) {
      part[i + 1] = (byte) (key.bytes[key.offset + i] + (numeric ? 0 : 1));
    }
    for (int i = 1; source.descending() && i < part.length; i++) {
      part[i] = (byte) ~part[i];
    }
    return new BytesRef(part);
  }

  public static List<Value> valuesOf(List<Facet.Source> sources, BytesRef key) {
    var values = new ArrayList<Value>(sources.size());
    ByteBuffer in = ByteBuffer.wrap(key.bytes, key.offset, key.length);
    for (Facet.Source source : sources) {
      int flip = source.descending() ? -1 : 0;
      values.add(
          switch (in.get()) {
            case NUMBER -> new Value.Numeric(in.getLong() ^ flip ^ Long.MIN_VALUE);
            case TEXT -> {
              byte[] text = new byte[in.remaining()];
              int length = 0;
              for (int each = in.get() ^ flip; each != 0; each = in.get() ^ flip) {
                text[length++] = (byte) (each - 1);
              }
              yield new Value.Text(new String(text, 0, length, UTF_8));
            }
            default -> new Value.Missing();
          });
    }
    return values;
  }
}
