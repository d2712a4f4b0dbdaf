package quillstone.model.wire;

import static java.util.Map.entry;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The codecs of numbers, text, arrays and collections. */
final class PlainCodecs {
  private static final Codec<Boolean> BOOLEAN =
      Codec.of((out, value) -> out.number(value ? 1 : 0), in -> in.below(2) == 1);
  private static final Codec<Integer> INT =
      Codec.of((out, value) -> out.number(value), WireReader::intNumber);
  private static final Codec<Long> LONG = Codec.of(WireWriter::number, WireReader::number);
  private static final Codec<Float> FLOAT =
      Codec.of(
          (out, value) -> out.number(Float.floatToRawIntBits(value)),
          in -> Float.intBitsToFloat(in.intNumber()));
  private static final Codec<Double> DOUBLE =
      Codec.of(
          (out, value) -> out.number(Double.doubleToRawLongBits(value)),
          in -> Double.longBitsToDouble(in.number()));

  private static final Codec<int[]> INTS =
      Codec.of(
          (out, values) -> {
            out.number(values.length);
            for (int value : values) {
              out.number(value);
            }
          },
          in -> {
            int[] values = new int[in.count()];
            Arrays.setAll(values, _ -> in.intNumber());
            return values;
          });
  private static final Codec<long[]> LONGS =
      Codec.of(
          (out, values) -> {
            out.number(values.length);
            for (long value : values) {
              out.number(value);
            }
          },
          in -> {
            long[] values = new long[in.count()];
            Arrays.setAll(values, _ -> in.number());
            return values;
          });

  static final Map<Class<?>, Codec<?>> BY_TYPE =
      Map.ofEntries(
          entry(boolean.class, BOOLEAN),
          entry(Boolean.class, BOOLEAN),
          entry(int.class, INT),
          entry(Integer.class, INT),
          entry(long.class, LONG),
          entry(Long.class, LONG),
          entry(float.class, FLOAT),
          entry(Float.class, FLOAT),
          entry(double.class, DOUBLE),
          entry(Double.class, DOUBLE),
          entry(String.class, Codec.of(WireWriter::string, WireReader::string)),
          entry(byte[].class, Codec.of(WireWriter::bytes, WireReader::bytes)),
          entry(int[].class, INTS),
          entry(long[].class, LONGS));

  private PlainCodecs() {}

  static <T> Codec<List<T>> list(Codec<T> element) {
    return Codec.of(
        (out, values) -> {
          out.number(values.size());
          for (T value : values) {
            element.write(out, value);
          }
        },
        in -> {
          int count = in.count();
          if (count == 0) {
            return List.of();
          }
          if (count <= 2) {
            return count == 1
                ? List.of(element.read(in))
                : List.of(element.read(in), element.read(in));
          }
          var values = new ArrayList<T>(Math.min(count, 1024));
          for (int i = 0; i < count; i++) {
            values.add(element.read(in));
          }
          return List.copyOf(values);
        });
  }

  static <K, V> Codec<Map<K, V>> map(Codec<K> key, Codec<V> value) {
    return Codec.of(
        (out, entries) -> {
          out.number(entries.size());
          entries.forEach(
              (k, v) -> {
                key.write(out, k);
                value.write(out, v);
              });
        },
        in -> {
          int count = in.count();
          if (count == 0) {
            return Map.of();
          }
          var entries = new LinkedHashMap<K, V>();
          for (int i = 0; i < count; i++) {
            entries.put(key.read(in), value.read(in));
          }
          return Collections.unmodifiableMap(entries);
        });
  }
}
