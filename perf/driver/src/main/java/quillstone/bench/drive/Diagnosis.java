package quillstone.bench.drive;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import quillstone.bench.report.Miss;
import quillstone.bench.report.Outcome;
import quillstone.bench.report.Step;
import quillstone.client.NoAnswerException;
import quillstone.client.Response;

/**
 * Gives a request that missed its cause, from what the server said and from the driver's clock.
 *
 * @param driverNanos how much of its latency the driver's own stalls took
 */
record Diagnosis(
    Outcome outcome,
    @Nullable Response response,
    @Nullable Throwable failure,
    long latencyNanos,
    long driverNanos) {
  /** After such a stall the driver sends a burst, or hedges with little time left. */
  private static final long LONG_STALL_NANOS = MILLISECONDS.toNanos(75);

  /** A search usually has 175 ms or more at its coordinator. */
  private static final long SHORT_MILLIS = 125;

  /** What differs between two refusals by one rule: names, lists and numbers. */
  private static final Pattern PARTICULARS = Pattern.compile("\\[[^]]*]|\\b\\w*\\d[\\w.:]*");

  private static final int LONGEST_REASON = 120;

  Miss ofQuery() {
    if (outcome == Outcome.WRONG) {
      return new Miss("wrong");
    }
    if (response == null) {
      return unanswered();
    }
    JsonNode body = body(response);
    if (isLateByOthers()) {
      boolean within = MILLISECONDS.toNanos(body.path("took").asLong()) >= Step.DEADLINE_NANOS;
      return new Miss(
          "coordinator late: "
              + (outcome == Outcome.LATE ? "complete" : "incomplete")
              + (within ? ", by its own clock" : ", unread or on the way"));
    }
    if (outcome == Outcome.LATE) {
      return new Miss("driver stalled");
    }
    Miss miss = body.has("coverage") ? partial(body) : refused(response);
    return driverNanos > LONG_STALL_NANOS
        ? new Miss("driver stalled: then " + miss.cause(), miss.nodes())
        : miss;
  }

  Miss ofWrite() {
    if (response == null) {
      return unanswered();
    }
    if (outcome == Outcome.LATE) {
      return new Miss(isLateByOthers() ? "acknowledged late" : "driver stalled");
    }
    return outcome == Outcome.REFUSED ? refused(response) : new Miss("in doubt: " + why(response));
  }

  private boolean isLateByOthers() {
    return latencyNanos - driverNanos > Step.DEADLINE_NANOS;
  }

  private Miss unanswered() {
    boolean unsent = failure instanceof NoAnswerException lost && !lost.sent();
    return new Miss(unsent ? "no connection" : "no reply");
  }

  private static Miss partial(JsonNode body) {
    JsonNode why = body.path("shortfall");
    if (why.isMissingNode()) {
      return new Miss("partial: " + Miss.UNKNOWN);
    }
    String round = why.path("round").asText();
    String cause = why.path("cause").asText();
    var nodes = new ArrayList<String>();
    why.path("nodes")
        .properties()
        .forEach(node -> nodes.add(node.getKey() + " " + node.getValue().asText()));
    if (cause.startsWith("coordinator stalled")) {
      return new Miss("coordinator late: stalled during the search", nodes);
    }
    boolean rushed = why.path("had_millis").asLong() < SHORT_MILLIS;
    String kind = rushed ? "coordinator late: began with little time, then " : "partial: ";
    return new Miss(kind + (round.equals("none") ? "" : round + ": ") + cause, nodes);
  }

  private static Miss refused(Response response) {
    return new Miss("refused: " + why(response));
  }

  private static String why(Response response) {
    String reason = body(response).at("/error/reason").asText();
    String rule = PARTICULARS.matcher(reason).replaceAll("_");
    return response.status()
        + " "
        + (rule.isEmpty()
            ? Miss.UNKNOWN
            : rule.substring(0, Math.min(rule.length(), LONGEST_REASON)));
  }

  /** A proxy's error need not be JSON. */
  private static JsonNode body(Response response) {
    try {
      return response.json();
    } catch (UncheckedIOException _) {
      return MissingNode.getInstance();
    }
  }
}
