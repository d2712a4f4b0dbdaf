package quillstone.api.search;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import quillstone.api.input.Options;
import quillstone.http.ApiException;
import quillstone.http.Limits;
import quillstone.http.Parameters;
import quillstone.http.Request;
import quillstone.model.wire.Codec;

/**
 * All that there is of a scroll: the request that opened it, and where its last page ended. So any
 * coordinator can go on with it, and it pins no document. It comes from a client, and each part of
 * it is checked again as a request's is.
 *
 * @param nowMillis what {@code now} means on every page
 * @param position a JSON object with the next page's {@code search_after}, unless no hit has come
 * @param total that of the first page, which every later one repeats
 * @param pagesLeft how many more a client would ask for if it went by that total
 * @param token unless it is 0, the id may be used only once: see {@link ScrollTokens}
 */
record ScrollId(
    WalkTarget index,
    Map<String, String> parameters,
    byte[] body,
    long nowMillis,
    byte[] position,
    long total,
    boolean totalExact,
    long pagesLeft,
    long token) {
  static final String PARAMETER = "scroll";
  static final String AFTER = "search_after";

  private static final Codec<ScrollId> CODEC = Codec.of(ScrollId.class);
  private static final long UNCOUNTED = -1;

  /** Its text is a third longer, and must fit in a body beside the longest sort values. */
  private static final int MAX_BODY_BYTES = Limits.BODY_BYTES / 2;

  /**
   * The URL of a search, as its client needs it read. Elasticdump asks for only as many pages as
   * the total fills, which is too few once documents are added. With no total it reads to the end.
   * It also dumps versions without asking for them.
   */
  static Parameters urlOf(Request request) {
    Parameters url = request.parameters();
    if (!request.agent().startsWith("elasticdump")) {
      return url;
    }
    var changed = new HashMap<>(url.values());
    changed.putIfAbsent("version", "true");
    if (url.text(PARAMETER) != null) {
      changed.put("track_total_hits", "false");
    }
    return new Parameters(changed);
  }

  /** What the first page is asked for with. No client sees it. */
  static ScrollId opening(WalkTarget index, Parameters url, byte[] body) {
    var _ = url.timeout(PARAMETER, Limits.TIMEOUT);
    if (body.length > MAX_BODY_BYTES) {
      throw ApiException.tooLarge("the search of a scroll", MAX_BODY_BYTES);
    }
    var parameters = new HashMap<>(url.values());
    parameters.keySet().removeAll(List.of("index", PARAMETER));
    return new ScrollId(
        index, parameters, body, System.currentTimeMillis(), new byte[0], UNCOUNTED, false, 0, 0);
  }

  static ScrollId parse(String text) {
    return OpaqueIds.read(CODEC, text, "scroll_id");
  }

  boolean isOpening() {
    return total == UNCOUNTED;
  }

  /**
   * Whether a client that goes by the total stops after this id's page. Added documents have taken
   * the places of others, so that page must have all that is left, whatever the search's size.
   */
  boolean isLastCounted() {
    return pagesLeft == 1;
  }

  /** The same place, for a page of the search's own size. */
  ScrollId ofUsualSize() {
    return new ScrollId(index, parameters, body, nowMillis, position, total, totalExact, 0, token);
  }

  /** The sort values of the last hit so far, if there was one. */
  List<JsonNode> after() {
    return Options.parse("scroll_id", position).nodes(AFTER);
  }

  /** The id of the page after this one's, which had this total and size. */
  String next(byte[] nextPosition, long pageTotal, boolean exact, int size) {
    long counted = isOpening() && exact ? Math.ceilDiv(pageTotal, size) : pagesLeft;
    long nextToken = isOpening() ? ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE) : 0;
    return OpaqueIds.write(
        CODEC,
        new ScrollId(
            index,
            parameters,
            body,
            nowMillis,
            nextPosition,
            pageTotal,
            exact,
            Math.max(0, counted - 1),
            nextToken));
  }
}
