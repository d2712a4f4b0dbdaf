package quillstone.model.search;

import java.util.Arrays;
import java.util.List;
import quillstone.model.schema.Mapping;

/**
 * One field's statistics for the words of some {@link WordList}.
 *
 * @param holders for each word, the live documents that hold it
 */
public record WordCounts(Statistics.Field totals, long[] holders) {
  /** Each field makes counting dearer, and the table of common words larger. */
  private static final int MAX_FIELDS = 4;

  /** The fields whose words are listed and counted. */
  public static List<String> fieldsOf(Mapping mapping) {
    return mapping.fields().stream()
        .filter(field -> field.type() == Mapping.Type.TEXT)
        .limit(MAX_FIELDS)
        .map(Mapping.Field::name)
        .toList();
  }

  /** The counts of the words at these places. */
  public WordCounts select(int[] indexes) {
    return new WordCounts(totals, Arrays.stream(indexes).mapToLong(i -> holders[i]).toArray());
  }

  /** The counts of the same words in two disjoint sets of shards together. */
  WordCounts plus(WordCounts other) {
    long[] sums = holders.clone();
    for (int i = 0; i < sums.length; i++) {
      sums[i] += other.holders[i];
    }
    return new WordCounts(totals.plus(other.totals), sums);
  }
}
