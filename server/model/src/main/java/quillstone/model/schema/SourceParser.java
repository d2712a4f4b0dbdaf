package quillstone.model.schema;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharsetDecoder;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.util.BytesRef;
import quillstone.model.schema.Mapping.Field;

/**
 * Reads the values of a mapping's fields out of a JSON source. Thread-safe.
 *
 * <p>Invariant: a source that passes {@link #validate} parses on every replica, Lucene accepts its
 * values, and its words fit the heap. Otherwise an acknowledged write could never be applied.
 */
public final class SourceParser {
  /** Keeps positions, with the gaps between values, far below Lucene's limit of 2^31. */
  public static final int MAX_VALUES = 100_000;

  /** Eighteen digits of milliseconds, which leaves a histogram room to step past the last. */
  private static final long MAX_EPOCH_SECONDS = 1_000_000_000_000_000L;

  /** Takes values in the order of the source. Nulls are left out, and arrays are flattened. */
  public interface Sink {
    /** One value of a text or keyword field. */
    void text(Field field, String value);

    /** One value of a date, long or double field, in the form that the mapping indexes. */
    void number(Field field, long value);
  }

  private final Map<String, List<Field>> fieldsByPath = new HashMap<>();
  private final Set<String> objectPaths = new HashSet<>();

  public SourceParser(Mapping mapping) {
    for (Field field : mapping.fields()) {
      String path = field.path();
      fieldsByPath.computeIfAbsent(path, _ -> new ArrayList<>()).add(field);
      for (int dot = path.indexOf('.'); dot >= 0; dot = path.indexOf('.', dot + 1)) {
        objectPaths.add(path.substring(0, dot));
      }
    }
  }

  /** Throws {@link InvalidValueException} unless a new write may have the source. */
  public void validate(byte[] source) {
    validate(source, Math.min(Runtime.getRuntime().maxMemory(), DocumentRoom.AMPLE_HEAP_BYTES));
  }

  /** Throws it unless nodes with so much heap can store and index the source. */
  public void validate(byte[] source, long heapBytes) {
    // Sources are copied raw into responses, and Jackson lets some malformed UTF-8 through.
    CharsetDecoder decoder = UTF_8.newDecoder();
    ByteBuffer bytes = ByteBuffer.wrap(source);
    CharBuffer scratch = CharBuffer.allocate(1024);
    while (bytes.hasRemaining()) {
      if (decoder.decode(bytes, scratch.clear(), true).isError()) {
        throw new InvalidValueException("the document is not valid UTF-8");
      }
    }
    DocumentRoom.require(this, source, heapBytes);
  }

  /** Gives the sink every value of every mapped field. */
  public void parse(byte[] source, Sink sink) {
    parse(Json.FACTORY, source, sink);
  }

  /** The same with either of the factories of {@link Json}. */
  public void parse(JsonFactory factory, byte[] source, Sink sink) {
    try (JsonParser json = factory.createParser(source)) {
      if (json.nextToken() != JsonToken.START_OBJECT) {
        throw new InvalidValueException("a document must be a JSON object");
      }
      new Walk(json, sink).object("");
      if (json.nextToken() != null) {
        throw new InvalidValueException("more JSON follows the end of the document");
      }
    } catch (JsonProcessingException e) {
      throw new InvalidValueException("the document is not valid JSON: " + e.getOriginalMessage());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private final class Walk {
    private final JsonParser json;
    private final Sink sink;
    private int values;

    Walk(JsonParser json, Sink sink) {
      this.json = json;
      this.sink = sink;
    }

    void object(String prefix) throws IOException {
      while (json.nextToken() == JsonToken.FIELD_NAME) {
        String path = prefix.isEmpty() ? json.currentName() : prefix + json.currentName();
        json.nextToken();
        List<Field> fields = fieldsByPath.getOrDefault(path, List.of());
        if (fields.isEmpty() && !objectPaths.contains(path)) {
          json.skipChildren();
        } else {
          value(path, fields);
        }
      }
    }

    /** Reads a value of these fields or, if there are none, an object that holds some. */
    private void value(String path, List<Field> fields) throws IOException {
      JsonToken token = json.currentToken();
      if (token == JsonToken.START_ARRAY) {
        while (json.nextToken() != JsonToken.END_ARRAY) {
          value(path, fields);
        }
      } else if (token == JsonToken.START_OBJECT) {
        if (!fields.isEmpty()) {
          throw new InvalidValueException("field [" + path + "] takes a value, not an object");
        }
        object(path + ".");
      } else if (token != JsonToken.VALUE_NULL) {
        if (fields.isEmpty()) {
          throw new InvalidValueException("field [" + path + "] takes an object, not a value");
        }
        String text = json.getText();
        for (Field field : fields) {
          scalar(field, text);
        }
      }
    }

    private void scalar(Field field, String text) {
      if (++values > MAX_VALUES) {
        throw new InvalidValueException("a document may index at most " + MAX_VALUES + " values");
      }
      try {
        switch (field.type()) {
          case TEXT -> sink.text(field, text);
          case KEYWORD -> {
            if (text.length() <= field.ignoreAbove()) {
              sink.text(field, keyword(text));
            }
          }
          case DATE -> {
            if (!text.isEmpty()) {
              sink.number(field, date(field, text));
            }
          }
          case LONG, DOUBLE -> {
            if (!text.isEmpty()) {
              boolean whole = field.type() == Mapping.Type.LONG;
              sink.number(field, whole ? Numbers.whole(text) : Numbers.sortable(text));
            }
          }
        }
      } catch (InvalidValueException e) {
        throw new InvalidValueException(
            "failed to parse field [" + field.name() + "]: " + e.getMessage());
      }
    }
  }

  private static long date(Field field, String text) {
    Instant moment = field.dates().parse(text, ZoneOffset.UTC, false);
    if (Math.abs(moment.getEpochSecond()) > MAX_EPOCH_SECONDS) {
      throw Dates.outOfRange(text);
    }
    return moment.toEpochMilli();
  }

  /** The keyword as Lucene will hold it, where half a surrogate pair becomes U+FFFD. */
  private static String keyword(String text) {
    var bytes = new BytesRef(text);
    if (bytes.length > IndexWriter.MAX_TERM_LENGTH) {
      throw new InvalidValueException(
          "a keyword may have " + IndexWriter.MAX_TERM_LENGTH + " bytes, not " + bytes.length);
    }
    return bytes.utf8ToString();
  }
}
