package quillstone.search.program;

import org.jspecify.annotations.Nullable;
import quillstone.model.search.Query;

/**
 * A query's nodes in pre-order, as an array for each of their properties. The root is node 0, a
 * node's first child follows it, and each later child starts at the {@link #end} of the one before.
 * A {@link ProgramCompiler} fills it again for each query. Owned by one thread.
 */
public final class QueryProgram {
  public static final int MAX_NODES = 1024;
  static final int MAX_DEPTH = 24;

  /** Its children match as their roles say. */
  public static final byte ALL = 0;

  /** The sum of its children, of which a {@link #minimum} must match. */
  public static final byte ANY = 1;

  /** Its best child, plus the others times its {@link #weight}. */
  public static final byte BEST = 2;

  /** Scores its weight wherever its one child matches. */
  public static final byte CONSTANT = 3;

  /** Its children are its <em>parts</em>, one for each word. */
  public static final byte PHRASE = 4;

  // The kinds from here on have no children, and each stands for a list of documents.
  public static final byte RANGE = 5;
  public static final byte EVERY = 6;
  public static final byte PREFIX = 7;
  public static final byte TERM = 8;

  /** A part of a phrase: one word. */
  public static final byte WORD = 9;

  /** A part of a phrase: one word, with the next right after it. */
  public static final byte PAIR = 10;

  // The roles of an ALL's children, which come in this order. Any other node's are MUST.
  public static final byte MUST = 0;

  /** The should clauses together, if one must match. Lucene rounds them apart from the others. */
  public static final byte SHOULD = 1;

  public static final byte MAY = 2;
  public static final byte NOT = 3;

  public final byte[] kind = new byte[MAX_NODES];
  public final byte[] role = new byte[MAX_NODES];

  /** It is -1 for the root. */
  public final int[] parent = new int[MAX_NODES];

  /** The first node that is not beneath this one. */
  public final int[] end = new int[MAX_NODES];

  /** Whether an odd number of NOTs lie above it, so that its matching can only harm. */
  public final boolean[] negated = new boolean[MAX_NODES];

  public final int[] minimum = new int[MAX_NODES];
  public final int[] field = new int[MAX_NODES];
  public final float[] weight = new float[MAX_NODES];

  /** That of a scored term's or phrase's field. It is 0 if every match scores the weight. */
  public final float[] averageLength = new float[MAX_NODES];

  /**
   * A term or a phrase occurs at most so many times as often as any of its lists says. It is 0 if
   * only their sum bounds it.
   */
  public final byte[] repeats = new byte[MAX_NODES];

  /** The number of its first word. The others of a pair or a phrase follow. */
  public final int[] word = new int[MAX_NODES];

  /** What a PHRASE or a RANGE was made from. */
  public final @Nullable Query[] source = new Query[MAX_NODES];

  public final int[] wordField = new int[MAX_NODES];

  /** Where each word starts in the text, and where the last ends. */
  public final int[] wordStart = new int[MAX_NODES + 1];

  /** The words in UTF-8, and room to load two longs from the start of any. */
  public byte[] text = new byte[1024];

  public int nodes;
  public int words;
}
