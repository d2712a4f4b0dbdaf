package quillstone.scatter.message;

import java.nio.ByteBuffer;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.RandomAccess;
import org.jspecify.annotations.Nullable;
import quillstone.model.search.Hit;
import quillstone.model.wire.Codec;
import quillstone.model.wire.WireReader;

/**
 * Hits from another node, which are decoded only if they are looked at. In a wide cluster two of
 * three such lists lose by their first score alone. Not thread-safe.
 */
final class EncodedHits extends AbstractList<Hit> implements RandomAccess {
  static final Codec<Hit> HIT = Codec.of(Hit.class);

  private final byte[] bytes;
  private final int offset;
  private final int length;
  private final int count;
  private final float firstScore;
  private @Nullable List<Hit> decoded;

  EncodedHits(byte[] bytes, int offset, int length, int count, float firstScore) {
    this.bytes = bytes;
    this.offset = offset;
    this.length = length;
    this.count = count;
    this.firstScore = firstScore;
  }

  float firstScore() {
    return firstScore;
  }

  /** The bytes that it keeps from the collector, which are those of its whole message. */
  int heldBytes() {
    return bytes.length;
  }

  /** They may prove malformed only now. */
  List<Hit> decoded() {
    if (decoded == null) {
      var hits = new ArrayList<Hit>(count);
      for (var reader = new Reader(); reader.hit != null; reader.advance()) {
        hits.add(reader.hit);
      }
      decoded = hits;
    }
    return decoded;
  }

  /** Decodes one hit at a time. */
  final class Reader {
    private final WireReader in = new WireReader(ByteBuffer.wrap(bytes, offset, length));
    private int left = count;

    /** Null after the last. */
    @Nullable Hit hit;

    Reader() {
      advance();
    }

    void advance() {
      hit = left == 0 ? null : HIT.read(in);
      if (hit != null && --left == 0) {
        in.expectEnd();
      }
    }
  }

  @Override
  public Hit get(int index) {
    return decoded().get(index);
  }

  @Override
  public int size() {
    return count;
  }
}
