package quillstone.model.search;

import java.util.List;
import quillstone.model.wire.Tag;

/** A value that hits are sorted or counted by. */
public sealed interface Value {
  /** A date or number in the form that the mapping indexes. */
  @Tag(1)
  record Numeric(long value) implements Value {}

  @Tag(2)
  record Text(String value) implements Value {}

  @Tag(3)
  record Score(float value) implements Value {}

  @Tag(4)
  record Missing() implements Value {}

  /** About how much text these values have. */
  static long textBytes(List<Value> values) {
    long bytes = 0;
    for (int i = 0; i < values.size(); i++) {
      bytes += values.get(i) instanceof Text(String text) ? text.length() : 0;
    }
    return bytes;
  }
}
