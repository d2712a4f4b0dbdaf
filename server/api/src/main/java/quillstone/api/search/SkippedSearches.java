package quillstone.api.search;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import quillstone.api.index.FailingSearches;
import quillstone.api.index.Index;
import quillstone.http.ApiException;
import quillstone.model.search.Hit;

/**
 * The saved searches that might have matched a percolated document, and could not be run. Owned by
 * one thread at a time.
 */
final class SkippedSearches {
  /** Nothing is ever added to it. */
  static final SkippedSearches NONE = new SkippedSearches();

  private static final int MAX_NAMED = 100;
  private static final int MAX_REASON_CHARS = 500;

  private record Place(String index, int shard) {}

  private record Skipped(Place place, String id, String reason) {
    String message() {
      return "saved search [%s] could not be run: %s".formatted(id, reason);
    }
  }

  private final List<Skipped> named = new ArrayList<>(0);
  private final Set<Place> shards = new HashSet<>();
  private final List<FailingSearches.Saved> failed = new ArrayList<>(0);
  private int count;

  /** For one that gave no alert. */
  void addFailed(Index index, Hit search, String reason) {
    if (failed.size() < MAX_NAMED) {
      failed.add(
          new FailingSearches.Saved(
              index.entry().id(), search.id(), requireNonNull(search.revision()).seqNo()));
    }
    add(index.name(), search.shard(), search.id(), reason);
  }

  void reportTo(FailingSearches health) {
    failed.forEach(health::note);
  }

  void add(String index, int shard, String id, String reason) {
    var place = new Place(index, shard);
    shards.add(place);
    if (++count <= MAX_NAMED) {
      named.add(
          new Skipped(place, id, reason.substring(0, Math.min(reason.length(), MAX_REASON_CHARS))));
    }
  }

  /** It throws a 400, since another try would skip the same. */
  void requireAllowedBy(SearchPolicy policy) {
    if (count > 0 && policy.partials() == SearchPolicy.Partials.STRICT) {
      throw ApiException.badRequest(
          named.getFirst().message()
              + ". Edit or delete it, or set [allow_partial_search_results] to go on without it");
    }
  }

  int count() {
    return count;
  }

  int shardCount() {
    return shards.size();
  }

  /** Writes the {@code failures} of {@code _shards}, where stock clients look. */
  void writeFailures(JsonGenerator json) throws IOException {
    json.writeArrayFieldStart("failures");
    for (Skipped each : named) {
      json.writeStartObject();
      json.writeNumberField("shard", each.place.shard);
      json.writeStringField("index", each.place.index);
      json.writeObjectFieldStart("reason");
      json.writeStringField("type", "saved_search_exception");
      json.writeStringField("reason", each.message());
      json.writeStringField("id", each.id);
      json.writeEndObject();
      json.writeEndObject();
    }
    json.writeEndArray();
  }
}
