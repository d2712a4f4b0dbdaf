package quillstone.bench.workload;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.Arrays;
import java.util.List;

/**
 * Spells the word of each rank: English function words first, then invented words that grow longer
 * as they grow rarer. No two ranks are spelled alike.
 */
final class Vocabulary {
  /** No word is longer, and spelling one may scribble on this many bytes. */
  static final int MAX_LETTERS = 16;

  private static final String COMMONEST =
      """
      the of and to a in that is for was on as it with by be at he not this from or are an which
      his had but has they been their its we all any would will who if no there she when other
      such so than may can after also into under about said out up two these them our only over
      first new should could then her those between through most must shall because where what
      each against before both during while you do did him being how now many very since
      """;

  private static final String[] FUNCTION_WORDS = COMMONEST.strip().split("\\s+");
  private static final byte[] CONSONANTS = "tnrsldcmpbgvfhkw".getBytes(US_ASCII);
  private static final byte[] VOWELS = "eaio".getBytes(US_ASCII);
  private static final String[] ENDINGS = {
    "nt", "rs", "ng", "ld", "x", "st", "ck", "um", "us", "y", "z", "mp", "nd", "ct", "ul", "ss"
  };

  /** The commonest words, ready spelled: a length, then the letters, in 16 bytes each. */
  private static final int READY_WORDS = 16_384;

  private static final byte[] READY = spellCommonest();

  /** The words of forms' titles, whose ranks follow all that prose can have. */
  private static final List<String> TITLE_WORDS =
      List.of(
          "v order notice appeal judgment motion dismiss show cause certificate service summons hearing"
              .split(" ", -1));

  private static final int FIRST_TITLE_WORD = Zipf.MAX_RANK + 1024;

  static final int VERSUS = term("v");

  private Vocabulary() {}

  /** The rank of a function word, or of a word of forms' titles. */
  static int term(String word) {
    int function = Arrays.asList(FUNCTION_WORDS).indexOf(word);
    return function >= 0 ? function : FIRST_TITLE_WORD + TITLE_WORDS.indexOf(word);
  }

  static String word(int rank) {
    byte[] letters = new byte[MAX_LETTERS];
    return new String(letters, 0, spell(rank, letters, 0), US_ASCII);
  }

  /** Writes the word at {@code at}, and returns where it ends. */
  static int spell(int rank, byte[] out, int at) {
    if (rank >= FIRST_TITLE_WORD) {
      return append(TITLE_WORDS.get(rank - FIRST_TITLE_WORD), out, at);
    }
    if (rank >= READY_WORDS) {
      return invent(rank, out, at);
    }
    System.arraycopy(READY, rank * MAX_LETTERS + 1, out, at, MAX_LETTERS - 1);
    return at + READY[rank * MAX_LETTERS];
  }

  /** Two or more syllables, as digits of a bijective base-64 number, and then an ending. */
  private static int invent(int rank, byte[] out, int start) {
    int at = start;
    int syllables = rank / ENDINGS.length + 64;
    // The first syllable is shifted by the ending, so that neighbouring ranks share no prefix.
    int shift = rank % ENDINGS.length * 37;
    for (; syllables >= 0; syllables = (syllables >> 6) - 1) {
      int digit = (syllables + shift) & 63;
      out[at++] = CONSONANTS[digit & 15];
      out[at++] = VOWELS[digit >> 4];
      shift += digit;
    }
    return append(ENDINGS[rank % ENDINGS.length], out, at);
  }

  /** Writes the text at {@code at}, and returns where it ends. */
  static int append(String ascii, byte[] out, int at) {
    for (int i = 0; i < ascii.length(); i++) {
      out[at + i] = (byte) ascii.charAt(i);
    }
    return at + ascii.length();
  }

  private static byte[] spellCommonest() {
    byte[] ready = new byte[READY_WORDS * MAX_LETTERS];
    for (int rank = 0; rank < READY_WORDS; rank++) {
      byte[] letters = new byte[MAX_LETTERS];
      letters =
          rank < FUNCTION_WORDS.length
              ? FUNCTION_WORDS[rank].getBytes(US_ASCII)
              : Arrays.copyOf(letters, invent(rank, letters, 0));
      ready[rank * MAX_LETTERS] = (byte) letters.length;
      System.arraycopy(letters, 0, ready, rank * MAX_LETTERS + 1, letters.length);
    }
    return ready;
  }
}
