package quillstone.analysis;

import java.io.IOException;
import org.apache.lucene.analysis.TokenFilter;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.en.PorterStemFilter;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.internal.hppc.IntArrayList;

/**
 * Lucene's stemmer of Porter, which recurses through a run of y's at each letter. So a long run is
 * shortened for it, and lengthened again afterwards.
 *
 * <p>Invariant: the terms are Lucene's. The y's of a run are vowels and consonants in turn, and no
 * rule counts past two of those pairs, or changes more than the last two letters of a run.
 */
final class ShallowPorter extends TokenFilter {
  private static final int KEPT_LETTERS = 16;

  private final CharTermAttribute term = addAttribute(CharTermAttribute.class);

  /** Of the term at hand: a place in what is left of it, and then how many y's were cut there. */
  private final IntArrayList cuts;

  private ShallowPorter(Shortened shortened) {
    super(new PorterStemFilter(shortened));
    cuts = shortened.cuts;
  }

  static Part<TokenStream> part() {
    return Part.of(Part.Kind.LINEAR, in -> new ShallowPorter(new Shortened(in)));
  }

  @Override
  public boolean incrementToken() throws IOException {
    if (!input.incrementToken()) {
      return false;
    }
    if (!cuts.isEmpty()) {
      String stem = term.toString();
      term.setEmpty();
      int from = 0;
      for (int i = 0; i < cuts.size(); i += 2) {
        term.append(stem, from, cuts.get(i)).append("y".repeat(cuts.get(i + 1)));
        from = cuts.get(i);
      }
      term.append(stem, from, stem.length());
    }
    return true;
  }

  private static final class Shortened extends TokenFilter {
    final IntArrayList cuts = new IntArrayList();
    private final CharTermAttribute term = addAttribute(CharTermAttribute.class);

    Shortened(TokenStream input) {
      super(input);
    }

    @Override
    public boolean incrementToken() throws IOException {
      if (!input.incrementToken()) {
        return false;
      }
      cuts.elementsCount = 0;
      if (term.length() > KEPT_LETTERS) {
        shorten(term.buffer());
      }
      return true;
    }

    private void shorten(char[] letters) {
      int kept = 0;
      for (int at = 0; at < term.length(); ) {
        int end = at + 1;
        while (letters[at] == 'y' && end < term.length() && letters[end] == 'y') {
          end++;
        }
        int cut = Math.max(0, end - at - KEPT_LETTERS) & ~1;
        if (cut > 0) {
          cuts.add(kept, cut);
        }
        for (at += cut; at < end; at++) {
          letters[kept++] = letters[at];
        }
      }
      term.setLength(kept);
    }
  }
}
