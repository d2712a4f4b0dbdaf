package quillstone.index.buffer;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.LongArrayList;
import com.carrotsearch.hppc.LongIntHashMap;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import quillstone.index.analysis.AnalyzedDocument;
import quillstone.index.analysis.TermTable;
import quillstone.index.analysis.TokenList;
import quillstone.index.segment.FieldIndex;
import quillstone.index.segment.ImpactScale;
import quillstone.model.schema.Mapping;

/** The writer's side of one field of the write buffer. */
final class FieldBuffer {
  /** A document's length and the start of its ordinals, whether or not it has a value. */
  static final int BYTES_PER_DOCUMENT = 8;

  /** Its scale, its other objects, and those of a snapshot. */
  private static final int FIXED_BYTES = 2000;

  /** So few terms are quickly read, and take less heap than an index of their prefixes would. */
  private static final int FEW_TERMS = 64;

  private final Mapping.Type type;
  private final ImpactScale scale;
  private final IntArrayList lengths = new IntArrayList();

  private final TermTable terms = new TermTable(0);
  private volatile TermTable shownTerms = terms.snapshot();
  private final boolean forLoad;
  private @Nullable PrefixIndex prefixes;
  private final PostingsBuffer postings;

  private final IntArrayList ordinalStarts = IntArrayList.from(0);
  private final IntArrayList ordinals = new IntArrayList();
  private final LongArrayList numbers = new LongArrayList();
  private final LongIntHashMap ordinalsByNumber = new LongIntHashMap();

  FieldBuffer(Mapping.Type type, ImpactScale scale, boolean forLoad) {
    this.type = type;
    this.scale = scale;
    this.forLoad = forLoad;
    postings = forLoad ? new TermRows(scale) : new TermLists(scale);
  }

  /** Any thread may call it. */
  void prepare(AnalyzedDocument.@Nullable Field field) {
    if (field instanceof TokenList tokens) {
      shownTerms.lookUpAll(tokens);
    }
  }

  void add(int doc, AnalyzedDocument.@Nullable Field field) {
    switch (field) {
      case TokenList tokens -> addTokens(doc, tokens);
      case AnalyzedDocument.Numbers(long[] values) -> addNumbers(values);
      case null -> {}
    }
    lengths.add(field == null ? FieldIndex.ABSENT : field.length());
    ordinalStarts.add(ordinals.size());
  }

  long heapBytes() {
    return FIXED_BYTES
        + postings.heapBytes()
        + terms.heapBytes()
        + (prefixes == null ? 0 : prefixes.heapBytes())
        + (long) BYTES_PER_DOCUMENT * lengths.buffer.length
        + 4L * ordinals.buffer.length
        + 8L * numbers.buffer.length
        + 12L * ordinalsByNumber.keys.length;
  }

  FieldIndex snapshot(int docs) {
    TermTable table = terms.snapshot();
    shownTerms = table;
    var column =
        new BufferedColumn(
            docs,
            ordinalStarts.buffer,
            ordinals.buffer,
            type.isTextual() ? table.list() : null,
            numbers.buffer,
            numbers.size());
    return new BufferedField(
        type,
        scale,
        docs,
        lengths.buffer,
        table,
        prefixes,
        postings.snapshot(docs, table.list().size()),
        column);
  }

  private void addTokens(int doc, TokenList tokens) {
    int known = terms.list().size();
    int[] added = terms.addAll(tokens);
    if (prefixes == null && !forLoad && terms.list().size() > FEW_TERMS) {
      prefixes = new PrefixIndex();
      known = 0;
    }
    var text = new BytesRef();
    for (int term = known; prefixes != null && term < terms.list().size(); term++) {
      prefixes.add(term, terms.list().textOf(term, text));
    }
    if (type == Mapping.Type.KEYWORD) {
      ordinals.add(added);
    }
    postings.add(
        doc, tokens.rowOf(added), ImpactScale.norm(type, added.length), terms.list().size());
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
