package quillstone.cli.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The lines of a UTF-8 file, plain or compressed, that end with LF, CRLF or CR. A bad line can be
 * named, and the next one still read.
 */
public final class TextLines implements AutoCloseable {
  public static final int MAX_LINE_BYTES = 32 << 20;
  public static final String NOT_UTF_8 = "the text is not UTF-8: save the file as UTF-8";

  private static final int BUFFER_BYTES = 1 << 16;

  /** A line that cannot be used, and why. */
  public static final class BadLineException extends IOException {
    private final String reason;

    public BadLineException(String reason) {
      super(reason);
      this.reason = reason;
    }

    @Override
    public String getMessage() {
      return reason;
    }
  }

  private final String file;
  private final InputStream in;
  private final byte[] buffer = new byte[BUFFER_BYTES];
  private int position;
  private int limit;
  private long number;

  /** The name {@code -} stands for standard input. */
  public TextLines(Path file) throws IOException {
    this(file, InputFile.open(file));
  }

  /** Reads a file that is already open, and closes it. */
  public TextLines(Path file, InputStream in) {
    this(file.toString(), in);
  }

  public TextLines(String name, InputStream in) {
    this.file = name;
    this.in = in;
  }

  public String name() {
    return file;
  }

  /** Every line of a small file, or a failure that names the first bad one. */
  public static List<String> readAll(Path file) throws IOException {
    try (var lines = new TextLines(file)) {
      var all = new ArrayList<String>();
      try {
        for (String line = lines.next(); line != null; line = lines.next()) {
          all.add(line);
        }
      } catch (BadLineException e) {
        throw new IOException(lines.place() + ": " + e.getMessage(), e);
      }
      return all;
    }
  }

  /** The file and number of the line last read. */
  public String place() {
    return placeOf(number);
  }

  String placeOf(long line) {
    return file + ", line " + line;
  }

  long number() {
    return number;
  }

  /** The next line, without its line end or a byte order mark, or null at the end of the file. */
  public @Nullable String next() throws IOException {
    if (!fill()) {
      return null;
    }
    number++;
    var bytes = new ByteArrayOutputStream();
    boolean ended = false;
    while (!ended && fill()) {
      int start = position;
      while (position < limit && buffer[position] != '\n' && buffer[position] != '\r') {
        position++;
      }
      if (bytes.size() <= MAX_LINE_BYTES) {
        bytes.write(buffer, start, position - start);
      }
      ended = position < limit;
    }
    if (ended && buffer[position++] == '\r' && fill() && buffer[position] == '\n') {
      position++;
    }
    return decode(bytes);
  }

  /** The next lines as one text, until they end or come to so many characters. */
  public String upTo(int chars) throws IOException {
    var text = new StringBuilder();
    for (String next; text.length() < chars && (next = next()) != null; ) {
      text.append(next).append('\n');
    }
    return text.toString();
  }

  @Override
  public void close() throws IOException {
    in.close();
  }

  private boolean fill() throws IOException {
    if (position == limit) {
      try {
        limit = Math.max(0, in.read(buffer));
      } catch (IOException e) {
        throw InputFile.unreadable(place(), e);
      }
      position = 0;
    }
    return position < limit;
  }

  private static String decode(ByteArrayOutputStream bytes) throws BadLineException {
    if (bytes.size() > MAX_LINE_BYTES) {
      throw new BadLineException("the line is longer than " + (MAX_LINE_BYTES >> 20) + " MB");
    }
    try {
      String line = UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes.toByteArray())).toString();
      return line.startsWith("\uFEFF") ? line.substring(1) : line;
    } catch (CharacterCodingException _) {
      throw new BadLineException(NOT_UTF_8);
    }
  }
}
