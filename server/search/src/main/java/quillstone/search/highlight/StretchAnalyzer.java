package quillstone.search.highlight;

import static quillstone.search.highlight.FieldText.isPlain;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Locale;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.standard.StandardAnalyzer;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.analysis.tokenattributes.OffsetAttribute;
import org.apache.lucene.analysis.tokenattributes.PositionIncrementAttribute;
import org.jspecify.annotations.Nullable;
import quillstone.analysis.WordAnalyzer;
import quillstone.model.schema.Analyzers;
import quillstone.model.schema.Mapping;
import quillstone.search.account.SearchAccount;

/** Analyzes one {@linkplain MatchFinder stretch} of a text after another, and counts positions. */
final class StretchAnalyzer {
  /** For each char of a stretch, its string and the chars that this is made from. */
  private static final int STRETCH_BYTES = 4;

  /** The terms of a longer stretch are passed on as they come. */
  private static final int MAX_LISTED_CHARS = 1024;

  private final Mapping.Field field;
  private final boolean takesParts;
  private final @Nullable WordSkimmer skimmer;
  private final FieldText text;
  private final int limit;
  private final MatchFinder.Goal goal;
  private final SearchAccount account;
  private int nextPosition;

  StretchAnalyzer(
      SoughtTerms sought, FieldText text, int limit, MatchFinder.Goal goal, SearchAccount account) {
    field = sought.field();
    takesParts = sought.takesParts(text);
    skimmer = sought.skimmerOf(text);
    this.text = text;
    this.limit = limit;
    this.goal = goal;
    this.account = account;
  }

  int nextPosition() {
    return nextPosition;
  }

  /** Notes positions that were counted without it. */
  void pass(int positions) {
    nextPosition += positions;
  }

  /** Returns the start of the next stretch. */
  int analyze(int start) {
    int end = start;
    if (field.type() == Mapping.Type.KEYWORD) {
      end = Math.min(text.valueEnd(start), limit);
      goal.add(Analyzers.exactForm(field, text.substring(start, end)), start, end, nextPosition++);
    } else {
      end = takesParts ? end : Math.min(text.valueEnd(start), limit);
      end = stretchEnd(end);
      if (skimmer != null && end - start <= MAX_LISTED_CHARS) {
        end = withDroppedWords(skimmer, start, end);
        addWord(skimmer.analyze(text.substring(start, end)), start);
      } else if (!field.analysis().keepsPlainWords() || !addIfOnePlainWord(start, end)) {
        account.charge((long) STRETCH_BYTES * (end - start));
        analyzeWithLucene(start, end);
        account.refund((long) STRETCH_BYTES * (end - start));
      }
    }
    if (end < limit && text.isBetweenValues(end)) {
      nextPosition += Analyzers.POSITION_GAP;
    }
    account.poll(end + 1 - start);
    return end + 1;
  }

  private int stretchEnd(int from) {
    int end = from;
    while (end < limit && !MatchFinder.endsStretch(text.bytes()[end])) {
      end++;
    }
    return end;
  }

  /** How many positions a word with no terms takes may depend on the words before it. */
  private int withDroppedWords(WordSkimmer words, int start, int firstEnd) {
    int end = firstEnd;
    while (end < limit && !text.isBetweenValues(end)) {
      int next = stretchEnd(end + 1);
      if (next - start > MAX_LISTED_CHARS
          || !words.analyze(text.substring(end + 1, next)).terms().isEmpty()) {
        break;
      }
      end = next;
    }
    return end;
  }

  private void addWord(WordAnalyzer.Word word, int start) {
    for (WordAnalyzer.Term term : word.terms()) {
      goal.add(
          term.text(), start + term.start(), start + term.end(), nextPosition + term.position());
    }
    nextPosition += word.positions();
  }

  private boolean addIfOnePlainWord(int from, int to) {
    int start = afterPunctuation(from, to);
    int end = start;
    while (end < to && isPlain(text.bytes()[end])) {
      end++;
    }
    if (afterPunctuation(end, to) < to || end - start > StandardAnalyzer.DEFAULT_MAX_TOKEN_LENGTH) {
      return false;
    }
    if (start < end) {
      goal.add(text.substring(start, end).toLowerCase(Locale.ROOT), start, end, nextPosition++);
    }
    return true;
  }

  private int afterPunctuation(int from, int to) {
    int at = from;
    while (at < to
        && text.charAt(at) < 0x80
        && text.charAt(at) != '_'
        && !isPlain(text.charAt(at))) {
      at++;
    }
    return at;
  }

  private void analyzeWithLucene(int start, int end) {
    try (TokenStream stream = Analyzers.of(field).tokenStream("", text.substring(start, end))) {
      var term = stream.addAttribute(CharTermAttribute.class);
      var offsets = stream.addAttribute(OffsetAttribute.class);
      var step = stream.addAttribute(PositionIncrementAttribute.class);
      stream.reset();
      while (stream.incrementToken()) {
        nextPosition += step.getPositionIncrement();
        goal.add(
            term.toString(),
            Math.min(start + offsets.startOffset(), end),
            Math.min(start + offsets.endOffset(), end),
            nextPosition - 1);
        if (goal.haveEnough()) {
          return;
        }
      }
      stream.end();
      nextPosition += step.getPositionIncrement();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
