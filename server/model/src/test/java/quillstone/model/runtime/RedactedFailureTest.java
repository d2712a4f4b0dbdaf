package quillstone.model.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.ZoneOffset;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import quillstone.model.schema.Dates;
import quillstone.model.schema.Json;

class RedactedFailureTest {
  static Stream<Throwable> failuresThatQuoteText() {
    return Stream.of(
        catchThrowable(() -> Json.FACTORY.createParser("Marlowe").nextToken()),
        catchThrowable(() -> Long.parseLong("Marlowe")),
        catchThrowable(() -> Dates.parse("Marlowe", ZoneOffset.UTC, false)));
  }

  @ParameterizedTest
  @MethodSource("failuresThatQuoteText")
  void textIsWithheldHoweverItIsWrapped(Throwable quoting) {
    assertThat(quoting).hasMessageContaining("Marlowe");
    var wrapped = new IllegalStateException("failed: " + quoting, new IOException(quoting));
    wrapped.addSuppressed(quoting);

    var trace = new StringWriter();
    RedactedFailure.of(wrapped).printStackTrace(new PrintWriter(trace));

    assertThat(trace.toString())
        .doesNotContain("Marlowe")
        .contains(quoting.getClass().getName(), "at " + getClass().getName());
  }

  @Test
  void whatAnOperatorCanActOnIsKept() {
    var full = new CompletionException(new IOException("No space left on device"));

    assertThat(RedactedFailure.describe(full))
        .isEqualTo("java.io.IOException: No space left on device");
    assertThat(RedactedFailure.describe(new IllegalStateException("shards overlap")))
        .endsWith("shards overlap");
  }
}
