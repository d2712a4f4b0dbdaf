package quillstone.http;

import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;

/** Takes room for an answer that outgrows its estimate, before each of its bytes is written. */
final class ChargedOutput extends FilterOutputStream {
  private final AnswerBudget.Share share;
  private long written;

  ChargedOutput(OutputStream out, AnswerBudget.Share share) {
    super(out);
    this.share = share;
  }

  @Override
  public void write(int oneByte) throws IOException {
    share.growTo(++written);
    out.write(oneByte);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    written += length;
    share.growTo(written);
    out.write(bytes, offset, length);
  }
}
