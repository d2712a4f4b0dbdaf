package quillstone.api.document;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quillstone.api.mapping.MappingJson;
import quillstone.api.mapping.PutValidator;
import quillstone.http.ApiException;
import quillstone.model.document.Action;
import quillstone.model.document.Requester;
import quillstone.model.document.Write;

class AnalysisDeadlineTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "'type':'french'",
        "'tokenizer':'standard','filter':['ngram']",
        "'char_filter':[{'type':'pattern_replace','pattern':'[a-z ]+'}],'tokenizer':'keyword'"
      })
  void itStopsInsideOneValueAndTheAnalyzerStillWorks(String analyzer) {
    var puts =
        new PutValidator(
            MappingJson.parse(
                json(
                    "{'settings':{'analysis':{'analyzer':{'default':{%s}}}},".formatted(analyzer)
                        + "'mappings':{'properties':{'f':{'type':'text'}}}}")));
    var put = new Write(Action.PUT, "a", 0, json("{'f':'" + "seal ".repeat(200_000) + "'}"));
    var left = new AtomicLong(3);

    assertThatThrownBy(
            () -> TimedAnalysis.run(Requester.INSIDE, left::decrementAndGet, () -> puts.check(put)))
        .isInstanceOfSatisfying(
            ApiException.class, late -> assertThat(late.status()).isEqualTo(429));
    assertThat(left).hasValue(0);
    assertThat(TimedAnalysis.run(Requester.INSIDE, () -> 1, () -> puts.check(put)).id())
        .isEqualTo("a");
  }

  private static byte[] json(String text) {
    return text.replace('\'', '"').getBytes(UTF_8);
  }
}
