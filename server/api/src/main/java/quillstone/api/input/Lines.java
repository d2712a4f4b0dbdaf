package quillstone.api.input;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.Arrays;
import quillstone.http.ApiException;
import quillstone.http.Limits;

/** The lines of an NDJSON body. */
public final class Lines {
  private final byte[] body;
  private final ByteBuf searchable;
  private int at;
  private int number;

  public Lines(byte[] body) {
    if (body.length == 0) {
      throw ApiException.badRequest("a request body is required");
    }
    if (body[body.length - 1] != '\n') {
      throw ApiException.badRequest("the body must be terminated by a newline [\\n]");
    }
    this.body = body;
    this.searchable = Unpooled.wrappedBuffer(body);
  }

  public boolean hasMoreThanBlanks() {
    return firstVisible() < body.length;
  }

  /** Moves past blank lines, and tells whether any line is left. */
  public boolean skipBlanks() {
    for (int end = firstVisible(); at < end; at++) {
      number += body[at] == '\n' ? 1 : 0;
    }
    return at < body.length;
  }

  /** The next line, without its ending. */
  public byte[] next() {
    if (at == body.length) {
      throw ApiException.badRequest("line " + number + " must be followed by another");
    }
    int start = at;
    int end = searchable.indexOf(start, body.length, (byte) '\n');
    at = end + 1;
    number++;
    return Arrays.copyOfRange(body, start, end > start && body[end - 1] == '\r' ? end - 1 : end);
  }

  /** The next line as an object that errors will call by its line number. */
  public Options nextOptions() {
    byte[] line = next();
    if (line.length > Limits.BODY_BYTES) {
      throw ApiException.tooLarge("line " + number, Limits.BODY_BYTES);
    }
    return Options.parse("line " + number, line);
  }

  /** As {@link #nextOptions}, where a blank line must not pass for an empty object. */
  public Options nextFilledOptions() {
    if (at < body.length && searchable.indexOf(at, firstVisible(), (byte) '\n') >= 0) {
      throw ApiException.badRequest("line " + (number + 1) + " is blank, where an object is due");
    }
    return nextOptions();
  }

  private int firstVisible() {
    int index = at;
    while (index < body.length && body[index] >= 0 && Character.isWhitespace(body[index])) {
      index++;
    }
    return index;
  }
}
