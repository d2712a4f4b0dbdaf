package quillstone.api.aggregation;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;
import quillstone.api.input.Options;
import quillstone.http.ApiException;

/**
 * {@code bucket_sort}: sorts and cuts the buckets that the aggregation around it would show.
 *
 * @param ifGap stands for a number that a bucket lacks. Buckets that lack all are left out if this
 *     is NaN.
 */
record BucketSort(List<Rule> rules, int from, int size, double ifGap) {
  private static final int MAX_RULES = 8;
  private static final String KEY = "_key";

  /** The measure is null for the bucket's key or count. */
  record Rule(String by, @Nullable ToDoubleFunction<Counts> measure, int sign) {}

  private record Ranked(Bucket bucket, int place, double[] numbers) {}

  static BucketSort parse(Options options, Siblings beside) {
    var rules = new ArrayList<Rule>();
    for (JsonNode node : options.nodes("sort")) {
      if (node.isTextual()) {
        rules.add(rule(node.asText(), Options.empty("sort"), beside));
      } else {
        Options keys = Options.of("sort", node);
        for (String by : keys.otherKeys()) {
          rules.add(rule(by, Options.ofShorthand("sort", keys.requiredNode(by), "order"), beside));
        }
      }
    }
    if (rules.size() > MAX_RULES) {
      throw ApiException.badRequest("[bucket_sort] may have at most " + MAX_RULES + " keys");
    }
    var sort =
        new BucketSort(
            rules,
            options.count("from", 0, Integer.MAX_VALUE),
            (int) options.number("size", Integer.MAX_VALUE, 1, Integer.MAX_VALUE),
            options.choice("gap_policy", "skip", "insert_zeros").equals("skip") ? Double.NaN : 0);
    options.finish();
    return sort;
  }

  private static Rule rule(String by, Options options, Siblings beside) {
    int sign = options.choice("order", "asc", "desc").equals("desc") ? -1 : 1;
    options.finish();
    ToDoubleFunction<Counts> measure = beside.measure(by);
    if (measure == null && !by.equals(KEY) && !by.equals("_count")) {
      throw ApiException.badRequest(
          "[bucket_sort] cannot sort by [%s]: use [_count], [_key], or a number of an aggregation beside it"
              .formatted(by));
    }
    return new Rule(by, measure, sign);
  }

  /** Ties keep the given order, and then that of the list. */
  List<Bucket> choose(
      List<Bucket> buckets, Comparator<Bucket> order, Function<Bucket, Counts> within) {
    Comparator<Ranked> firstFirst =
        ((Comparator<Ranked>) this::compare)
            .thenComparing(Ranked::bucket, order)
            .thenComparingInt(Ranked::place);
    var kept = new PriorityQueue<>(firstFirst.reversed());
    for (int place = 0; place < buckets.size(); place++) {
      Bucket bucket = buckets.get(place);
      double[] numbers = new double[rules.size()];
      Arrays.setAll(numbers, i -> numberOf(rules.get(i), bucket, within));
      var ranked = new Ranked(bucket, place, numbers);
      if (!isAllGaps(numbers)) {
        if (kept.size() < (long) from + size) {
          kept.add(ranked);
        } else if (firstFirst.compare(ranked, kept.element()) < 0) {
          kept.remove();
          kept.add(ranked);
        }
      }
    }
    return kept.stream().sorted(firstFirst).skip(from).map(Ranked::bucket).toList();
  }

  private static boolean isAllGaps(double[] numbers) {
    for (double number : numbers) {
      if (!Double.isNaN(number)) {
        return false;
      }
    }
    return numbers.length > 0;
  }

  private double numberOf(Rule rule, Bucket bucket, Function<Bucket, Counts> within) {
    if (rule.measure == null) {
      return (double) bucket.count();
    }
    double number =
        bucket.count() == 0 ? Double.NaN : rule.measure.applyAsDouble(within.apply(bucket));
    return Double.isFinite(number) ? number : ifGap;
  }

  /** NaN is the greatest under either sign. */
  private int compare(Ranked a, Ranked b) {
    for (int i = 0; i < rules.size(); i++) {
      Rule rule = rules.get(i);
      int order =
          rule.measure == null && rule.by.equals(KEY)
              ? rule.sign * Long.compare(a.bucket.rank(), b.bucket.rank())
              : Double.compare(rule.sign * a.numbers[i], rule.sign * b.numbers[i]);
      if (order != 0) {
        return order;
      }
    }
    return 0;
  }
}
