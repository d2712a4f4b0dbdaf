package quillstone.checker.history;

import com.fasterxml.jackson.annotation.JsonFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The result of a search. Only a 200 has a page. */
public record Result(int status, @Nullable Page page) {
  /** A search's answer. {@code exact} says that {@code total} is more than a lower bound. */
  public record Page(
      int tookMillis,
      Coverage coverage,
      long total,
      boolean exact,
      List<Hit> hits,
      List<Bucket> buckets) {}

  /** Everything that an answer says about the shards behind it. */
  public record Coverage(
      boolean partial,
      boolean timedOut,
      String covered,
      String missing,
      int total,
      int successful,
      int failed) {}

  /**
   * A hit, whose text is that of the put {@code write}. {@code snippet} is such a put too, or 0.
   */
  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  public record Hit(int key, long write, int shard, long version, long snippet) {}

  /** A facet's bucket. Each put has a value of its own. */
  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  public record Bucket(int key, long write, long count) {}
}
