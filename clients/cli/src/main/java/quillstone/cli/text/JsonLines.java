package quillstone.cli.text;

import java.io.IOException;
import java.io.Reader;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import quillstone.cli.text.TextLines.BadLineException;

/**
 * The lines of a file that should have one record on each. It tells a record that was cut off,
 * which costs only its own line, from JSON that spans lines, in which a nested object would pass
 * for a record.
 */
public final class JsonLines implements AutoCloseable {
  private static final int MAX_LINES_AHEAD = 100;
  private static final Pattern CONTINUES = Pattern.compile("\\s*+(,|\"[^\"]*+\"\\s*+:)");

  /**
   * One line, which is empty if it has a fault.
   *
   * @param opened how many more brackets it opens than closes
   * @param ends each offset at which its brackets come to be all closed
   */
  private record Line(
      long number, String text, @Nullable BadLineException fault, int opened, List<Integer> ends) {
    static Line of(long number, String text) {
      var ends = new ArrayList<Integer>(1);
      int opened = 0;
      boolean quoted = false;
      for (int i = 0; i < text.length(); i++) {
        char c = text.charAt(i);
        if (c == '"') {
          quoted = !quoted;
        } else if (quoted) {
          i += c == '\\' ? 1 : 0;
        } else if (c == '{' || c == '[') {
          opened++;
        } else if ((c == '}' || c == ']') && --opened == 0) {
          ends.add(i + 1);
        }
      }
      return new Line(number, text, null, opened, ends);
    }

    boolean continuesAnother() {
      return opened < 0
          || CONTINUES.matcher(text).lookingAt()
          || (opened == 0 && text.stripTrailing().endsWith(","));
    }

    boolean isWhole() {
      return opened == 0 && text.stripTrailing().endsWith("}");
    }
  }

  private final TextLines lines;
  private final List<Line> ahead = new ArrayList<>();
  private Line last = Line.of(0, "");

  public JsonLines(TextLines lines) {
    this.lines = lines;
  }

  /** As {@link TextLines#next}, but it passes over blank lines. */
  public @Nullable String next() throws IOException {
    if (peek(0) == null) {
      return null;
    }
    last = ahead.removeFirst();
    if (last.fault != null) {
      if (isContinued()) {
        throw new IOException("cannot read past " + place() + ": " + last.fault.getMessage());
      }
      throw last.fault;
    }
    return last.text;
  }

  public String place() {
    return lines.placeOf(last.number);
  }

  /** How many more brackets the last line opens than closes. */
  public int opened() {
    return last.opened;
  }

  /** Whether the last line begins a value that later lines go on with. */
  public boolean beginsLongerValue() throws IOException {
    return last.opened > 0 && isContinued();
  }

  /** The last line, cut wherever one object follows another with only spaces between. */
  public List<String> objects() {
    var objects = new ArrayList<String>(1);
    int from = 0;
    for (int i = 1; i < last.ends.size(); i++) {
      int end = last.ends.get(i - 1);
      if (last.text.substring(end, last.ends.get(i)).stripLeading().startsWith("{")) {
        objects.add(last.text.substring(from, end));
        from = last.text.indexOf('{', end);
      }
    }
    objects.add(last.text.substring(from));
    return objects;
  }

  /**
   * The last line and all later ones. Line ends stand for the earlier, so each keeps its number.
   */
  public Reader rest() {
    return new Reader() {
      private long number = 1;
      private int position;

      @Override
      public int read(char[] chars, int offset, int length) throws IOException {
        if (position == last.text.length()) {
          if (next() == null) {
            return -1;
          }
          position = 0;
        }
        if (number < last.number) {
          number++;
          chars[offset] = '\n';
          return 1;
        }
        int count = Math.min(length, last.text.length() - position);
        last.text.getChars(position, position + count, chars, offset);
        position += count;
        return count;
      }

      @Override
      public void close() throws IOException {
        lines.close();
      }
    };
  }

  /** No JSON value has two whole objects in a row, with no comma between them. */
  private boolean isContinued() throws IOException {
    long chars = 0;
    int wholeInARow = 0;
    for (int i = 0;
        i < MAX_LINES_AHEAD && chars <= TextLines.MAX_LINE_BYTES && wholeInARow < 2;
        i++) {
      Line line = peek(i);
      if (line == null || line.continuesAnother()) {
        return line != null;
      }
      wholeInARow = line.isWhole() ? wholeInARow + 1 : 0;
      chars += line.text.length();
    }
    return false;
  }

  private @Nullable Line peek(int place) throws IOException {
    while (ahead.size() <= place) {
      try {
        String text = lines.next();
        if (text == null) {
          return null;
        }
        if (!text.isBlank()) {
          ahead.add(Line.of(lines.number(), text));
        }
      } catch (BadLineException fault) {
        ahead.add(new Line(lines.number(), "", fault, 0, List.of()));
      }
    }
    return ahead.get(place);
  }

  @Override
  public void close() throws IOException {
    lines.close();
  }
}
