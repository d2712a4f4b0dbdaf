package quillstone.bench.drive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import quillstone.bench.report.Miss;
import quillstone.bench.report.Outcome;
import quillstone.client.Response;

class DiagnosisTest {
  private static final String PARTIAL =
      """
      {"coverage": {}, "shortfall": {"round": "ranking", "cause": "1 queued, 2 silent",
       "nodes": {"n1": "silent", "n2": "silent", "n3": "queued"}, "had_millis": %d}}""";

  @Test
  void aPartialAnswerHasTheServersCauseUnlessItBeganLate() {
    assertThat(miss(Outcome.PARTIAL, 200, PARTIAL.formatted(195), 205, 0))
        .isEqualTo(
            new Miss(
                "partial: ranking: 1 queued, 2 silent",
                List.of("n1 silent", "n2 silent", "n3 queued")));
    assertThat(miss(Outcome.PARTIAL, 200, PARTIAL.formatted(30), 205, 0).cause())
        .startsWith("coordinator late");
    assertThat(miss(Outcome.PARTIAL, 200, "{\"coverage\": {}}", 205, 0).cause())
        .endsWith(Miss.UNKNOWN);
  }

  @Test
  void aLateAnswerIsTheDriversOnlyIfItWasInTimeWithoutItsStalls() {
    assertThat(miss(Outcome.LATE, 200, "{\"took\": 20}", 400, 380).cause())
        .isEqualTo("driver stalled");
    assertThat(miss(Outcome.LATE, 200, "{\"took\": 300}", 400, 90).cause())
        .isEqualTo("coordinator late: complete, by its own clock");
  }

  @Test
  void refusalsByOneRuleHaveOneCause() {
    String body = "{\"error\": {\"reason\": \"[a-1] waited 37 ms at n3\"}}";
    assertThat(miss(Outcome.REFUSED, 429, body, 40, 0).cause())
        .isEqualTo("refused: 429 _ waited _ ms at _");
    assertThat(miss(Outcome.REFUSED, 502, "<html>", 40, 0).cause()).endsWith(Miss.UNKNOWN);
  }

  private static Miss miss(Outcome outcome, int status, String body, int millis, int stalled) {
    return new Diagnosis(
            outcome,
            new Response(status, body.getBytes(UTF_8)),
            null,
            MILLISECONDS.toNanos(millis),
            MILLISECONDS.toNanos(stalled))
        .ofQuery();
  }
}
