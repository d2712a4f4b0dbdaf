package quillstone.api.aggregation;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Comparator;
import java.util.List;
import quillstone.api.input.Options;
import quillstone.http.ApiException;

/**
 * The order of an aggregation's buckets: by count, and then by key.
 *
 * @param countSign 1 for the lowest count first, -1 for the highest, and 0 if counts play no part
 * @param keySign 1 for the lowest key first, and -1 for the highest
 */
record BucketOrder(int countSign, int keySign) implements Comparator<Bucket> {
  static final BucketOrder BY_KEY = new BucketOrder(0, 1);
  static final BucketOrder COMMONEST_FIRST = new BucketOrder(-1, 1);

  /** A facet's counts are limited to 16 MiB, which is fewer buckets than this has room for. */
  private static final int INDEX_BITS = 22;

  /** Reads the rules of an aggregation's {@code order}. Ties go to the lower key. */
  static BucketOrder parse(List<JsonNode> nodes, BucketOrder ifAbsent) {
    if (nodes.size() > 2) {
      throw ApiException.badRequest("[order] takes at most [_count] and [_key]");
    }
    int countSign = 0;
    int keySign = 0;
    for (JsonNode node : nodes) {
      Options rule = Options.of("order", node);
      String by = rule.onlyOtherKey("key");
      if (!by.equals("_count") && !by.equals("_key")) {
        throw ApiException.badRequest(
            "[order] by ["
                + by
                + "] is not supported: use [_count], [_key], or first in [terms] a number of a sub-aggregation");
      }
      int sign = rule.choice(by, "asc", "desc").equals("desc") ? -1 : 1;
      if (keySign == 0 && by.equals("_key")) {
        keySign = sign;
      } else if (keySign == 0 && countSign == 0) {
        countSign = sign;
      }
    }
    return nodes.isEmpty() ? ifAbsent : new BucketOrder(countSign, keySign == 0 ? 1 : keySign);
  }

  @Override
  public int compare(Bucket a, Bucket b) {
    int order = countSign * Long.compare(a.count(), b.count());
    return order != 0 ? order : keySign * Long.compare(a.rank(), b.rank());
  }

  /** A number that is greater for an earlier bucket, from its index in the order of keys. */
  long merit(int index, long count) {
    return -(((countSign * count) << INDEX_BITS) + (long) keySign * index);
  }
}
