package quillstone.engine.format;

import java.nio.ByteOrder;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;
import quillstone.engine.io.Section;
import quillstone.engine.segment.DocWindow;
import quillstone.engine.segment.ImpactScale;
import quillstone.engine.segment.Positions;
import quillstone.engine.segment.Postings;

/** Postings in the layouts {@link PostingsLayout#BITMAP} and {@link PostingsLayout#DENSE}. */
final class BitmapPostings implements Postings {
  private static final VectorSpecies<Byte> BYTES =
      ByteVector.SPECIES_PREFERRED.length() > Long.SIZE
          ? ByteVector.SPECIES_512
          : ByteVector.SPECIES_PREFERRED;

  private final Section section;
  private final TermEntry term;
  private final int words;
  private final boolean dense;
  private final long bitmap;
  private final long ranks;
  private final long impacts;

  BitmapPostings(Section section, TermEntry term, int documents, boolean dense) {
    this.section = section;
    this.term = term;
    this.dense = dense;
    words = Math.ceilDiv(documents, Long.SIZE);
    bitmap = term.postingsOffset();
    ranks = bitmap + (long) words * Long.BYTES;
    impacts = ranks + (long) words * Integer.BYTES;
  }

  @Override
  public int size() {
    return term.size();
  }

  @Override
  public int maxImpact() {
    return term.maxImpact();
  }

  @Override
  public int rank(int doc) {
    long upToDoc = word(doc >> 6) << ~doc;
    return upToDoc < 0 ? rankOfWord(doc >> 6) + Long.bitCount(upToDoc) - 1 : -1;
  }

  @Override
  public void impacts(int[] docs, int count, int[] found) {
    if (dense) {
      for (int i = 0; i < count; i++) {
        found[i] = section.getByte(impacts + docs[i]);
      }
      return;
    }
    for (int i = 0; i < count; i++) {
      // An absent document loads its neighbour's impact and masks it, which spares a branch.
      long upToDoc = word(docs[i] >> 6) << ~docs[i];
      int rank = rankOfWord(docs[i] >> 6) + Long.bitCount(upToDoc) - 1;
      found[i] = section.getByte(impacts + rank) & (int) (upToDoc >> 63);
    }
  }

  @Override
  public void collect(DocWindow among, int minImpact, DocWindow found) {
    long[] bits = found.bits();
    int first = found.firstWord();
    int count = found.words();
    if (minImpact <= ImpactScale.MIN) {
      addAllTo(found);
    } else if (dense) {
      for (int i = among.nextOccupiedWord(0); i < count; i = among.nextOccupiedWord(i + 1)) {
        bits[i] |= atLeast(minImpact, (first + i) * Long.SIZE);
      }
    } else {
      for (int i = among.nextOccupiedWord(0); i < count; i = among.nextOccupiedWord(i + 1)) {
        bits[i] |= Long.expand(atLeast(minImpact, rankOfWord(first + i)), word(first + i));
      }
    }
  }

  @Override
  public void addAllTo(DocWindow found) {
    long[] bits = found.bits();
    long offset = bitmap + (long) found.firstWord() * Long.BYTES;
    for (int i = 0, count = found.words(); i < count; i++) {
      bits[i] |= section.getLong(offset + (long) i * Long.BYTES);
    }
  }

  @Override
  public int read(int from, int to, int[] docs, int[] found) {
    int count = 0;
    int end = Math.min(words, Math.ceilDiv(to, Long.SIZE));
    long wanted = -1L << from;
    for (int i = from >> 6; i < end && count + Long.SIZE <= docs.length; i++, wanted = -1) {
      count = DocWindow.appendDocs(word(i) & wanted, i, docs, count);
    }
    while (count > 0 && docs[count - 1] >= to) {
      count--;
    }
    if (dense || count == 0) {
      impacts(docs, count, found);
    } else {
      long first = impacts + rank(docs[0]);
      for (int i = 0; i < count; i++) {
        found[i] = section.getByte(first + i);
      }
    }
    return count;
  }

  @Override
  public void readDocs(int[] docs) {
    for (int i = 0, rank = 0; i < words; i++) {
      rank = DocWindow.appendDocs(word(i), i, docs, rank);
    }
  }

  @Override
  public Positions positions() {
    return new MappedPositions(section, term.positionsEnd(), term.size());
  }

  private long word(int index) {
    return section.getLong(bitmap + (long) index * Long.BYTES);
  }

  private int rankOfWord(int index) {
    return section.getInt(ranks + (long) index * Integer.BYTES);
  }

  /** A bit for each of the 64 impacts from this index on. */
  private long atLeast(int minImpact, int index) {
    long passing = 0;
    for (int lane = 0; lane < Long.SIZE; lane += BYTES.length()) {
      long offset = impacts + index + lane;
      var some =
          ByteVector.fromMemorySegment(BYTES, section.memory(), offset, ByteOrder.nativeOrder());
      passing |= some.compare(VectorOperators.UGE, (byte) minImpact).toLong() << lane;
    }
    return passing;
  }
}
