package quillstone.engine.buffer;

import com.carrotsearch.hppc.IntArrayList;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.StringHelper;
import org.jspecify.annotations.Nullable;

/**
 * Links the terms that start alike, oldest first, so that a prefix query need not read all terms.
 * One thread adds, and others may read a {@link #snapshot} meanwhile.
 */
final class PrefixChains {
  private static final int PREFIX_BYTES = 3;
  private static final int CHAINS = 4096;

  // Each entry is a term plus one. It is 0 until it is set, and then never changes.
  private final int[] firsts;
  private int[] nexts;

  private final int[] lasts;

  PrefixChains() {
    this(new int[CHAINS], new int[0], new int[CHAINS]);
  }

  private PrefixChains(int[] firsts, int[] nexts, int[] lasts) {
    this.firsts = firsts;
    this.nexts = nexts;
    this.lasts = lasts;
  }

  PrefixChains snapshot() {
    return new PrefixChains(firsts, nexts, lasts);
  }

  void add(int term, BytesRef text) {
    nexts = ArrayUtil.grow(nexts, term + 1);
    if (text.length >= PREFIX_BYTES) {
      int chain = chain(text);
      if (lasts[chain] == 0) {
        firsts[chain] = term + 1;
      } else {
        nexts[lasts[chain] - 1] = term + 1;
      }
      lasts[chain] = term + 1;
    }
  }

  /** Among the first so many terms, at least those that lie between these bounds. */
  int[] candidates(BytesRef from, @Nullable BytesRef to, int termCount) {
    if (to == null || !startAlike(from, to)) {
      return IntStream.range(0, termCount).toArray();
    }
    var terms = new IntArrayList();
    for (int link = firsts[chain(from)]; link != 0 && link <= termCount; link = nexts[link - 1]) {
      terms.add(link - 1);
    }
    return terms.toArray();
  }

  private static boolean startAlike(BytesRef a, BytesRef b) {
    return Math.min(a.length, b.length) >= PREFIX_BYTES
        && Arrays.equals(
            a.bytes, a.offset, a.offset + PREFIX_BYTES, b.bytes, b.offset, b.offset + PREFIX_BYTES);
  }

  private static int chain(BytesRef text) {
    return StringHelper.murmurhash3_x86_32(text.bytes, text.offset, PREFIX_BYTES, 0) & (CHAINS - 1);
  }
}
