package quillstone.model.schema;

import static java.nio.charset.StandardCharsets.UTF_8;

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
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.util.BytesRef;
import quillstone.analysis.InvalidValueException;
import quillstone.analysis.Rescans;
import quillstone.model.runtime.HeapAccount;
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

  /** Takes values in the order of the source. Arrays are flattened. */
  public interface Sink {
    /** One value of a text or keyword field. */
    void text(Field field, String value);

    /** One value of a keyword field, as it is written and as its normalizer leaves it. */
    default void keyword(Field field, String written, String term) {
      text(field, term);
    }

    /** One value of any other field, in the form that the mapping indexes. */
    void number(Field field, long value);

    /** The JSON of a saved search. */
    default void query(Field field, Mapping mapping, byte[] json) {
      QueryIndexer.Provided.INSTANCE.termsOf(mapping, json).forEach(term -> text(field, term));
    }

    /** So many fields are about to look at one value, whether or not they will index it. */
    default void offered(int fields) {}
  }

  private final Mapping mapping;
  private final Map<String, List<Field>> fieldsByPath;
  private final PathSet paths;

  public SourceParser(Mapping mapping) {
    this(mapping, _ -> true);
  }

  /** A parser that looks at only some of the fields. */
  public SourceParser(Mapping mapping, Predicate<Field> wanted) {
    this.mapping = mapping;
    fieldsByPath = mapping.fieldsByPath(wanted);
    paths = new PathSet(fieldsByPath.keySet());
  }

  /** Throws {@link InvalidValueException} unless the field can index what stands for its nulls. */
  public static void checkNullValue(Field field) {
    String value = field.nullValue();
    if (value != null && field.type().isTextual()) {
      var _ = termOf(field, value);
    } else if (value != null) {
      var _ = number(field, value);
    }
  }

  /** Throws {@link InvalidValueException} unless a new write may have the source. */
  public void validate(byte[] source) {
    long heapBytes = Math.min(HeapAccount.processBytes(), DocumentRoom.AMPLE_HEAP_BYTES);
    Rescans.runCharged(source.length, () -> validate(source, heapBytes));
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
    parse(source, sink, /* stored= */ false);
  }

  /** The same for a stored source. It passes over what does not fit a field that came later. */
  public void parseStored(byte[] source, Sink sink) {
    parse(source, sink, /* stored= */ true);
  }

  private void parse(byte[] source, Sink sink, boolean stored) {
    try (JsonParser json = (stored ? Json.VALIDATED : Json.FACTORY).createParser(source)) {
      if (json.nextToken() != JsonToken.START_OBJECT) {
        throw new InvalidValueException("a document must be a JSON object");
      }
      new Walk(source, json, sink, stored).object("");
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
    private final byte[] source;
    private final JsonParser json;
    private final Sink sink;
    private final boolean lenient;
    private int values;

    Walk(byte[] source, JsonParser json, Sink sink, boolean lenient) {
      this.source = source;
      this.lenient = lenient;
      this.json = json;
      this.sink = sink;
    }

    void object(String prefix) throws IOException {
      while (json.nextToken() == JsonToken.FIELD_NAME) {
        String path = prefix.isEmpty() ? json.currentName() : prefix + json.currentName();
        json.nextToken();
        List<Field> fields = fieldsByPath.getOrDefault(path, List.of());
        if (fields.isEmpty() && paths.anyIn(path) == null) {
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
        return;
      }
      sink.offered(fields.size());
      if (token == JsonToken.START_OBJECT) {
        if (fields.isEmpty()) {
          object(path + ".");
        } else if (fields.getFirst().holdsQueries()) {
          query(fields.getFirst());
        } else if (lenient || fields.stream().allMatch(Field::ignoreMalformed)) {
          json.skipChildren();
        } else {
          throw new InvalidValueException("field [" + path + "] takes a value, not an object");
        }
      } else if (token == JsonToken.VALUE_NULL) {
        for (Field field : fields) {
          if (field.nullValue() != null) {
            scalar(field, field.nullValue());
          }
        }
      } else {
        if (fields.isEmpty() && !lenient) {
          throw new InvalidValueException("field [" + path + "] takes an object, not a value");
        }
        String text = json.getText();
        for (Field field : fields) {
          scalar(field, text);
        }
      }
    }

    private void query(Field field) throws IOException {
      int start = (int) json.currentTokenLocation().getByteOffset();
      json.skipChildren();
      int end = (int) json.currentTokenLocation().getByteOffset() + 1;
      sink.query(field, mapping, Arrays.copyOfRange(source, start, end));
    }

    private void scalar(Field field, String text) {
      boolean indexed = mapping.unindexed().isEmpty() || mapping.numberOf(field.name()) >= 0;
      if (indexed && ++values > MAX_VALUES) {
        throw new InvalidValueException("a document may index at most " + MAX_VALUES + " values");
      }
      try {
        if (field.holdsQueries()) {
          throw new InvalidValueException("it takes a query");
        } else if (!field.type().isTextual()) {
          addNumber(field, text, indexed);
        } else if (indexed && field.type() == Mapping.Type.TEXT) {
          sink.text(field, text);
        } else if (indexed && text.length() <= field.ignoreAbove()) {
          sink.keyword(field, text, termOf(field, text));
        }
      } catch (InvalidValueException e) {
        if (!field.ignoreMalformed() && !lenient) {
          throw new InvalidValueException(
              "failed to parse field [" + field.name() + "]: " + e.getMessage());
        }
      }
    }

    /** An empty string is false, and otherwise stands for a null. */
    private void addNumber(Field field, String text, boolean indexed) {
      String value =
          text.isEmpty() && field.type() != Mapping.Type.BOOLEAN ? field.nullValue() : text;
      if (value != null) {
        long number = number(field, value);
        if (indexed) {
          sink.number(field, number);
        }
      }
    }
  }

  private static long number(Field field, String text) {
    return switch (field.type()) {
      case LONG -> Numbers.whole(text);
      case DOUBLE -> Numbers.sortable(text);
      case BOOLEAN -> text.isEmpty() ? 0 : Numbers.truth(text);
      case DATE -> millis(field.dates().parse(text, ZoneOffset.UTC, false), text);
      case DATE_NANOS -> nanos(field.dates().parse(text, ZoneOffset.UTC, false), text);
      case TEXT, KEYWORD -> throw new IllegalArgumentException(field.name());
    };
  }

  private static long nanos(Instant moment, String text) {
    long nanos = Dates.nanosOf(moment);
    if (nanos < 0 || nanos == Long.MAX_VALUE) {
      throw new InvalidValueException(
          Numbers.quote(text) + " is not from 1970 to April 2262, as a date_nanos must be");
    }
    return nanos;
  }

  private static long millis(Instant moment, String text) {
    if (Math.abs(moment.getEpochSecond()) > MAX_EPOCH_SECONDS) {
      throw Dates.outOfRange(text);
    }
    return moment.toEpochMilli();
  }

  /** The keyword as Lucene will hold it, where half a surrogate pair becomes U+FFFD. */
  private static String termOf(Field field, String text) {
    return checked(new BytesRef(Analyzers.exactForm(field, text))).utf8ToString();
  }

  static BytesRef checked(BytesRef bytes) {
    if (bytes.length > IndexWriter.MAX_TERM_LENGTH) {
      throw new InvalidValueException(
          "a keyword or term may have "
              + IndexWriter.MAX_TERM_LENGTH
              + " bytes, not "
              + bytes.length);
    }
    return bytes;
  }
}
