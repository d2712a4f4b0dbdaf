package quillstone.index.io;

import java.util.Arrays;
import java.util.List;

/**
 * In what share of the latest <em>periods</em> each block of a section was asked for, whether or
 * not it was in memory. The most popular blocks of all sections are <em>favoured</em>, and the
 * pool's hand passes them by. One thread at a time changes it, and the hand may read stale bits.
 */
final class BlockPopularity {
  private static final int ALWAYS = Character.MAX_VALUE;

  /** It is a mean over about so many. */
  private static final int REMEMBERED_PERIODS = 32;

  /** A new segment is opened a while before searches reach it. */
  private static final int EXCUSED_PERIODS = 4;

  /** Shares that differ only in these low bits rank alike. */
  private static final int RANK_SHIFT = 6;

  private final BlockTable table;
  private final char[] shares;
  private final long[] favoured;
  private final long[] asked;
  private int periods;
  private int excused;

  BlockPopularity(BlockTable table, int blocks) {
    this.table = table;
    shares = new char[blocks];
    favoured = new long[table.words()];
    asked = new long[table.words()];
  }

  /** Favours so many blocks in all, but none that nobody asks for. */
  static void favourBest(List<BlockPopularity> sections, long blocks) {
    long[] counts = new long[(ALWAYS >> RANK_SHIFT) + 1];
    sections.forEach(section -> section.count(counts));
    // From here on, how many of each rank there is room for.
    long room = Math.max(0, blocks);
    for (int rank = counts.length - 1; rank > 0; rank--) {
      counts[rank] = Math.min(counts[rank], room);
      room -= counts[rank];
    }
    counts[0] = 0;
    sections.forEach(section -> section.favour(counts));
  }

  long favoured(int word) {
    return favoured[word];
  }

  /** Takes the blocks from this one on to be popular, until a period has shown otherwise. */
  void presume(int from) {
    Arrays.fill(shares, from, shares.length, (char) ALWAYS);
    Arrays.fill(favoured, -1L);
  }

  void noteAsked(int word, long blocks) {
    asked[word] = blocks;
  }

  /** Call it once every word has been noted. */
  void endPeriod() {
    if (periods == 0 && Arrays.stream(asked).allMatch(w -> w == 0) && excused++ < EXCUSED_PERIODS) {
      return;
    }
    periods = Math.min(REMEMBERED_PERIODS, periods + 1);
    for (int block = 0; block < shares.length; block++) {
      int latest = (int) (asked[block / Long.SIZE] >>> block & 1) * ALWAYS;
      shares[block] = (char) (shares[block] + (latest - shares[block]) / periods);
    }
  }

  private void count(long[] counts) {
    for (int block = 0; block < shares.length; block++) {
      counts[rankOf(block)]++;
    }
  }

  private void favour(long[] room) {
    for (int word = 0; word < favoured.length; word++) {
      long chosen = 0;
      int end = Math.min(shares.length, (word + 1) * Long.SIZE);
      for (int block = word * Long.SIZE; block < end; block++) {
        chosen |= room[rankOf(block)]-- > 0 ? 1L << block : 0;
      }
      favoured[word] = chosen;
    }
  }

  private int rankOf(int block) {
    return (table.pinned(block / Long.SIZE) >>> block & 1) == 0 ? shares[block] >> RANK_SHIFT : 0;
  }
}
