package quillstone.analysis;

import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
import org.apache.lucene.analysis.FilteringTokenFilter;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.analysis.tokenattributes.PositionIncrementAttribute;
import org.apache.lucene.analysis.tokenattributes.PositionLengthAttribute;

/**
 * Drops a term only if the same one begins and ends where it does. Lucene's filter of duplicates
 * ignores the end, and so cuts one of "supreme court" and "supreme bench" from their graph.
 */
final class DistinctEdges extends FilteringTokenFilter {
  private record Edge(String term, int length) {}

  private final CharTermAttribute term = addAttribute(CharTermAttribute.class);
  private final PositionIncrementAttribute step = addAttribute(PositionIncrementAttribute.class);
  private final PositionLengthAttribute length = addAttribute(PositionLengthAttribute.class);
  private Set<Edge> atPosition = new HashSet<>();

  DistinctEdges(TokenStream input) {
    super(input);
  }

  @Override
  protected boolean accept() {
    if (step.getPositionIncrement() > 0) {
      atPosition = new HashSet<>();
    }
    return atPosition.add(new Edge(term.toString(), length.getPositionLength()));
  }

  @Override
  public void close() throws IOException {
    super.close();
    atPosition = new HashSet<>();
  }
}
