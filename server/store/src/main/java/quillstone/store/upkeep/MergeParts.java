package quillstone.store.upkeep;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;

/**
 * Cuts a merge of many segments into parts that threads write side by side. Searches then get most
 * of its gain several times as soon, for the price of another merge later.
 */
final class MergeParts {
  private static final int MIN_SEGMENTS = 3;

  /** Fewer are merged in about a second. */
  private static final int MIN_DOCUMENTS = 1 << 15;

  private MergeParts() {}

  /** Up to so many parts, with about as many documents each. */
  static <T> List<List<T>> of(List<T> segments, ToIntFunction<T> documentsOf, int most) {
    ToIntFunction<List<T>> total = part -> part.stream().mapToInt(documentsOf).sum();
    int count =
        Math.min(segments.size() / MIN_SEGMENTS, total.applyAsInt(segments) / MIN_DOCUMENTS);
    if (Math.min(count, most) < 2 || segments.size() < 3 * MIN_SEGMENTS) {
      return List.of(segments);
    }
    List<List<T>> parts =
        Stream.<List<T>>generate(ArrayList::new).limit(Math.min(count, most)).toList();
    segments.stream()
        .sorted(Comparator.comparingInt(documentsOf).reversed())
        .forEach(next -> Collections.min(parts, Comparator.comparingInt(total)).add(next));
    return parts;
  }
}
