package quillstone.index.highlight;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.StringReader;
import java.util.BitSet;
import java.util.List;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.Tokenizer;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.analysis.tokenattributes.OffsetAttribute;
import org.apache.lucene.analysis.tokenattributes.PositionIncrementAttribute;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;

/**
 * Gives an analyzer's terms only near the places where a word starts like a wanted one. It finds
 * those by plain string search, and jumps the text between them. No term spans a space, so the
 * analyzer can start afresh after any.
 */
final class Skimmer extends Tokenizer {
  private final CharTermAttribute term = addAttribute(CharTermAttribute.class);
  private final OffsetAttribute offsets = addAttribute(OffsetAttribute.class);
  private final PositionIncrementAttribute step = addAttribute(PositionIncrementAttribute.class);
  private final Analyzer analyzer;
  private final List<String> prefixes;
  private final int reach;
  private final BitSet starts = new BitSet();
  private String text = "";
  private @Nullable TokenStream stream;
  private int streamStart;

  /** The next place in {@link #starts}, and where the stretch without spaces that has it begins. */
  private int nextStart;

  private int nextStretch;
  private int positionsSinceStart;

  /**
   * @param reach the most positions that a phrase may span. Up to there, positions are exact.
   */
  Skimmer(Analyzer analyzer, List<String> prefixes, int reach) {
    this.analyzer = analyzer;
    this.prefixes = prefixes.stream().map(Skimmer::folded).distinct().toList();
    this.reach = reach;
  }

  @Override
  public void reset() throws IOException {
    super.reset();
    text = input.readAllAsString();
    String folded = folded(text);
    starts.clear();
    for (String prefix : prefixes) {
      for (int at = folded.indexOf(prefix);
          at >= 0 && at < folded.length();
          at = folded.indexOf(prefix, at + 1)) {
        starts.set(at);
      }
    }
    aimFrom(0);
    positionsSinceStart = reach;
  }

  @Override
  public boolean incrementToken() throws IOException {
    if (positionsSinceStart >= reach && nextStart < 0) {
      return false;
    }
    if (stream == null || (positionsSinceStart >= reach && nextStretch > offsets.endOffset())) {
      stream = openAt(nextStretch);
    }
    if (!stream.incrementToken()) {
      return false;
    }
    OffsetAttribute found = stream.getAttribute(OffsetAttribute.class);
    clearAttributes();
    term.append(stream.getAttribute(CharTermAttribute.class));
    offsets.setOffset(streamStart + found.startOffset(), streamStart + found.endOffset());
    step.setPositionIncrement(
        stream.getAttribute(PositionIncrementAttribute.class).getPositionIncrement());
    positionsSinceStart =
        starts.get(offsets.startOffset()) ? 0 : positionsSinceStart + step.getPositionIncrement();
    if (nextStart >= 0 && nextStart < offsets.endOffset()) {
      aimFrom(offsets.endOffset());
    }
    return true;
  }

  @Override
  public void end() throws IOException {
    super.end();
    offsets.setOffset(text.length(), text.length());
  }

  @Override
  public void close() throws IOException {
    closeStream();
    super.close();
  }

  private void aimFrom(int from) {
    nextStart = starts.nextSetBit(from);
    nextStretch = nextStart;
    while (nextStretch > from && text.charAt(nextStretch - 1) != ' ') {
      nextStretch--;
    }
  }

  private TokenStream openAt(int offset) throws IOException {
    closeStream();
    var rest = new StringReader(text);
    streamStart = (int) rest.skip(offset);
    TokenStream opened = analyzer.tokenStream("", rest);
    opened.reset();
    return opened;
  }

  private void closeStream() throws IOException {
    IOUtils.close(stream);
    stream = null;
  }

  /** In lower case, a byte for each char. Characters beyond ASCII may share a byte. */
  private static String folded(String text) {
    byte[] bytes = new byte[text.length()];
    for (int i = 0; i < bytes.length; i++) {
      char each = text.charAt(i);
      if (each >= 0x80) {
        each = Character.isSurrogate(each) ? 0x80 : Character.toLowerCase(each);
      }
      // The bit that tells upper from lower case is set in all of ASCII, which is quicker.
      bytes[i] = (byte) (each < 0x80 ? each | 0x20 : each | 0x80);
    }
    return new String(bytes, ISO_8859_1);
  }
}
