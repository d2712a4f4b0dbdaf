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

  private final @Nullable CarriedField carried;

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
    long pairedWords = type == Mapping.Type.TEXT && hasPairs ? PairWriter.wordsOf(lengths) : 0;
    carried = CarriedField.of(order, sources, average, pairedWords);
    scale =
        carried == null ? new ImpactScale(mapping.b(field), average) : carried.field.impactScale();
    maker = new EntryMaker(norms, scale);
    postings = new PostingsWriter(order.size(), out);
    positions = new PositionsWriter(out);

    column = new ColumnWriter(type == Mapping.Type.TEXT ? new int[0] : lengths);
  }

  void write(DataOutput directory) throws IOException {
    int[] entries = new int[order.size()];
    TermSource source = termSource();
    var pairs = new PairWriter(lengths, maker, carried);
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

  private TermSource termSource() {
    if (carried != null) {
      var carrier = new TermCarrier(carried);
      int ofOthers = order.size() - order.keptOf(carried.source);
      @Nullable FieldIndex[] others = sources.clone();
      others[carried.source] = null;
      return ofOthers == 0
          ? carrier
          : new TermSplicer(carrier, new TermMerger(order, others), order.size(), ofOthers);
    }
    FieldIndex only = sources.length == 1 ? sources[0] : null;
    DocumentRows rows = only == null ? null : only.rows();
    return rows == null ? new TermMerger(order, sources) : new RowInverter(order, rows);
  }

  private void writeWord(TermSource source, PairWriter pairs, int[] entries) throws IOException {
    int size = source.size();
    int[] docs = source.docs();
    int[] frequencies = source.frequencies();
    long occurrences = 0;
    for (int i = 0; i < size; i++) {
      occurrences += frequencies[i];
    }
    maker.fill(docs, frequencies, size, entries);
    PositionsWriter.Source watched =
        hasPairs ? pairs.start(source, docs, frequencies, occurrences) : source;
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
