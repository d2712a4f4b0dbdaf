package quillstone.engine.format;

import java.io.IOException;
import java.util.Arrays;
import org.apache.lucene.store.DataOutput;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import quillstone.engine.io.PackedArray;
import quillstone.engine.io.SectionOutput;
import quillstone.engine.segment.FieldIndex;
import quillstone.engine.segment.ImpactScale;
import quillstone.engine.segment.ListPostings;
import quillstone.engine.segment.Positions;
import quillstone.model.schema.Mapping;

/** Writes one {@link MappedField}. */
final class FieldWriter {
  private final Mapping.Type type;
  private final DocOrder order;
  private final SectionOutput out;
  private final @Nullable FieldIndex[] sources;
  private final int[] lengths;
  private final byte[] norms;
  private final ImpactScale scale;

  private final PostingsWriter postings;
  private final PositionsWriter positions;
  private final DictionaryWriter terms = new DictionaryWriter();
  private final PairWriter pairs;
  private final ColumnWriter column;

  FieldWriter(Mapping mapping, int field, DocOrder order, SectionOutput out) {
    this.order = order;
    this.out = out;
    type = mapping.fields().get(field).type();
    sources = order.segments().stream().map(each -> each.field(field)).toArray(FieldIndex[]::new);
    lengths = new int[order.size()];
    norms = new byte[order.size()];
    for (int doc = 0; doc < lengths.length; doc++) {
      FieldIndex source = sources[order.source(doc)];
      lengths[doc] = source == null ? FieldIndex.ABSENT : source.length(order.oldDoc(doc));
      norms[doc] = (byte) ImpactScale.norm(type, lengths[doc]);
    }
    double averageLength = Arrays.stream(lengths).filter(n -> n > 0).average().orElse(1);
    scale = new ImpactScale(mapping.b(), type == Mapping.Type.TEXT ? (float) averageLength : 1);
    postings = new PostingsWriter(order.size(), out);
    positions = new PositionsWriter(out);
    pairs = new PairWriter(order, sources, scale);
    column = new ColumnWriter(type == Mapping.Type.TEXT ? new int[0] : lengths);
  }

  void write(DataOutput directory) throws IOException {
    int[] entries = new int[order.size()];
    for (var merger = new TermMerger(order, sources); merger.next(); ) {
      writeTerm(merger, entries);
    }
    positions.finish(directory);
    DictionaryWriter pairTerms = pairs.write(postings, directory);
    directory.writeVInt(Float.floatToIntBits(scale.averageLength()));
    directory.writeVLong(out.position());
    out.writeBytes(norms, norms.length);
    PackedArray.write(lengths.length, doc -> lengths[doc] - FieldIndex.ABSENT, out, directory);
    terms.write(out, directory);
    pairTerms.write(out, directory);
    if (!type.isTextual()) {
      column.addNumbers(order, sources);
    }
    column.write(out, directory);
    directory.writeVLong(out.position());
  }

  private void writeTerm(TermMerger merger, int[] entries) throws IOException {
    BytesRef term = merger.term();
    int size = merger.size();
    long occurrences = 0;
    int maxFrequency = 1;
    for (int i = 0; i < size; i++) {
      int doc = merger.doc(i);
      int frequency = 1;
      if (type == Mapping.Type.TEXT) {
        frequency = merger.positions(i).seek(merger.rank(i));
        maxFrequency = Math.max(maxFrequency, frequency);
      } else {
        column.addKeyword(doc, terms.size());
      }
      occurrences += frequency;
      entries[i] =
          ListPostings.entryOf(doc, scale.impact(frequency, Byte.toUnsignedInt(norms[doc])));
    }
    long positionsOffset = 0;
    if (type == Mapping.Type.TEXT) {
      positions.startTerm(size, occurrences, maxFrequency);
      for (int i = 0; i < size; i++) {
        Positions source = merger.positions(i);
        positions.add(source, source.seek(merger.rank(i)));
      }
      positionsOffset = positions.finishTerm();
      pairs.consider(term, size, occurrences);
    }
    postings.write(entries, size, positionsOffset, terms.add(term));
  }
}
