package quillstone.testkit.search;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import quillstone.model.search.Finding;
import quillstone.model.search.Hit;
import quillstone.model.search.Statistics;
import quillstone.model.search.Task;
import quillstone.model.wire.Codec;

/** Compares a finding with brute force's, allowing only what the contract allows. */
public final class Findings {
  private Findings() {}

  /** Throws an {@link AssertionError} at the first difference. Highlights are not compared. */
  public static void assertAgree(Task task, Finding expected, Finding actual) {
    switch (expected) {
      case Finding.Ranked want when actual instanceof Finding.Ranked got -> {
        same(task, "hits", describe(want.hits()), describe(got.hits()));
        same(task, "facets", want.facets(), got.facets());
        long least =
            task instanceof Task.Rank rank
                ? Math.min(want.total(), rank.search().countUpTo())
                : want.total();
        if (got.totalExact() || got.total() < least || got.total() > want.total()) {
          same(task, "totals", want.total(), got.total());
        }
      }
      case Finding.Measured(Statistics want) when actual instanceof Finding.Measured(var got) ->
          same(task, "statistics", withoutZeros(want), withoutZeros(got));
      case Finding.Tallied _ -> same(task, "words", encoded(expected), encoded(actual));
      default -> same(task, "findings", expected, actual);
    }
  }

  /** One line for each hit, with every bit of its score. */
  public static List<String> describe(List<Hit> hits) {
    return hits.stream()
        .map(
            hit ->
                "%n%s in %d at version %d (%s) scores %s %s %s"
                    .formatted(
                        hit.id(),
                        hit.shard(),
                        hit.version(),
                        hit.stamp(),
                        hit.score(),
                        hit.sortValues(),
                        new String(hit.source(), UTF_8)))
        .toList();
  }

  /** Arrays in records compare by identity. */
  private static String encoded(Finding finding) {
    return HexFormat.of().formatHex(Codec.of(Finding.class).encode(finding));
  }

  private static Statistics withoutZeros(Statistics statistics) {
    Map<String, Statistics.Field> fields = new HashMap<>(statistics.fields());
    fields.values().removeIf(field -> field.documents() == 0 && field.terms() == 0);
    var frequencies = new HashMap<>(statistics.documentFrequencies());
    frequencies.values().removeIf(count -> count == 0);
    return new Statistics(fields, frequencies);
  }

  private static void same(Task task, String what, Object expected, Object actual) {
    if (!expected.equals(actual)) {
      throw new AssertionError(
          "the %s differ for %s%nexpected: %s%nactual: %s".formatted(what, task, expected, actual));
    }
  }
}
