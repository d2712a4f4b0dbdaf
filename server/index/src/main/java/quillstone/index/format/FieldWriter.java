package quillstone.index.format;

import java.io.IOException;
import java.util.Arrays;
import org.apache.lucene.store.DataOutput;
import org.jspecify.annotations.Nullable;
import quillstone.index.io.PackedArray;
import quillstone.index.io.SectionOutput;
import quillstone.index.segment.DocumentRows;
import quillstone.index.segment.FieldIndex;
import quillstone.index.segment.ImpactScale;
import quillstone.model.schema.Mapping;

/** Writes one {@link WrittenField}. */
final class FieldWriter {
  /** Impacts bound scores under any average length, but less tightly the further off theirs is. */
  private static final double MAX_DRIFT = 0.02;

  private final Mapping.Type type;
  private final int field;
  private final DocOrder order;
  private final NumberCopies copies;
  private final SectionOutput out;
  private final @Nullable FieldIndex[] sources;
  private final int[] lengths;
  private final byte[] norms;
  private final ImpactScale scale;
  private final EntryMaker maker;

  private final PostingsWriter postings;
  private final PositionsWriter positions;
  private final DictionaryWriter terms = new DictionaryWriter();

  private final ColumnWriter column;

  /** Pairs are found by the one term at each position. */
  private final boolean hasPairs;

  /** The one source, if its lists need only be renumbered. */
  private final @Nullable WrittenField carried;

  FieldWriter(Mapping mapping, int field, DocOrder order, NumberCopies copies, SectionOutput out) {
    this.copies = copies;
    this.field = field;
    this.order = order;
    this.out = out;
    type = mapping.fields().get(field).type();
    hasPairs = !mapping.fields().get(field).stacks();
    sources = order.segments().stream().map(each -> each.field(field)).toArray(FieldIndex[]::new);
    lengths = new int[order.size()];
    norms = new byte[order.size()];
    for (int doc = 0; doc < lengths.length; doc++) {
      FieldIndex source = sources[order.source(doc)];
      lengths[doc] = source == null ? FieldIndex.ABSENT : lengthOf(doc, source);
      norms[doc] = (byte) ImpactScale.norm(type, lengths[doc]);
    }
    double averageLength = Arrays.stream(lengths).filter(n -> n > 0).average().orElse(1);
    float average = type == Mapping.Type.TEXT ? (float) averageLength : 1;
    carried =
        order.onlyDrops()
                && sources[0] instanceof WrittenField old
                && old.hasPairTables()
                && Math.abs(old.impactScale().averageLength() / average - 1) <= MAX_DRIFT
            ? old
            : null;
    scale = carried == null ? new ImpactScale(mapping.b(), average) : carried.impactScale();
    maker = new EntryMaker(norms, scale);
    postings = new PostingsWriter(order.size(), out);
    positions = new PositionsWriter(out);

    column = new ColumnWriter(type == Mapping.Type.TEXT ? new int[0] : lengths);
  }

  void write(DataOutput directory) throws IOException {
    int[] entries = new int[order.size()];
    TermSource source = carried == null ? mergedTerms() : new TermCarrier(order, carried);
    PairSource pairs =
        carried != null && source instanceof TermCarrier carrier
            ? new PairCarrier(order, carried, carrier, lengths)
            : new PairWriter(lengths, maker);
    try (pairs) {
      while (source.next()) {
        if (type == Mapping.Type.TEXT) {
          writeWord(source, pairs, entries);
        } else {
          writeKeyword(source, entries);
        }
      }
    }
    positions.finish(directory);

    directory.writeVInt(Float.floatToIntBits(scale.averageLength()));
    directory.writeVLong(out.position());
    out.writeBytes(norms, norms.length);
    PackedArray.write(lengths.length, doc -> lengths[doc] - FieldIndex.ABSENT, out, directory);
    terms.write(out, directory);
    pairs.writeCosts(directory);
    if (!type.isTextual()) {
      column.addNumbers(order, sources, copies, field);
    }

    if (order.isSortedBy(field)) {
      column.writeZones(order.docsPerShard(), directory);
    }
    OptionalParts.finish(directory);
    column.write(out, directory);
    directory.writeVLong(out.position());
  }

  private int lengthOf(int doc, FieldIndex source) {
    int old = order.oldDoc(doc);
    int[] counts = copies.of(order.source(doc), field);
    return counts == null || source.length(old) <= 0
        ? source.length(old)
        : Arrays.stream(counts, source.column().start(old), source.column().start(old + 1)).sum();
  }

  private TermSource mergedTerms() {
    FieldIndex only = sources.length == 1 ? sources[0] : null;
    DocumentRows rows = only == null ? null : only.rows();
    return rows == null ? new TermMerger(order, sources) : new RowInverter(order, rows);
  }

  private void writeWord(TermSource source, PairSource pairs, int[] entries) throws IOException {
    int size = source.size();
    int[] docs = source.docs();
    int[] frequencies = source.frequencies();
    long occurrences = 0;
    for (int i = 0; i < size; i++) {
      occurrences += frequencies[i];
      entries[i] = maker.entryOf(docs[i], frequencies[i]);
    }
    PositionsWriter.Source watched =
        hasPairs ? pairs.start(source, docs, frequencies, size, occurrences) : source;
    long positionsOffset = positions.write(frequencies, size, watched);
    pairs.finish(postings, out);
    postings.write(entries, size, positionsOffset, terms.add(source.term()));
  }

  private void writeKeyword(TermSource source, int[] entries) throws IOException {
    int[] docs = source.docs();
    for (int i = 0; i < source.size(); i++) {
      column.addKeyword(docs[i], terms.size());
      entries[i] = maker.entryOf(docs[i], 1);
    }
    postings.write(entries, source.size(), 0, terms.add(source.term()));
  }
}
