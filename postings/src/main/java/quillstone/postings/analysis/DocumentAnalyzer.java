package quillstone.postings.analysis;

import com.carrotsearch.hppc.LongArrayList;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.PositionIncrementAttribute;
import org.apache.lucene.analysis.tokenattributes.TermToBytesRefAttribute;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import quillstone.model.schema.Analyzers;
import quillstone.model.schema.Mapping;
import quillstone.model.schema.SourceParser;
import quillstone.postings.row.FieldNumbers;
import quillstone.postings.row.RowWriter;
import quillstone.postings.row.TermDictionary;

/** Analyzes sources into the terms and positions that Lucene would index. Thread-safe. */
public final class DocumentAnalyzer {
  /** About what prose has, so that most documents' dictionaries never have to grow. */
  private static final int SOURCE_BYTES_PER_TERM = 8;

  private static final int CHARS_PER_TOKEN = 5;
  private static final int MAX_EXPECTED_TERMS = 4096;

  private final FieldNumbers fields;
  private final SourceParser parser;

  public DocumentAnalyzer(Mapping mapping) {
    fields = new FieldNumbers(mapping);
    parser = new SourceParser(mapping);
  }

  /** Analyzes a source that has passed {@link SourceParser#validate}. */
  public AnalyzedDocument analyze(byte[] source) {
    var draft = new Draft(Math.min(MAX_EXPECTED_TERMS, source.length / SOURCE_BYTES_PER_TERM));
    parser.parse(source, draft);
    return draft.finish();
  }

  /** Gathers each field's tokens or numbers, since a source may interleave its fields' values. */
  private final class Draft implements SourceParser.Sink {
    private final Map<Integer, LongArrayList> values = new TreeMap<>();
    private final AsciiWords words = new AsciiWords();
    private final TermDictionary terms;
    private int[] frequencies;

    Draft(int expectedTerms) {
      terms = new TermDictionary(expectedTerms);
      frequencies = new int[expectedTerms];
    }

    @Override
    public void text(Mapping.Field field, String value) {
      int number = fields.of(field.name());
      LongArrayList tokens = valuesOf(number);
      if (fields.isKeyword(number)) {
        int term = term(number, new BytesRef(value));
        if (frequencies[term] == 0) {
          frequencies[term] = 1;
          tokens.add(term);
        }
        return;
      }
      if (!tokens.isEmpty()) {
        tokens.add(-Analyzers.POSITION_GAP);
      }
      tokens.ensureCapacity(tokens.size() + value.length() / CHARS_PER_TOKEN);
      var text = new Text(number, field.analysis(), tokens);
      if (field.analysis() == Mapping.Analysis.STANDARD) {
        words.cut(value, text);
      } else {
        text.rest(value);
      }
    }

    @Override
    public void number(Mapping.Field field, long value) {
      valuesOf(fields.of(field.name())).add(value);
    }

    AnalyzedDocument finish() {
      var row = new RowWriter();
      values.forEach((field, gathered) -> write(row, field, gathered.buffer, gathered.size()));
      return new AnalyzedDocument(fields, terms, frequencies, row.finish());
    }

    private void write(RowWriter row, int field, long[] gathered, int count) {
      boolean numeric = fields.isNumeric(field);
      row.beginField(field, numeric);
      if (numeric) {
        Arrays.sort(gathered, 0, count);
      }
      for (int i = 0; i < count; i++) {
        if (numeric) {
          row.number(gathered[i]);
        } else {
          row.token((int) gathered[i]);
        }
      }
      row.endField();
    }

    private int term(int field, BytesRef text) {
      int term = terms.add(field, text, TermDictionary.hash(field, text));
      frequencies = ArrayUtil.grow(frequencies, term + 1);
      return term;
    }

    private LongArrayList valuesOf(int field) {
      return values.computeIfAbsent(field, _ -> new LongArrayList());
    }

    /** Takes the terms of one value of a text field. */
    private final class Text implements AsciiWords.Sink {
      private final int field;
      private final Mapping.Analysis analysis;
      private final LongArrayList tokens;

      Text(int field, Mapping.Analysis analysis, LongArrayList tokens) {
        this.field = field;
        this.analysis = analysis;
        this.tokens = tokens;
      }

      @Override
      public void term(BytesRef text) {
        int term = Draft.this.term(field, text);
        frequencies[term]++;
        tokens.add(term);
      }

      @Override
      public void rest(String value) {
        try (TokenStream stream = Analyzers.of(analysis).tokenStream("", value)) {
          var text = stream.getAttribute(TermToBytesRefAttribute.class);
          var step = stream.addAttribute(PositionIncrementAttribute.class);
          stream.reset();
          while (stream.incrementToken()) {
            if (step.getPositionIncrement() > 1) {
              tokens.add(1L - step.getPositionIncrement());
            }
            term(text.getBytesRef());
          }
          stream.end();
          if (step.getPositionIncrement() > 0) {
            tokens.add(-step.getPositionIncrement());
          }
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
      }
    }
  }
}
