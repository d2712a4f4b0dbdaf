package quillstone.api.search;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quillstone.http.Request;
import quillstone.model.search.Answer;
import quillstone.model.search.Search;
import quillstone.model.search.SlowSearches;

/** Says whose request a slow search was. Thread-safe. */
final class SlowRequests {
  static final SlowRequests OF_NODE = new SlowRequests();

  private static final Logger LOG = LoggerFactory.getLogger(SlowSearches.LOGGER);

  /** With more slow searches than this, no single one is to blame. */
  private static final int LINES_PER_SECOND = 10;

  private long second;
  private int lines;

  private SlowRequests() {}

  void note(Request request, Search search, Answer answer) {
    long nowNanos = request.clock().nanos();
    long tookNanos = nowNanos - request.arrivalNanos();
    if (answer instanceof Answer.Found found
        && (tookNanos >= SlowSearches.SLOW_NANOS || found.coverage().partial())
        && takeLine(nowNanos)) {
      LOG.info(
          "search {} was {} after {} ms, for index [{}], key [{}], X-Opaque-Id [{}]",
          SlowSearches.numberOf(search),
          found.coverage().partial() ? "partial" : "complete",
          NANOSECONDS.toMillis(tookNanos),
          shown(request.parameters().text("index")),
          shown(request.caller().name()),
          shown(request.opaqueId()));
    }
  }

  private synchronized boolean takeLine(long nowNanos) {
    long now = nowNanos / SECONDS.toNanos(1);
    lines = now == second ? lines + 1 : 1;
    second = now;
    return lines <= LINES_PER_SECOND;
  }

  private static String shown(@Nullable String text) {
    return SlowSearches.brief(requireNonNullElse(text, ""));
  }
}
