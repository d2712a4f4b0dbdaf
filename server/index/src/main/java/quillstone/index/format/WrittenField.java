package quillstone.index.format;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static quillstone.index.segment.Vectors.BYTES;

import java.util.List;
import java.util.stream.IntStream;
import jdk.incubator.vector.ByteVector;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import quillstone.index.io.PackedArray;
import quillstone.index.io.Prefetcher;
import quillstone.index.io.Section;
import quillstone.index.io.SectionInput;
import quillstone.index.legacy.OldestPairs;
import quillstone.index.segment.Column;
import quillstone.index.segment.DocWindow;
import quillstone.index.segment.FieldIndex;
import quillstone.index.segment.HashedTerm;
import quillstone.index.segment.ImpactScale;
import quillstone.index.segment.Postings;
import quillstone.index.segment.TermCursor;
import quillstone.index.segment.Zones;
import quillstone.model.schema.Mapping;

/** One field of a {@link WrittenSegment}. */
final class WrittenField implements FieldIndex {

  private final Section section;
  private final int documents;
  private final Mapping.Type type;
  private final FieldData data;

  private final ImpactScale scale;
  private final long norms;
  private final PackedArray lengths;
  private final TermDictionary terms;
  private final @Nullable OldestPairs oldestPairs;
  private final Column column;
  private volatile @Nullable DocWindow withValue;

  // What finding its pairs takes, outside the heap and on it.
  private final long scratchBytes;
  private final long pairingBytes;

  WrittenField(
      Section section,
      int version,
      int documents,
      Mapping mapping,
      int field,
      SectionInput directory) {
    this.section = section;
    this.documents = documents;
    data = new FieldData(section, version, documents, new PositionExtents(directory));
    List<BytesRef> common = data.isOldest() ? OldestPairs.readWords(directory) : List.of();
    scale = new ImpactScale(mapping.b(field), Float.intBitsToFloat(directory.readVInt()));
    norms = directory.readVLong();
    lengths = PackedArray.read(section, directory);
    terms = new TermDictionary(data, directory);
    type = mapping.fields().get(field).type();
    TermDictionary pairs = data.isOldest() ? new TermDictionary(data, directory) : null;
    long scratch = pairs == null ? directory.readVLong() : 0;
    long pairing = pairs == null ? directory.readVLong() : 0;
    var parts = new OptionalParts(section, version, directory);
    Zones zones = parts.read(OptionalParts.Kind.ZONES, Zones::new);
    column =
        new WrittenColumn(section, documents, type.isTextual() ? terms : null, zones, directory);
    section.pin(norms, directory.readVLong());
    oldestPairs = pairs == null ? null : new OldestPairs(common, terms, pairs);
    long oldestWords =
        IntStream.range(0, common.isEmpty() ? 0 : documents).mapToLong(lengths::get).sum();
    scratchBytes = scratch + oldestWords * Character.BYTES;
    pairingBytes = pairing + oldestWords / 2;
  }

  /** Says whether postings and positions that were opened before must be opened again. */
  static boolean trim(@Nullable FieldIndex field) {
    return field instanceof WrittenField written && written.section.trim();
  }

  /** About the heap that a {@link FieldWriter} takes to write it again. */
  long writerBytes() {
    long values = type == Mapping.Type.TEXT ? 0 : column.start(documents);
    return 56L * documents
        + terms.writerBytes()
        + pairingBytes
        + (type.isTextual() ? 4 : 32) * values;
  }

  /** Whether no document has a value in it. */
  boolean isUnused() {
    return lengths.width() == 0;
  }

  long pairingBytes() {
    return pairingBytes;
  }

  /** It reads the whole dictionary. */
  int mostPostingsWithoutPairs() {
    return terms.mostPostingsWithoutPairs();
  }

  boolean hasPairTables() {
    return oldestPairs == null;
  }

  @Nullable Postings pairIn(TermEntry word, int slot) {
    return PairTable.find(data, word, slot);
  }

  long scratchBytes() {
    return scratchBytes;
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
  public boolean hasSortedTerms() {
    return true;
  }

  @Override
  public TermCursor sortedTerms() {
    return terms.terms(new BytesRef(), null);
  }

  @Override
  public boolean isCommon(Postings word) {
    return oldestPairs == null ? termOf(word).code() > 0 : oldestPairs.isCommon(termOf(word));
  }

  @Override
  public @Nullable Postings pair(Postings first, Postings second) {
    return oldestPairs == null
        ? PairTable.find(data, termOf(first), termOf(second))
        : oldestPairs.find(termOf(first), termOf(second));
  }

  @Override
  public Column column() {
    return column;
  }

  private static TermEntry termOf(Postings own) {
    return ((WrittenPostings) own).term();
  }
}
