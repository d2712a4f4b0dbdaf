package quillstone.index.analysis;

import com.carrotsearch.hppc.LongArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import quillstone.model.schema.Mapping;
import quillstone.model.schema.SourceParser;

/** Analyzes sources into the terms and positions that Lucene would index. Thread-safe. */
public final class DocumentAnalyzer {
  /** For each field of the mapping, the first that indexes the same values in the same way. */
  private final List<Mapping.Field> fields;

  /** The fields that are not that first one. A write buffer shares nothing between them. */
  private final BitSet sharing = new BitSet();

  private final SourceParser parser;

  public DocumentAnalyzer(Mapping mapping) {
    var first = new HashMap<Mapping.Field, Mapping.Field>();
    fields =
        mapping.fields().stream()
            .map(field -> first.computeIfAbsent(field.indexing(), _ -> field))
            .toList();
    for (int i = 0; i < fields.size(); i++) {
      sharing.set(i, !fields.get(i).name().equals(mapping.fields().get(i).name()));
    }
    parser = new SourceParser(mapping, new HashSet<>(fields)::contains);
  }

  /** Analyzes a source that has passed {@link SourceParser#validate}. */
  public AnalyzedDocument analyze(byte[] source) {
    return analyze(source, AnalysisMeter.unlimited());
  }

  /** The same, unless it throws {@link AnalysisMeter.Exhausted}. */
  public AnalyzedDocument analyze(byte[] source, AnalysisMeter meter) {
    meter.charge(0, (long) source.length + fields.size());
    var values = new Values(meter);
    parser.parse(source, values);
    var analyzed = new AnalyzedDocument.Field[fields.size()];
    for (int i = 0; i < analyzed.length; i++) {
      FieldAnalyzer terms = values.terms.get(fields.get(i));
      LongArrayList numbers = values.numbers.get(fields.get(i));
      if (terms != null) {
        analyzed[i] = terms.tokens();
      } else if (numbers != null) {
        analyzed[i] = new AnalyzedDocument.Numbers(numbers.sort().toArray());
      } else {
        continue;
      }
      meter.chargeField();
      if (sharing.get(i)) {
        meter.charge(analyzed[i].length(), terms == null ? 0 : terms.tokens().textBytes());
      }
    }
    return new AnalyzedDocument(analyzed);
  }

  /** The different values in ascending order. It reorders the array that it is given. */
  public static long[] sortedDistinct(long[] values) {
    Arrays.sort(values);
    int kept = 0;
    for (long value : values) {
      if (kept == 0 || values[kept - 1] != value) {
        values[kept++] = value;
      }
    }
    return Arrays.copyOf(values, kept);
  }

  /** Gathers each field's values, since a source may interleave them. */
  private static final class Values implements SourceParser.Sink {
    final IdentityHashMap<Mapping.Field, FieldAnalyzer> terms = new IdentityHashMap<>(4);
    final IdentityHashMap<Mapping.Field, LongArrayList> numbers = new IdentityHashMap<>(2);
    private final AnalysisMeter meter;

    Values(AnalysisMeter meter) {
      this.meter = meter;
    }

    @Override
    public void text(Mapping.Field field, String value) {
      terms.computeIfAbsent(field, _ -> new FieldAnalyzer(field, meter)).add(value);
    }

    @Override
    public void number(Mapping.Field field, long value) {
      meter.charge(1, 0);
      numbers.computeIfAbsent(field, _ -> new LongArrayList()).add(value);
    }
  }
}
