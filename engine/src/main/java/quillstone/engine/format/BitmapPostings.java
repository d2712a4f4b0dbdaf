package quillstone.engine.format;

import quillstone.engine.segment.DocWindow;
import quillstone.engine.segment.ImpactScale;
import quillstone.engine.segment.PostingBatch;

/** A bit for each document, the rank at each 64th document, and an impact for each posting. */
final class BitmapPostings extends ImpactArrayPostings {
  private final int words;
  private final long bitmap;
  private final long ranks;

  BitmapPostings(FieldData field, TermEntry term) {
    int count = Math.ceilDiv(field.documents(), Long.SIZE);
    super(field, term, (long) count * (Long.BYTES + Integer.BYTES));
    words = count;
    bitmap = term.postingsOffset();
    ranks = bitmap + (long) words * Long.BYTES;
  }

  @Override
  public int rank(int doc) {
    long upToDoc = word(doc >> 6) << ~doc;
    return upToDoc < 0 ? rankOfWord(doc >> 6) + Long.bitCount(upToDoc) - 1 : -1;
  }

  @Override
  public int find(int[] docs, int count, int[] indexes, int[] found) {
    int present = 0;
    for (int from = 0; from < count; from += Long.SIZE) {
      long holders = 0;
      for (int i = Math.min(count, from + Long.SIZE) - 1; i >= from; i--) {
        holders = 2 * holders + (word(docs[i] >> 6) >>> docs[i] & 1);
      }
      present = DocWindow.appendDocs(holders, from / Long.SIZE, indexes, present);
    }
    for (int i = 0; i < present; i++) {
      int doc = docs[indexes[i]];
      found[i] = rankOfWord(doc >> 6) + Long.bitCount(word(doc >> 6) << ~doc) - 1;
    }
    return present;
  }

  @Override
  public void collect(DocWindow among, int minImpact, DocWindow found) {
    long[] bits = found.bits();
    int first = found.firstWord();
    int count = found.words();
    if (minImpact <= ImpactScale.MIN) {
      long offset = bitmap + (long) first * Long.BYTES;
      for (int i = 0; i < count; i++) {
        bits[i] |= section.getLong(offset + (long) i * Long.BYTES);
      }
    } else {
      for (int i = among.nextOccupiedWord(0); i < count; i = among.nextOccupiedWord(i + 1)) {
        bits[i] |= Long.expand(atLeast(minImpact, rankOfWord(first + i)), word(first + i));
      }
    }
  }

  @Override
  public int read(int from, int to, int minImpact, PostingBatch batch) {
    int last = Math.min(words - 1, (to - 1) >> 6);
    int i = from >> 6;
    for (long wanted = -1L << from; i <= last && batch.hasRoom(); i++, wanted = -1) {
      long word = word(i);
      int rank = rankOfWord(i);
      long passing = Long.expand(atLeast(minImpact, rank), word) & wanted;
      passing &= i == to >> 6 ? ~(-1L << to) : -1;
      int filled = batch.size;
      for (; passing != 0; passing &= passing - 1) {
        batch.docs[filled] = i * Long.SIZE + Long.numberOfTrailingZeros(passing);
        batch.impacts[filled++] = impact(rank + Long.bitCount(word & ~passing & (passing - 1)));
      }
      batch.size = filled;
    }
    return i > last ? to : Math.max(from, i * Long.SIZE);
  }

  @Override
  public void readDocs(int[] docs) {
    for (int i = 0, rank = 0; i < words; i++) {
      rank = DocWindow.appendDocs(word(i), i, docs, rank);
    }
  }

  private long word(int index) {
    return section.getLong(bitmap + (long) index * Long.BYTES);
  }

  private int rankOfWord(int index) {
    return section.getInt(ranks + (long) index * Integer.BYTES);
  }
}
