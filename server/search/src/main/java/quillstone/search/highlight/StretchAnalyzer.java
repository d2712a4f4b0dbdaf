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
import quillstone.model.schema.Analyzers;
import quillstone.model.schema.Mapping;
import quillstone.search.account.SearchAccount;

/** Analyzes one {@linkplain MatchFinder stretch} of a text after another, and counts positions. */
final class StretchAnalyzer {
  /** For each char of a stretch, its string and the chars that this is made from. */
  private static final int STRETCH_BYTES = 4;

  /** Hears of each term. */
  interface Sink {
    void add(String term, int start, int end, int position);
  }

  private final Mapping.Field field;
  private final FieldText text;
  private final int limit;
  private final Sink sink;
  private final SearchAccount account;
  private int nextPosition;

  StretchAnalyzer(
      Mapping.Field field, FieldText text, int limit, Sink sink, SearchAccount account) {
    this.field = field;
    this.text = text;
    this.limit = limit;
    this.sink = sink;
    this.account = account;
  }

  int nextPosition() {
    return nextPosition;
  }

  /** Returns the start of the next stretch. */
  int analyze(int start) {
    int end = start;
    if (field.type() == Mapping.Type.KEYWORD) {
      end = Math.min(text.valueEnd(start), limit);
      sink.add(Analyzers.exactForm(field, text.substring(start, end)), start, end, nextPosition++);
    } else {
      end =
          field.analysis() == Mapping.Analysis.CUSTOM ? Math.min(text.valueEnd(start), limit) : end;
      while (end < limit && !MatchFinder.endsStretch(text.bytes()[end])) {
        end++;
      }
      if (!field.analysis().keepsPlainWords() || !addIfOnePlainWord(start, end)) {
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
      sink.add(text.substring(start, end).toLowerCase(Locale.ROOT), start, end, nextPosition++);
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
        sink.add(
            term.toString(),
            Math.min(start + offsets.startOffset(), end),
            Math.min(start + offsets.endOffset(), end),
            nextPosition - 1);
      }
      stream.end();
      nextPosition += step.getPositionIncrement();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
