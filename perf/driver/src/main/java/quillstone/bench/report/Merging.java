package quillstone.bench.report;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.stream.IntStream;

/** Combines two drivers' collections. */
final class Merging {
  private Merging() {}

  static <K extends Comparable<K>, V> Map<K, V> byKey(
      Map<K, V> a, Map<K, V> b, BinaryOperator<V> plus) {
    var sum = new TreeMap<>(a);
    b.forEach((key, value) -> sum.merge(key, value, plus));
    return sum;
  }

  static <T> List<T> byPlace(List<T> a, List<T> b, BinaryOperator<T> plus) {
    if (a.size() != b.size()) {
      throw new IllegalArgumentException("the reports differ in their steps or their lengths");
    }
    return IntStream.range(0, a.size()).mapToObj(i -> plus.apply(a.get(i), b.get(i))).toList();
  }
}
