package quillstone.checker.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.SequenceWriter;
import com.fasterxml.jackson.databind.SerializationFeature;
import java.io.BufferedOutputStream;
import java.io.BufferedReader;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import java.util.zip.Deflater;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/** A history on disk: gzipped JSON, one event to a line. An event's time is its line number. */
public final class HistoryFile implements Consumer<Event>, Closeable {
  private static final int BUFFER_BYTES = 1 << 16;
  private static final ObjectMapper JSON = new ObjectMapper();

  static {
    JSON.registerSubtypes(Event.class.getPermittedSubclasses());
    JSON.registerSubtypes(Event.Request.class.getPermittedSubclasses());
    JSON.registerSubtypes(Event.Answer.class.getPermittedSubclasses());
  }

  private final OutputStream out;
  private final SequenceWriter lines;

  public HistoryFile(Path file) throws IOException {
    out = new BufferedOutputStream(new QuickGzip(Files.newOutputStream(file)), BUFFER_BYTES);
    lines =
        JSON.writerFor(Event.class)
            .without(SerializationFeature.FLUSH_AFTER_WRITE_VALUE)
            .withRootValueSeparator("\n")
            .writeValues(out);
  }

  /**
   * Hands each event of the file to {@code reader}, in order. Returns false if the file was cut
   * off, as when its run was killed.
   */
  public static boolean read(Path file, Consumer<Event> reader) throws IOException {
    ObjectReader events = JSON.readerFor(Event.class);
    try (var bytes = Files.newInputStream(file);
        var text = new InputStreamReader(new GZIPInputStream(bytes, BUFFER_BYTES), UTF_8);
        var lines = new BufferedReader(text)) {
      for (String line = lines.readLine(); line != null; line = lines.readLine()) {
        reader.accept(events.readValue(line));
      }
      return true;
    } catch (EOFException cutOff) {
      return false;
    }
  }

  @Override
  public void accept(Event event) {
    try {
      lines.write(event);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() throws IOException {
    lines.close();
    out.close();
  }

  private static final class QuickGzip extends GZIPOutputStream {
    QuickGzip(OutputStream out) throws IOException {
      super(out, BUFFER_BYTES);
      def.setLevel(Deflater.BEST_SPEED);
    }
  }
}
