package quillstone.engine.buffer;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.LongArrayList;
import com.carrotsearch.hppc.LongIntHashMap;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import quillstone.engine.analysis.AnalyzedDocument;
import quillstone.engine.analysis.TermTable;
import quillstone.engine.segment.FieldIndex;
import quillstone.engine.segment.ImpactScale;
import quillstone.engine.segment.ListPostings;
import quillstone.model.schema.Mapping;

/** The writer's side of one field of the write buffer. */
final class FieldBuffer {
  private final Mapping.Type type;
  private final ImpactScale scale;
  private final IntArrayList lengths = new IntArrayList();

  private final TermTable terms = new TermTable(0);
  private final PrefixIndex prefixes = new PrefixIndex();
  private long[] firsts = new long[0];
  private int[][] lists = new int[0][];
  private final IntArrayList repeats = new IntArrayList();
  private long postingsBytes;

  private final IntArrayList ordinalStarts = IntArrayList.from(0);
  private final IntArrayList ordinals = new IntArrayList();
  private final LongArrayList numbers = new LongArrayList();
  private final LongIntHashMap ordinalsByNumber = new LongIntHashMap();

  @SuppressWarnings("UnusedVariable") // Keeps the compiler from dropping the loads.
  private int touched;

  FieldBuffer(Mapping.Type type, ImpactScale scale) {
    this.type = type;
    this.scale = scale;
  }

  void add(int doc, AnalyzedDocument.@Nullable Field field) {
    switch (field) {
      case AnalyzedDocument.Terms analyzed -> addTerms(doc, analyzed);
      case AnalyzedDocument.Numbers(long[] values) -> addNumbers(values);
      case null -> {}
    }
    lengths.add(field == null ? FieldIndex.ABSENT : field.length());
    ordinalStarts.add(ordinals.size());
  }

  long heapBytes() {
    return postingsBytes
        + terms.heapBytes()
        + 8L * (firsts.length + lists.length + lengths.buffer.length)
        + 4L * (ordinals.buffer.length + repeats.buffer.length)
        + 32L * numbers.size();
  }

  FieldIndex snapshot(int docs) {
    TermTable table = terms.snapshot();
    var column =
        new BufferedColumn(
            docs,
            ordinalStarts.buffer,
            ordinals.buffer,
            type.isTextual() ? table.list() : null,
            numbers.buffer,
            numbers.size());
    return new BufferedField(
        type, scale, docs, lengths.buffer, table, prefixes, firsts, lists, repeats.buffer, column);
  }

  private void addTerms(int doc, AnalyzedDocument.Terms field) {
    int known = terms.list().size();
    int[] added = terms.addAll(field.terms());
    var text = new BytesRef();
    for (int term = known; term < terms.list().size(); term++) {
      prefixes.add(term, terms.list().textOf(term, text));
    }
    firsts = ArrayUtil.grow(firsts, terms.list().size());
    lists = ArrayUtil.grow(lists, terms.list().size());
    touched = GrowingPostings.touch(lists, added, known);
    int norm = ImpactScale.norm(type, field.length());
    int[] starts = field.starts();
    for (int i = 0; i < added.length; i++) {
      int frequency = starts[i + 1] - starts[i];
      int position = field.positions()[starts[i]];
      if (frequency > 1) {
        position = ~repeats.size();
        repeats.add(frequency);
        repeats.add(field.positions(), starts[i], frequency);
      }
      int entry = ListPostings.entryOf(doc, scale.impact(frequency, norm));
      if (added[i] >= known) {
        firsts[added[i]] = GrowingPostings.first(entry, position);
      } else {
        postingsBytes += GrowingPostings.append(firsts, lists, added[i], entry, position);
      }
    }
    if (type == Mapping.Type.KEYWORD) {
      ordinals.add(added);
    }
  }

  private void addNumbers(long[] values) {
    for (long value : values) {
      if (ordinalsByNumber.putIfAbsent(value, numbers.size())) {
        numbers.add(value);
      }
      ordinals.add(ordinalsByNumber.get(value));
    }
  }
}
