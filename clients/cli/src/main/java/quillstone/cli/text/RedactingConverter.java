package quillstone.cli.text;

import ch.qos.logback.classic.pattern.ThrowableHandlingConverter;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.ThrowableProxy;
import java.io.PrintWriter;
import java.io.StringWriter;
import quillstone.model.runtime.RedactedFailure;

/** Prints the stack trace of every log line, ours and the libraries', without users' text. */
public final class RedactingConverter extends ThrowableHandlingConverter {
  @Override
  public String convert(ILoggingEvent event) {
    var trace = new StringWriter();
    if (event.getThrowableProxy() instanceof ThrowableProxy failure) {
      RedactedFailure.of(failure.getThrowable()).printStackTrace(new PrintWriter(trace));
    }
    return trace.toString();
  }
}
