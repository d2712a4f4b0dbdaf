package quillstone.index.format;

import quillstone.index.segment.Zones;
import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static quillstone.index.segment.Vectors.BYTES;

import java.util.HashMap;
import java.util.Map;
import jdk.incubator.vector.ByteVector;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import quillstone.index.io.PackedArray;
import quillstone.index.io.Prefetcher;
import quillstone.index.io.Section;
import quillstone.index.io.SectionInput;
import quillstone.index.segment.Column;
import quillstone.index.segment.DocWindow;
import quillstone.index.segment.FieldIndex;
import quillstone.index.segment.HashedTerm;
import quillstone.index.segment.ImpactScale;
import quillstone.index.segment.Postings;
import quillstone.index.segment.TermCursor;
import quillstone.model.schema.Mapping;

/** One field of a {@link WrittenSegment}. */
final class WrittenField implements FieldIndex {
  private static final int SKETCH_BITS = 10;

  private final Section section;
  private final int documents;
  private final Mapping.Type type;
  private final Map<BytesRef, Integer> commonTerms = new HashMap<>();

  /** A bit for the {@link #sketch} of each of those, which spares most phrases the map. */
  private final long[] commonSketches = new long[(1 << SKETCH_BITS) / Long.SIZE];

  private final ImpactScale scale;
  private final long norms;
  private final PackedArray lengths;
  private final TermDictionary terms;
  private final TermDictionary pairs;
  private final Column column;
  private volatile @Nullable DocWindow withValue;

  WrittenField(Section section, int version, int documents, Mapping mapping, int field, SectionInput directory) {
    this.section = section;
    this.documents = documents;
    var data = new FieldData(section, version, documents, new PositionExtents(directory));
    for (int left = directory.readVInt(); left > 0; left--) {
      var term = new BytesRef(directory.readBytes());
      commonTerms.put(term, commonTerms.size());
      commonSketches[sketch(term) >> 6] |= 1L << sketch(term);
    }
    scale = new ImpactScale(mapping.b(), Float.intBitsToFloat(directory.readVInt()));
    norms = directory.readVLong();
    lengths = PackedArray.read(section, directory);
    terms = new TermDictionary(data, directory);
    pairs = new TermDictionary(data, directory);
    type = mapping.fields().get(field).type();
    var parts = new OptionalParts(section, version, directory);
    Zones zones = parts.read(OptionalParts.Kind.ZONES, Zones::new);
    column = new WrittenColumn(section, documents, type.isTextual() ? terms : null, zones, directory);
    section.pin(norms, directory.readVLong());
  }

  /** Says whether postings and positions that were opened before must be opened again. */
  static boolean trim(@Nullable FieldIndex field) {
    return field instanceof WrittenField written && written.section.trim();
  }

  /** About the heap that a {@link FieldWriter} takes to write it again. */
  long writerBytes() {
    long values = type == Mapping.Type.TEXT ? 0 : column.start(documents);
    return 48L * documents
        + terms.writerBytes()
        + PairWriter.POSTING_BYTES * pairs.postingCount()
        + (type.isTextual() ? 4 : 32) * values;
  }

  @Override
  public int length(int doc) {
    return lengths.getInt(doc) + ABSENT;
  }

  @Override
  public DocWindow withValue() {
    DocWindow set = withValue;
    if (set == null) {
      set = DocWindow.of(documents, doc -> length(doc) != ABSENT);
      withValue = set;
    }
    return set;
  }

  @Override
  public int norm(int doc) {
    return section.getByte(norms + doc);
  }

  @Override
  public void retainNorm(DocWindow window, int norm) {
    long[] bits = window.bits();
    for (int word = 0; word < window.words(); word++) {
      if (bits[word] != 0) {
        long offset = norms + window.from() + (long) word * Long.SIZE;
        long equal = 0;
        for (int lane = 0; lane < Long.SIZE; lane += BYTES.length()) {
          var some =
              ByteVector.fromMemorySegment(
                  BYTES,
                  section.memoryAt(offset + lane, BYTES.vectorByteSize()),
                  offset + lane,
                  LITTLE_ENDIAN);
          equal |= some.eq((byte) norm).toLong() << lane;
        }
        bits[word] &= equal;
      }
    }
  }

  @Override
  public ImpactScale impactScale() {
    return scale;
  }

  @Override
  public @Nullable Postings postings(BytesRef term) {
    return terms.find(new HashedTerm(term));
  }

  @Override
  public @Nullable Postings postings(HashedTerm term) {
    return terms.find(term);
  }

  @Override
  public void prefetch(HashedTerm[] wanted, int count, int step, Prefetcher prefetcher) {
    if (step == 0) {
      terms.prefetchSlots(wanted, count, prefetcher);
    } else {
      terms.prefetchEntries(wanted, count, prefetcher);
    }
  }

  @Override
  public TermCursor terms(BytesRef from, @Nullable BytesRef to) {
    return terms.terms(from, to);
  }

  @Override
  public TermCursor sortedTerms() {
    return terms.terms(new BytesRef(), null);
  }

  @Override
  public boolean hasPairs(BytesRef first, BytesRef second) {
    return mayBeCommon(first)
        && mayBeCommon(second)
        && commonTerms.containsKey(first)
        && commonTerms.containsKey(second);
  }

  @Override
  public @Nullable Postings pair(BytesRef first, BytesRef second) {
    return pairs.find(
        new HashedTerm(
            PairWriter.key(
                commonTerms.getOrDefault(first, -1), commonTerms.getOrDefault(second, -1))));
  }

  @Override
  public Column column() {
    return column;
  }

  private boolean mayBeCommon(BytesRef term) {
    return (commonSketches[sketch(term) >> 6] >>> sketch(term) & 1) != 0;
  }

  /** A hash of its length and its outer bytes. */
  private static int sketch(BytesRef term) {
    int last = term.offset + term.length - 1;
    int outer = term.length == 0 ? 0 : (term.bytes[term.offset] << Byte.SIZE) + term.bytes[last];
    return (((outer << Byte.SIZE) + term.length) * 0x9E3779B9) >>> -SKETCH_BITS;
  }
}
