package quillstone.api.search;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import quillstone.api.aggregation.SearchAggregations;
import quillstone.http.Response;
import quillstone.model.schema.Json;
import quillstone.model.search.Answer;
import quillstone.model.search.Collapse;
import quillstone.model.search.Finding;
import quillstone.model.search.Hit;
import quillstone.model.search.Value;

/**
 * Writes what a search found, in OpenSearch's form.
 *
 * @param found has no buckets, so it is cheap to keep
 */
record SearchResult(
    SearchPlan plan,
    SearchRequest request,
    Answer.Found found,
    SearchAggregations.@Nullable Chosen aggregations,
    LongSupplier tookMillis) {
  private static final int HIT_FRAME_BYTES = 120;

  /** Chooses the buckets. Throws if they are too many, or if the page could skip hits. */
  static SearchResult of(
      SearchPlan plan, Answer.Found found, LongSupplier tookMillis, LongConsumer charge) {
    SearchRequest request = plan.request();
    TermsCursor.requireSame(request, found);
    plan.skipped().requireAllowedBy(request.policy());
    Finding.Ranked all = found.ranked();
    SearchAggregations.Chosen chosen =
        request
            .aggregations()
            .choose(
                all.facets(), charge, TopHitSearches.finderOf(plan, !found.coverage().partial()));
    if (chosen == null) {
      return new SearchResult(plan, request, found, null, tookMillis);
    }
    var shown = new Finding.Ranked(all.hits(), all.total(), all.totalExact(), List.of());
    return new SearchResult(
        plan,
        request,
        new Answer.Found(shown, found.coverage(), found.statistics(), found.cutTerms()),
        chosen,
        tookMillis);
  }

  /** Until the cluster is upgraded, its cursor must be one that the release before can read. */
  Result toResult(boolean upgraded) {
    long bytes = aggregations == null ? 0 : aggregations.bytes();
    String scores = request.sorting().scoreCursor();
    if (scores.isEmpty() && plan.indices().size() == 1) {
      scores = ScoreCursor.write(request.search(), found.statistics());
      if (upgraded && !scores.isEmpty()) {
        scores += ScoreCursor.noteOfFields(plan.indices().getFirst().spec().mapping());
      }
    }
    String cursor = TermsCursor.write(request, found) + scores;
    IntFunction<String> suffixes = suffixes(cursor, /* throughClient= */ true);
    for (Hit hit : page()) {
      bytes += HIT_FRAME_BYTES + hit.id().length() + hit.textBytes() + cursor.length();
      bytes += plan.notes().apply(hit).textBytes();
      bytes += request.fields() == null ? 0 : hit.source().length;
    }
    for (Finding.Ranked inner : InnerHitSearches.findingsOf(plan)) {
      bytes += inner.heapBytes() + (long) HIT_FRAME_BYTES * page().size();
    }
    for (List<Hit> top : TopHitSearches.hitsOf(plan)) {
      bytes +=
          top.stream()
              .mapToLong(
                  hit ->
                      HIT_FRAME_BYTES
                          + hit.id().length()
                          + 2 * hit.textBytes()
                          + plan.notes().apply(hit).textBytes())
              .sum();
    }
    String scrollId = request.scroll() == null ? "" : nextScrollId(request.scroll(), cursor);
    return new Result(200, bytes + scrollId.length(), json -> write(json, suffixes, scrollId));
  }

  /** Gives what ends the {@code sort} of the hit at each place. */
  private IntFunction<String> suffixes(String cursor, boolean throughClient) {
    String mark = found.coverage().partial() ? Sorting.PARTIAL : "";
    if (request.sorting().keys().isEmpty()) {
      String same = mark + cursor;
      return _ -> same;
    }
    List<Hit> hits = found.ranked().hits();
    var exact = request.sorting().exactTexts(throughClient);
    boolean mayTie = request.grouping() == null && request.sorting().mayTie(plan.indices().size());
    return place -> {
      Hit hit = hits.get(place);
      boolean tied = mayTie && (request.search().after() != null || mayBeShared(place));
      var own =
          new PlaceCursor(
              tied && plan.indices().size() > 1 ? plan.nameOf(hit.shard()) : "",
              exact.apply(hit.sortValues()),
              tied && !request.sorting().endsWithId() ? hit.id() : "");
      return mark + own.text() + cursor;
    };
  }

  /** Whether another hit has the values of the one at this place, or may on the next page. */
  private boolean mayBeShared(int place) {
    List<Hit> hits = found.ranked().hits();
    IntPredicate ties =
        other ->
            other >= 0
                && other < hits.size()
                && request
                    .sorting()
                    .tie(hits.get(place).sortValues(), hits.get(other).sortValues());
    return place + 1 == request.search().limit() || ties.test(place - 1) || ties.test(place + 1);
  }

  private String nextScrollId(ScrollId scroll, String cursor) {
    byte[] position = page().isEmpty() ? scroll.position() : lastPosition(cursor);
    return scroll.next(
        position, ScrollRun.placeAfter(plan, found), total(), isTotalExact(), showsTotal());
  }

  private byte[] lastPosition(String cursor) {
    String suffix = suffixes(cursor, /* throughClient= */ false).apply(best().size() - 1);
    Sorting sorting = request.sorting();
    var position = new ByteArrayOutputStream();
    try (JsonGenerator json = Json.FACTORY.createGenerator(position)) {
      json.writeStartObject();
      json.writeFieldName(ScrollId.AFTER);
      sorting.writeValues(json, page().getLast().sortValues(), sorting.keys().size(), suffix);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return position.toByteArray();
  }

  private List<Hit> best() {
    return found.ranked().hits();
  }

  private List<Hit> page() {
    List<Hit> hits = best();
    return hits.subList(Math.min(request.from(), hits.size()), hits.size());
  }

  private void write(JsonGenerator json, IntFunction<String> suffixes, String scrollId)
      throws IOException {
    if (!scrollId.isEmpty()) {
      json.writeStringField("_scroll_id", scrollId);
    }
    if (request.pit() != null) {
      json.writeStringField("pit_id", request.pit().text());
    }
    CoverageFields.write(json, found.coverage(), plan.skipped());
    json.writeObjectFieldStart("hits");
    if (showsTotal()) {
      HitWriter.writeTotal(json, total(), isTotalExact());
    }
    new HitWriter(
            plan,
            request.sorting(),
            SearchRequest::sorting,
            new FieldWriters(plan, SearchRequest::fields),
            request.showsVersions(),
            request.showsRevisions(),
            suffixes,
            plan.notes())
        .writeAll(json, best(), request.from(), groupWriter());
    json.writeEndObject();
    if (aggregations != null) {
      json.writeObjectFieldStart("aggregations");
      aggregations.fields().write(json);
      json.writeEndObject();
    }
    Response.writeTook(json, tookMillis);
  }

  /** Documents that are added would take up the total of a scroll with no list. */
  private boolean showsTotal() {
    ScrollId scroll = request.scroll();
    boolean unbound =
        scroll != null
            && scroll.isOpening()
            && !found.coverage().partial()
            && ScrollRun.placeAfter(plan, found) == null;
    return request.showTotal() && !unbound;
  }

  private long total() {
    if (request.scroll() != null && !request.scroll().isOpening()) {
      return request.scroll().total();
    }
    long countUpTo = request.search().countUpTo();
    return countUpTo > 0 ? Math.min(knownMatches(), countUpTo) : knownMatches();
  }

  private boolean isTotalExact() {
    if (request.scroll() != null && !request.scroll().isOpening()) {
      return request.scroll().totalExact();
    }
    long countUpTo = request.search().countUpTo();
    return countUpTo > 0
        && knownMatches() <= countUpTo
        && found.ranked().totalExact()
        && !found.coverage().partial();
  }

  private long knownMatches() {
    return Math.max(found.ranked().total(), found.ranked().hits().size());
  }

  /** What writes each hit's group, and the inner hits of that. Null if the search has none. */
  private HitWriter.@Nullable Extra groupWriter() {
    Grouping grouping = request.grouping();
    if (grouping == null) {
      return null;
    }
    var inner = new ArrayList<Function<Value, Response.JsonWriter>>();
    for (Finding.Ranked each : InnerHitSearches.findingsOf(plan)) {
      inner.add(
          request
              .innerHits(inner.size())
              .byGroup(plan, inner.size(), each, !found.coverage().partial()));
    }
    return (json, hit) -> {
      Value group = Collapse.groupOf(hit);
      SearchRequest own = plan.requestOf(hit.shard());
      if (own.fields() == null && own.grouping() != null) {
        own.grouping().writeValue(json, group);
      }
      if (!inner.isEmpty()) {
        json.writeObjectFieldStart("inner_hits");
        for (var each : inner) {
          each.apply(group).write(json);
        }
        json.writeEndObject();
      }
    };
  }
}
