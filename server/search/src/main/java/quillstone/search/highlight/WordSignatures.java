package quillstone.search.highlight;

import java.util.List;
import quillstone.analysis.WordAnalyzer.Term;
import quillstone.model.runtime.HeapShare;

/**
 * Remembers, for the whole process, roughly which terms each word has. A <em>signature</em> has a
 * <em>code</em> of 14 bits for each: a row that depends on its first letters, and a column.
 *
 * <p>It holds no text, only hashes under a secret seed, so a takedown leaves nothing here to erase.
 * Threads share it without locks: a slot has the signature, and that combined with the word's hash,
 * so one that is half written fits no word.
 */
final class WordSignatures {
  static final int ROWS = 256;

  /** A prefix of this length tells a term's row. */
  static final int ROW_CHARS = 3;

  static final int CODE_BITS = 16;

  /** Of a word with more terms than fit. */
  static final long ANY = -1;

  /** No signature has the top bit of its first code alone. */
  static final long UNKNOWN = 1 << (CODE_BITS - 1);

  /** Beside a lone code: the word is known to take just that term's position in any text. */
  private static final long TAKES_ONE = 1 << (CODE_BITS - 1);

  /** It keeps a code from being 0, which ends a signature. */
  private static final int PRESENT = ROWS * Long.SIZE;

  /** Two slots, in one cache line. */
  private static final int SET_LONGS = 4;

  /** At most a million words, in 16 MiB. */
  private static final long[] SLOTS =
      new long
          [(int)
              Math.min(
                  2 << 20, Long.highestOneBit(HeapShare.WORD_SIGNATURES.bytes() / Long.BYTES))];

  private WordSignatures() {}

  static int rowOf(String term) {
    int hash = 0;
    for (int i = 0; i < Math.min(term.length(), ROW_CHARS); i++) {
      hash = (hash + term.charAt(i)) * 0x9E3779B1;
    }
    return hash >>> 24;
  }

  static int columnOf(String term) {
    return (term.hashCode() * 0x9E3779B1) >>> 26;
  }

  static long find(long hash) {
    int at = setOf(hash);
    long first = SLOTS[at];
    if ((first ^ SLOTS[at + 1]) == hash) {
      return first;
    }
    long second = SLOTS[at + 2];
    return (second ^ SLOTS[at + 3]) == hash ? second : UNKNOWN;
  }

  /** Common words come first, so a newcomer seldom takes the first slot from one. */
  static long add(long hash, List<Term> terms) {
    long signature = terms.size() > Long.SIZE / CODE_BITS ? ANY : 0;
    for (int i = 0; signature != ANY && i < terms.size(); i++) {
      String term = terms.get(i).text();
      signature =
          signature << CODE_BITS | PRESENT | (long) rowOf(term) * Long.SIZE | columnOf(term);
    }
    int at = setOf(hash);
    at += SLOTS[at + 1] == 0 || (SLOTS[at + 3] != 0 && hash >>> 62 == 0) ? 0 : 2;
    put(at, hash, signature);
    return signature;
  }

  static boolean hasOneTerm(long signature) {
    return signature != 0 && signature >>> CODE_BITS == 0;
  }

  static boolean takesOnePosition(long signature) {
    return hasOneTerm(signature) && (signature & TAKES_ONE) != 0;
  }

  /** For a word with one term. */
  static void noteOnePosition(long hash, long signature) {
    int at = setOf(hash);
    put(at + ((SLOTS[at] ^ SLOTS[at + 1]) == hash ? 0 : 2), hash, signature | TAKES_ONE);
  }

  private static void put(int at, long hash, long signature) {
    SLOTS[at] = signature;
    SLOTS[at + 1] = signature ^ hash;
  }

  private static int setOf(long hash) {
    return (int) hash & (SLOTS.length - SET_LONGS);
  }
}
