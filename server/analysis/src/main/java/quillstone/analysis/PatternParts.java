package quillstone.analysis;

import com.google.re2j.Matcher;
import java.io.IOException;
import java.io.Reader;
import java.util.function.Function;
import org.apache.lucene.analysis.TokenFilter;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.Tokenizer;
import org.apache.lucene.analysis.charfilter.BaseCharFilter;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.analysis.tokenattributes.OffsetAttribute;
import org.jspecify.annotations.Nullable;
import quillstone.analysis.LinearPattern.Replacement;

/** The parts that run a {@link LinearPattern}. Lucene's own take only Java's patterns. */
final class PatternParts {
  private PatternParts() {}

  static Part<Reader> charFilter(PartSettings settings) {
    var pattern = new LinearPattern(settings, settings.required("pattern"));
    Replacement replacement = pattern.replacement(settings);
    return new Part<Reader>(
            Part.Kind.CHARS, (in, budget) -> new Replaced(in, pattern, replacement, budget))
        .spanningWords(!pattern.staysInWords());
  }

  static Function<WorkBudget, Tokenizer> tokenizer(PartSettings settings) {
    var pattern = new LinearPattern(settings, settings.text("pattern", "\\W+"));
    int group = settings.number("group", -1, -1, pattern.groups());
    return budget -> new Splitter(pattern, group, budget);
  }

  static Part<TokenStream> filter(PartSettings settings) {
    var pattern = new LinearPattern(settings, settings.required("pattern"));
    Replacement replacement = pattern.replacement(settings);
    boolean all = settings.flag("all", true);
    return new Part<>(
        Part.Kind.WHOLE, (in, budget) -> new ReplacedTerms(in, pattern, replacement, all, budget));
  }

  private static final class Replaced extends BaseCharFilter {
    private final LinearPattern pattern;
    private final Replacement replacement;
    private final WorkBudget budget;
    private @Nullable Reader replaced;

    Replaced(Reader input, LinearPattern pattern, Replacement replacement, WorkBudget budget) {
      super(input);
      this.pattern = pattern;
      this.replacement = replacement;
      this.budget = budget;
    }

    @Override
    public int read(char[] chars, int from, int length) throws IOException {
      if (replaced == null) {
        replaced = Reader.of(replace(input.readAllAsString()));
      }
      return replaced.read(chars, from, length);
    }

    private StringBuilder replace(String text) {
      var out = new StringBuilder(text.length());
      int done = 0;
      for (Matcher match = pattern.matcher(text, budget); match.find(); done = match.end()) {
        int sameLength =
            out.append(text, done, match.start()).length() + match.end() - match.start();
        replacement.append(match, out, budget);
        // Whatever a replacement has beyond the match's length stands for the match's end.
        for (int at = sameLength + 1; at < out.length(); at++) {
          addOffCorrectMap(at, match.end() - at);
        }
        if (out.length() != sameLength) {
          addOffCorrectMap(out.length(), match.end() - out.length());
        }
      }
      return out.append(text, done, text.length());
    }
  }

  /** Gives what lies between the matches or, with a group, that group of each. */
  private static final class Splitter extends Tokenizer {
    private final CharTermAttribute term = addAttribute(CharTermAttribute.class);
    private final OffsetAttribute offsets = addAttribute(OffsetAttribute.class);
    private final LinearPattern pattern;
    private final int group;
    private final WorkBudget budget;
    private String text = "";
    private Matcher match;
    private int done;

    Splitter(LinearPattern pattern, int group, WorkBudget budget) {
      this.pattern = pattern;
      this.group = group;
      this.budget = budget;
      match = pattern.matcher(text, budget);
    }

    @Override
    public void reset() throws IOException {
      super.reset();
      text = input.readAllAsString();
      match = pattern.matcher(text, budget);
      done = 0;
    }

    @Override
    public boolean incrementToken() {
      clearAttributes();
      while (done < text.length()) {
        boolean found = match.find();
        int start = group < 0 ? done : found ? match.start(group) : 0;
        int end =
            group < 0 ? (found ? match.start() : text.length()) : found ? match.end(group) : 0;
        done = found ? match.end() : text.length();
        if (start < end) {
          term.append(text, start, end);
          offsets.setOffset(correctOffset(start), correctOffset(end));
          return true;
        }
      }
      return false;
    }

    @Override
    public void end() throws IOException {
      super.end();
      offsets.setOffset(correctOffset(text.length()), correctOffset(text.length()));
    }

    @Override
    public void close() throws IOException {
      super.close();
      // Its thread keeps it, and must not keep a document.
      text = "";
      match = pattern.matcher(text, budget);
    }
  }

  private static final class ReplacedTerms extends TokenFilter {
    private final CharTermAttribute term = addAttribute(CharTermAttribute.class);
    private final LinearPattern pattern;
    private final Replacement replacement;
    private final boolean all;
    private final WorkBudget budget;

    ReplacedTerms(
        TokenStream input,
        LinearPattern pattern,
        Replacement replacement,
        boolean all,
        WorkBudget budget) {
      super(input);
      this.pattern = pattern;
      this.replacement = replacement;
      this.all = all;
      this.budget = budget;
    }

    @Override
    public boolean incrementToken() throws IOException {
      if (!input.incrementToken()) {
        return false;
      }
      String text = term.toString();
      var out = new StringBuilder();
      int done = 0;
      Matcher match = pattern.matcher(text, budget);
      for (boolean more = true; more && match.find(); more = all) {
        replacement.append(match, out.append(text, done, match.start()), budget);
        done = match.end();
      }
      term.setEmpty().append(out).append(text, done, text.length());
      return true;
    }
  }
}
