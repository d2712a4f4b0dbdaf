package quillstone.api.search;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import quillstone.api.input.Options;
import quillstone.http.ApiException;
import quillstone.http.Limits;
import quillstone.http.Parameters;
import quillstone.model.wire.Added;
import quillstone.model.wire.Codec;

/**
 * The request that opened a scroll, and where its last page ended. So any coordinator can go on
 * with it, and it pins no document. It comes from a client, and each part of it is checked again as
 * a request's is.
 *
 * @param nowMillis what {@code now} means on every page
 * @param position a JSON object with the next page's {@code search_after}, unless no hit has come
 * @param total that of the first page, which every later one repeats
 * @param listMark {@link #LISTED} if a place follows, so that an id which is cut off before that is
 *     refused. Earlier releases counted pages here
 * @param token unless it is 0, the id may be used only once: see {@link ScrollTokens}
 * @param place null unless the scroll has a list. The position then only holds its scores still
 */
record ScrollId(
    WalkTarget index,
    Map<String, String> parameters,
    byte[] body,
    long nowMillis,
    byte[] position,
    long total,
    boolean totalExact,
    long listMark,
    long token,
    @Added(1) @Nullable ListPlace place) {
  static final String PARAMETER = "scroll";
  static final String AFTER = "search_after";

  private static final Codec<ScrollId> CODEC = Codec.of(ScrollId.class);
  private static final long UNCOUNTED = -1;
  private static final long LISTED = -1;

  /** Its text is a third longer, and must fit in a body beside the longest sort values. */
  private static final int MAX_BODY_BYTES = Limits.BODY_BYTES / 2;

  ScrollId {
    if ((listMark == LISTED) != (place != null)) {
      throw new IllegalArgumentException("the id is cut off");
    }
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
        index,
        parameters,
        body,
        System.currentTimeMillis(),
        new byte[0],
        UNCOUNTED,
        false,
        0,
        0,
        null);
  }

  static ScrollId parse(String text) {
    return OpaqueIds.read(CODEC, text, "scroll_id");
  }

  boolean isOpening() {
    return total == UNCOUNTED;
  }

  /** The sort values of the last hit so far, if there was one. */
  List<JsonNode> after() {
    return Options.parse("scroll_id", position).nodes(AFTER);
  }

  /** The id of the page after this one's, which had this total, and showed it or not. */
  String next(
      byte[] nextPosition,
      @Nullable ListPlace nextPlace,
      long pageTotal,
      boolean exact,
      boolean shown) {
    var url = new HashMap<>(parameters);
    if (!shown) {
      url.put("track_total_hits", "false");
    }
    long nextToken = isOpening() ? ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE) : 0;
    return OpaqueIds.write(
        CODEC,
        new ScrollId(
            index,
            url,
            body,
            nowMillis,
            nextPosition,
            pageTotal,
            exact,
            nextPlace == null ? 0 : LISTED,
            nextToken,
            nextPlace));
  }
}
