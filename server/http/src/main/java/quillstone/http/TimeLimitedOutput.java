package quillstone.http;

import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;

/** Ends the writing of a response once it is due, so that a refusal leaves in its place. */
final class TimeLimitedOutput extends FilterOutputStream {
  private final ServerClock clock;
  private final long dueNanos;

  TimeLimitedOutput(OutputStream out, ServerClock clock, long dueNanos) {
    super(out);
    this.clock = clock;
    this.dueNanos = dueNanos;
    requireTimeLeft();
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    requireTimeLeft();
    out.write(bytes, offset, length);
  }

  private void requireTimeLeft() {
    if (clock.nanos() - dueNanos > 0) {
      throw tooLate();
    }
  }

  static ApiException tooLate() {
    return ApiException.overloaded(
        "the response is too large to write in the time left: ask for less, or raise [timeout]");
  }
}
