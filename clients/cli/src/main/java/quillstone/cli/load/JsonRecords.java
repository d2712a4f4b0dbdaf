package quillstone.cli.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.io.JsonEOFException;
import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.Reader;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import quillstone.cli.text.InputFile;
import quillstone.cli.text.JsonLines;
import quillstone.cli.text.TextLines;
import quillstone.cli.text.TextLines.BadLineException;

/** The records of a file, each as one line of JSON. */
sealed interface JsonRecords extends Closeable {
  /** Null at the end. After a {@link BadLineException} the next can still be read. */
  @Nullable String next() throws IOException;

  /** Where the last one stood. */
  String place();

  static JsonRecords open(Path file) throws IOException {
    BufferedInputStream in = InputFile.open(file);
    String head = new String(InputFile.head(in), UTF_8);
    if (!Values.START.matcher(head).lookingAt()) {
      return new Lines(file, new JsonLines(new TextLines(file, in)));
    }
    in.skipNBytes(head.startsWith("\uFEFF") ? "\uFEFF".getBytes(UTF_8).length : 0);
    return new Values(file, new InputStreamReader(in, UTF_8.newDecoder()));
  }

  /** One on each line, so that bad JSON costs only its own, until one proves to span lines. */
  final class Lines implements JsonRecords {
    private final Path file;
    private final JsonLines lines;
    private final Queue<String> restOfLine = new ArrayDeque<>();
    private @Nullable Values rest;

    private Lines(Path file, JsonLines lines) {
      this.file = file;
      this.lines = lines;
    }

    @Override
    public @Nullable String next() throws IOException {
      if (rest == null && restOfLine.isEmpty() && lines.next() != null) {
        if (lines.beginsLongerValue()) {
          rest = new Values(file, lines.rest());
        } else {
          restOfLine.addAll(lines.objects());
        }
      }
      return rest == null ? restOfLine.poll() : rest.next();
    }

    @Override
    public String place() {
      return rest == null ? lines.place() : rest.place();
    }

    @Override
    public void close() throws IOException {
      lines.close();
    }
  }

  /** Arrays of any length, or objects that span lines. Nothing can be read past bad JSON. */
  final class Values implements JsonRecords {
    private static final Pattern START =
        Pattern.compile("\uFEFF?\\s*(\\[\\s*[{\\]]|\\{[ \\t]*[\\r\\n])");

    private static final JsonFactory JSON =
        JsonFactory.builder()
            .streamReadConstraints(
                StreamReadConstraints.builder().maxStringLength(TextLines.MAX_LINE_BYTES).build())
            .build();

    private final Path file;
    private final JsonParser json;
    private long number;
    private int line = 1;

    private Values(Path file, Reader text) throws IOException {
      this.file = file;
      json = JSON.createParser(text);
    }

    @Override
    public @Nullable String next() throws IOException {
      var record = new ByteArrayOutputStream();
      try {
        if (!advance()) {
          return null;
        }
        number++;
        line = json.currentTokenLocation().getLineNr();
        copyValue(record);
      } catch (JsonEOFException e) {
        throw stopped("the JSON array or object is cut off", e);
      } catch (JacksonException e) {
        throw stopped("this is not JSON: " + e.getOriginalMessage(), e);
      } catch (CharacterCodingException e) {
        throw stopped(TextLines.NOT_UTF_8, e);
      } catch (IOException e) {
        throw InputFile.unreadable(place(), e);
      }
      if (record.size() > TextLines.MAX_LINE_BYTES) {
        throw new BadLineException(
            "the record is over " + (TextLines.MAX_LINE_BYTES >> 20) + " MB");
      }
      return record.toString(UTF_8);
    }

    /** Moves to the next value that is no outermost array. */
    private boolean advance() throws IOException {
      while (true) {
        boolean outermost = json.getParsingContext().inRoot();
        JsonToken token = json.nextToken();
        if (token != (outermost ? JsonToken.START_ARRAY : JsonToken.END_ARRAY)) {
          return token != null;
        }
      }
    }

    private void copyValue(ByteArrayOutputStream record) throws IOException {
      try (JsonGenerator copy = JSON.createGenerator(record)) {
        for (int depth = 0; ; json.nextToken()) {
          JsonToken token = json.currentToken();
          if (record.size() <= TextLines.MAX_LINE_BYTES) {
            copyToken(token, copy);
          }
          depth += token.isStructStart() ? 1 : token.isStructEnd() ? -1 : 0;
          if (depth == 0) {
            return;
          }
        }
      }
    }

    private void copyToken(JsonToken token, JsonGenerator copy) throws IOException {
      if (token.isNumeric()) {
        copy.writeNumber(json.getText()); // As it is spelled.
      } else {
        copy.copyCurrentEvent(json);
      }
    }

    private IOException stopped(String reason, IOException cause) {
      return new IOException(
          "cannot read past %s, line %d: %s"
              .formatted(file, json.currentLocation().getLineNr(), reason),
          cause);
    }

    @Override
    public String place() {
      return file + ", line " + line + ", record " + number;
    }

    @Override
    public void close() throws IOException {
      json.close();
    }
  }
}
