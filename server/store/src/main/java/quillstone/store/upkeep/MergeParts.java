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
  /** Ordinary writes never leave so many of a size. */
  private static final int MIN_SEGMENTS = 10;

  /** Fewer are merged in about a second. */
  private static final int MIN_DOCUMENTS = 1 << 15;

  private MergeParts() {}

  /** Up to so many parts of about one size. Segments too large for that are left for later. */
  static <T> List<List<T>> of(List<T> segments, ToIntFunction<T> documentsOf, int most) {
    ToIntFunction<List<T>> total = part -> part.stream().mapToInt(documentsOf).sum();
    List<T> bySize = segments.stream().sorted(Comparator.comparingInt(documentsOf)).toList();
    for (int taken = bySize.size(); taken >= MIN_SEGMENTS; taken--) {
      List<T> smallest = bySize.subList(0, taken);
      int least = Math.max(MIN_DOCUMENTS, 2 * documentsOf.applyAsInt(smallest.getLast()));
      int count = Math.min(most, total.applyAsInt(smallest) / least);
      if (count > 1) {
        List<List<T>> parts = Stream.<List<T>>generate(ArrayList::new).limit(count).toList();
        for (T next : smallest.reversed()) {
          Collections.min(parts, Comparator.comparingInt(total)).add(next);
        }
        return parts;
      }
    }
    return List.of(segments);
  }
}
