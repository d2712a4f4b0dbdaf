package quillstone.model.schema;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.TermToBytesRefAttribute;
import org.apache.lucene.internal.hppc.LongHashSet;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.StringHelper;
import quillstone.analysis.AnalysisDeadline;
import quillstone.analysis.InvalidValueException;
import quillstone.model.schema.Mapping.Field;

/**
 * Works out the heap that a node needs to index one document, with each value counted once for
 * every field and sub-field that takes it. With less, every replica would run out of heap on the
 * document, and again each time that it replayed its log.
 */
public final class DocumentRoom {
  /** A node that takes many such documents can hold 25 times the size of one. */
  public static final int HEAP_PER_SOURCE_BYTE = 40;

  /** A node with this heap has room for any document that a coordinator takes. */
  static final long AMPLE_HEAP_BYTES = 1280L << 20;

  /** Each is in up to three dictionaries at once. */
  static final int MAX_DIFFERENT_WORDS = 500_000;

  /** 32 MiB of prose has under six million. */
  static final int MAX_WORDS = 12_000_000;

  /** Nulls and values that are not indexed count too. 32 MiB of JSON has half as many values. */
  private static final int MAX_READINGS = 32 << 20;

  // What analysis, the write buffer and its flush hold at most, times 2.5: a node indexes one large
  // document at a time, and that may take two fifths of its heap.
  private static final int HEAP_PER_CHAR = 5;
  private static final int HEAP_PER_TERM = 50;
  private static final int HEAP_PER_TERM_BYTE = 5;
  private static final int HEAP_PER_DIFFERENT_TERM = 375;
  private static final int HEAP_PER_DIFFERENT_TERM_BYTE = 10;

  private static final int TERMS_PER_REPORT = 1024;

  private DocumentRoom() {}

  /** Throws {@link InvalidValueException} unless the source parses and so much heap suffices. */
  static void require(SourceParser parser, byte[] source, long heapBytes) {
    var chars = new Chars();
    parser.parse(source, chars);
    long needed = HEAP_PER_CHAR * chars.count;
    // Analysis is costly, and a text has no more words than characters. But a custom analyzer may
    // make any number, or refuse the text.
    boolean isLong = chars.count > MAX_DIFFERENT_WORDS;
    if ((isLong || chars.anyCustom) && needed <= heapBytes) {
      var terms = new Terms(field -> isLong || field.analysis() == Mapping.Analysis.CUSTOM);
      parser.parse(source, terms);
      needed += terms.heapBytes;
    }
    needed = Math.max(needed, (long) HEAP_PER_SOURCE_BYTE * source.length);
    if (needed > heapBytes) {
      throw new InvalidValueException(
          ("indexing the document in all its fields and sub-fields needs nodes with at least"
                  + " %d MB of heap, and %d MB is the limit here")
              .formatted(Math.ceilDiv(needed, 1 << 20), heapBytes >> 20));
    }
  }

  private static final class Chars implements SourceParser.Sink {
    long count;
    boolean anyCustom;
    private long readings;

    @Override
    public void offered(int fields) {
      readings += fields;
      if (readings > MAX_READINGS) {
        throw new InvalidValueException(
            "a document may have at most %d values, counted once for each field that reads them"
                .formatted(MAX_READINGS));
      }
    }

    @Override
    public void text(Field field, String value) {
      count += value.length();
      anyCustom |= field.analysis() == Mapping.Analysis.CUSTOM;
    }

    @Override
    public void query(Field field, Mapping mapping, byte[] json) {
      count += json.length;
    }

    @Override
    public void number(Field field, long value) {}
  }

  private static final class Terms implements SourceParser.Sink {
    /** Hashes, so that counting takes little heap however long the terms are. */
    private final Map<Field, LongHashSet> seen = new HashMap<>();

    private final Predicate<Field> counted;
    private int words;
    private int differentWords;
    long heapBytes;

    Terms(Predicate<Field> counted) {
      this.counted = counted;
    }

    @Override
    public void text(Field field, String value) {
      if (!counted.test(field)) {
        return;
      }
      AnalysisDeadline.reportTerms(1);
      LongHashSet ofField = seen.computeIfAbsent(field, _ -> new LongHashSet());
      if (field.type() == Mapping.Type.KEYWORD) {
        var _ = add(new BytesRef(value), ofField);
        return;
      }
      try (TokenStream stream = Analyzers.of(field).tokenStream("", value)) {
        var term = stream.getAttribute(TermToBytesRefAttribute.class);
        // A term that shares its position takes as much again in its row.
        int extraBytes = field.stacks() ? HEAP_PER_TERM : 0;
        stream.reset();
        while (stream.incrementToken()) {
          if ((words + 1) % TERMS_PER_REPORT == 0) {
            AnalysisDeadline.reportTerms(TERMS_PER_REPORT);
          }
          heapBytes += extraBytes;
          differentWords += add(SourceParser.checked(term.getBytesRef()), ofField) ? 1 : 0;
          if (++words > MAX_WORDS || differentWords > MAX_DIFFERENT_WORDS) {
            throw new InvalidValueException(
                "a document may index at most %d words, and %d different ones: split it"
                    .formatted(MAX_WORDS, MAX_DIFFERENT_WORDS));
          }
        }
        stream.end();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    @Override
    public void number(Field field, long value) {}

    /** Returns whether the term is new to its field. */
    private boolean add(BytesRef term, LongHashSet ofField) {
      boolean isNew = ofField.add(StringHelper.murmurhash3_x64_128(term)[0]);
      heapBytes += HEAP_PER_TERM + (long) HEAP_PER_TERM_BYTE * term.length;
      if (isNew) {
        heapBytes += HEAP_PER_DIFFERENT_TERM + (long) HEAP_PER_DIFFERENT_TERM_BYTE * term.length;
      }
      return isNew;
    }
  }
}
