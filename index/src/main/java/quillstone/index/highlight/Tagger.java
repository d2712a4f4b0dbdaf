package quillstone.index.highlight;

import java.util.function.LongConsumer;
import org.apache.lucene.search.highlight.SimpleHTMLEncoder;
import org.apache.lucene.search.uhighlight.Passage;
import org.apache.lucene.search.uhighlight.PassageFormatter;
import quillstone.model.search.Fetch.Highlight;

/** Turns passages into snippets, with tags around the matches. */
final class Tagger extends PassageFormatter {
  private final Highlight highlight;
  private final LongConsumer reserve;

  Tagger(Highlight highlight, LongConsumer reserve) {
    this.reserve = reserve;
    this.highlight = highlight;
  }

  @Override
  public String[] format(Passage[] passages, String text) {
    String[] snippets = new String[passages.length];
    for (int i = 0; i < passages.length; i++) {
      snippets[i] = format(passages[i], text);
    }
    return snippets;
  }

  private String format(Passage passage, String text) {
    long tagChars = (long) highlight.preTag().length() + highlight.postTag().length();
    reserve.accept(passage.getLength() + passage.getNumMatches() * tagChars);
    var snippet = new StringBuilder();
    int done = passage.getStartOffset();
    for (int i = 0; i < passage.getNumMatches(); i++) {
      int start = passage.getMatchStarts()[i];
      // Two clauses may match the same word.
      if (start >= done) {
        snippet.append(encode(text.substring(done, start)));
        done = passage.getMatchEnds()[i];
        snippet.append(highlight.preTag());
        snippet.append(encode(text.substring(start, done)));
        snippet.append(highlight.postTag());
      }
    }
    snippet.append(encode(text.substring(done, Math.max(done, passage.getEndOffset()))));
    return snippet.toString().trim();
  }

  private String encode(String text) {
    return highlight.escapeHtml() ? SimpleHTMLEncoder.htmlEncode(text) : text;
  }
}
