package quillstone.api.index;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import quillstone.analysis.InvalidValueException;
import quillstone.http.ApiException;
import quillstone.model.schema.Mapping;
import quillstone.model.schema.SourceFilter;
import quillstone.model.schema.SourceParser;
import quillstone.model.search.Answer;
import quillstone.model.search.Fetch;
import quillstone.model.search.Hit;
import quillstone.model.search.Query;
import quillstone.model.search.Search;
import quillstone.model.search.SortKey;
import quillstone.model.search.Value;

/** Looks in an index's sources for a value that no query can find. It blocks. */
final class StoredValues {
  private static final int PAGE = 1000;
  private static final long PAGE_NANOS = TimeUnit.SECONDS.toNanos(20);
  private static final Duration PAUSE = Duration.ofMillis(50);
  private static final List<SortKey> BY_ID = List.of(new SortKey(SortKey.ID, false));

  private final Supplier<Index> index;
  private final LongSupplier leftNanos;

  /** The supplier gives the index as it now is, and may throw to end the look. */
  StoredValues(Supplier<Index> index, LongSupplier leftNanos) {
    this.index = index;
    this.leftNanos = leftNanos;
  }

  /** The id of a document with any value at or under the path, or null. */
  @Nullable String holderOf(String path) {
    return first(new Query.MatchAll(), path, source -> SourceFilter.hasValueAt(path, source));
  }

  /** Whether some document may have a value for this added field, and is not indexed by it. */
  boolean lacksValuesOf(String name) {
    Mapping mapping = index.get().spec().mapping();
    String path = requireNonNull(mapping.declared(name)).path();
    // The fields of one path come together, so any of them shows that a document has them all.
    List<Query> signs =
        mapping.fields().stream()
            .filter(field -> field.path().equals(path))
            .filter(_ -> mapping.declared().stream().noneMatch(it -> it.copyTo().contains(path)))
            .<Query>map(field -> new Query.Exists(field.name()))
            .toList();
    var parser = new SourceParser(mapping, field -> field.name().equals(name));
    Query others = new Query.Bool(List.of(), List.of(), List.of(new Query.MatchAll()), signs, 0);
    return first(others, path, source -> hasValue(parser, source)) != null;
  }

  private @Nullable String first(Query query, String path, Predicate<byte[]> wanted) {
    List<Value> after = null;
    while (true) {
      List<Hit> page = page(new Search(query, PAGE, BY_ID, after, 0, List.of(), Fetch.only(path)));
      for (Hit hit : page) {
        if (wanted.test(hit.source())) {
          return hit.id();
        }
      }
      if (page.size() < PAGE) {
        return null;
      }
      after = page.getLast().sortValues();
    }
  }

  private List<Hit> page(Search search) {
    for (long left = leftNanos.getAsLong(); left > 0; left = leftNanos.getAsLong()) {
      Index now = index.get();
      if (now.entry().shut()) {
        throw ApiException.badRequest(
            "open [%s] first, since its documents must be checked".formatted(now.name()));
      }
      long deadlineNanos = System.nanoTime() + Math.min(left, PAGE_NANOS);
      if (now.searches().search(search, false, deadlineNanos).join() instanceof Answer.Found found
          && !found.coverage().partial()
          && found.coverage().restoring().isEmpty()) {
        return found.ranked().hits();
      }
      LockSupport.parkNanos(PAUSE.toNanos());
    }
    throw new ApiException(
        503,
        "unavailable_shards_exception",
        "not all documents of [%s] could be checked in time: raise [timeout]"
            .formatted(index.get().name()));
  }

  private static boolean hasValue(SourceParser parser, byte[] source) {
    var seen =
        new SourceParser.Sink() {
          boolean any;

          @Override
          public void text(Mapping.Field field, String value) {
            any = true;
          }

          @Override
          public void number(Mapping.Field field, long value) {
            any = true;
          }
        };
    try {
      parser.parse(source, seen);
      return seen.any;
    } catch (InvalidValueException _) {
      return true;
    }
  }
}
