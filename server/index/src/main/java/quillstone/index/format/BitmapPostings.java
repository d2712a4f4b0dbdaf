package quillstone.index.format;

import java.lang.foreign.MemorySegment;
import quillstone.index.io.Prefetcher;
import quillstone.index.segment.DocWindow;
import quillstone.index.segment.ImpactScale;
import quillstone.index.segment.PostingBatch;
import quillstone.index.segment.ScoreSums;
import quillstone.index.segment.Stretches;

/** A bit for each document, the rank at each 64th document, and an impact for each posting. */
final class BitmapPostings extends ImpactArrayPostings {
  private static final int SKIPPED_WORDS = 8;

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
    int present = sift(bitmap, 0, docs, count, indexes);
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
      for (int start = 0; start < count; start += Long.SIZE) {
        for (long rest = among.occupiedWords(start); rest != 0; rest &= rest - 1) {
          int i = start + Long.numberOfTrailingZeros(rest);
          bits[i] |= Long.expand(atLeast(minImpact, rankOfWord(first + i)), word(first + i));
        }
      }
    }
  }

  @Override
  public int read(int from, int to, int minImpact, PostingBatch batch) {
    return minImpact <= ImpactScale.MIN
        ? readAll(from, to, batch)
        : readBest(from, to, minImpact, batch);
  }

  @Override
  public void addTo(ScoreSums sums) {
    Stretches stretches = sums.stretches();
    if (stretches.count() > 1) {
      touch(stretches);
    }
    for (int i = 0; i < stretches.count(); i++) {
      int first = stretches.from(i) / Long.SIZE;
      int rank = rankOfWord(first);
      int count = seek(stretches.to(i)) - rank;
      long offset = bitmap + (long) first * Long.BYTES;
      MemorySegment memory = section.memoryAt(offset, (int) (impacts + rank + count - offset));
      sums.addBitmap(i, memory, offset, impacts + rank, count);
    }
  }

  /** In so short a loop the cache misses overlap. */
  private void touch(Stretches stretches) {
    int loaded = 0;
    for (int i = 0; i < stretches.count(); i++) {
      int first = stretches.from(i) / Long.SIZE;
      loaded += (int) word(first) + impact(rankOfWord(first));
    }
    Prefetcher.keep(loaded);
  }

  @Override
  public boolean isBitmap() {
    return true;
  }

  @Override
  public void readDocs(int[] docs) {
    for (int i = 0, rank = 0; i < words; i++) {
      rank = DocWindow.appendDocs(word(i), i, docs, rank);
    }
  }

  /**
   * It writes eight documents at a time, since a loop over each word's few would often mispredict.
   */
  private int readAll(int from, int to, PostingBatch batch) {
    int[] docs = batch.docs;
    int filled = batch.size;
    int i = from >> 6;
    int last = Math.min(words - 1, (to - 1) >> 6);
    for (; i <= last && filled <= PostingBatch.CAPACITY - Long.SIZE; i++) {
      long rest =
          word(i) & (i == from >> 6 ? -1L << from : -1) & (i == to >> 6 ? ~(-1L << to) : -1);
      int end = filled + Long.bitCount(rest);
      do {
        for (int k = 0; k < Byte.SIZE; k++, rest &= rest - 1) {
          docs[filled + k] = i * Long.SIZE + Long.numberOfTrailingZeros(rest);
        }
        filled += Byte.SIZE;
      } while (filled < end);
      filled = end;
    }
    copyImpacts(seek(from), filled - batch.size, batch);
    batch.size = filled;
    return i > last ? to : Math.max(from, i * Long.SIZE);
  }

  /** It scans the impacts, and finds the documents of only those that pass. */
  private int readBest(int from, int to, int minImpact, PostingBatch batch) {
    int word = from >> 6;
    int rank = seek(from);
    int end = seek(to);
    for (; rank < end && batch.hasRoom(); rank += Long.SIZE) {
      int filled = batch.size;
      for (long rest = atLeast(minImpact, rank, end); rest != 0; rest &= rest - 1) {
        int own = rank + Long.numberOfTrailingZeros(rest);
        word = wordOfRank(own, word);
        batch.docs[filled] = docOfRank(own, word);
        batch.impacts[filled++] = impact(own);
      }
      batch.size = filled;
    }
    return rank < end ? docOfRank(rank, wordOfRank(rank, word)) : to;
  }

  /** The word that has this rank's bit, which is not before the given one. */
  private int wordOfRank(int rank, int from) {
    int word = from;
    while (word + SKIPPED_WORDS < words && rankOfWord(word + SKIPPED_WORDS) <= rank) {
      word += SKIPPED_WORDS;
    }
    for (int step = SKIPPED_WORDS / 2; step > 0; step /= 2) {
      int later = Math.min(words - 1, word + step);
      word += (later - word) & ~((rank - rankOfWord(later)) >> 31);
    }
    return word;
  }

  private int docOfRank(int rank, int word) {
    long bit = Long.expand(1L << (rank - rankOfWord(word)), word(word));
    return word * Long.SIZE + Long.numberOfTrailingZeros(bit);
  }

  /** The rank of the first posting at or after the document. */
  private int seek(int doc) {
    return doc >> 6 >= words
        ? size()
        : rankOfWord(doc >> 6) + Long.bitCount(word(doc >> 6) & ~(-1L << doc));
  }

  private long word(int index) {
    return section.getLong(bitmap + (long) index * Long.BYTES);
  }

  private int rankOfWord(int index) {
    return section.getInt(ranks + (long) index * Integer.BYTES);
  }
}
