package quillstone.analysis;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.TreeMap;
import org.apache.lucene.analysis.TokenFilter;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.synonym.SynonymGraphFilter;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.analysis.tokenattributes.PositionIncrementAttribute;
import org.apache.lucene.analysis.tokenattributes.PositionLengthAttribute;
import org.apache.lucene.analysis.tokenattributes.TypeAttribute;

/**
 * Makes a graph of synonyms whose words are joined in one term. Each gets new positions for its
 * words, right after the one where it starts. It holds only the terms that one choice spans.
 */
final class SidePaths extends TokenFilter {
  /** Unicode keeps this code for a program's own use. */
  static final char JOINER = '\uFFFF';

  private record Edge(State state, List<String> words, int start, int end) {}

  private final CharTermAttribute term = addAttribute(CharTermAttribute.class);
  private final TypeAttribute type = addAttribute(TypeAttribute.class);
  private final PositionIncrementAttribute step = addAttribute(PositionIncrementAttribute.class);
  private final PositionLengthAttribute length = addAttribute(PositionLengthAttribute.class);

  /** Those that are read and not yet placed. */
  private final List<Edge> read = new ArrayList<>();

  private Iterator<Edge> placed = List.<Edge>of().iterator();
  private boolean exhausted;
  private int readAt;
  private int givenAt;
  private int addedPositions;

  SidePaths(TokenStream input) {
    super(input);
  }

  @Override
  public void reset() throws IOException {
    super.reset();
    forget();
  }

  @Override
  public void close() throws IOException {
    super.close();
    forget();
  }

  private void forget() {
    read.clear();
    placed = List.<Edge>of().iterator();
    exhausted = false;
    readAt = -1;
    givenAt = -1;
    addedPositions = 0;
  }

  @Override
  public boolean incrementToken() throws IOException {
    if (!placed.hasNext()) {
      placed = place(nextChoice()).iterator();
    }
    if (!placed.hasNext()) {
      return false;
    }
    Edge edge = placed.next();
    restoreState(edge.state);
    term.setEmpty().append(edge.words.getFirst());
    step.setPositionIncrement(edge.start - givenAt);
    length.setPositionLength(edge.end - edge.start);
    givenAt = edge.start;
    return true;
  }

  /** The terms up to the next position where all readings meet. */
  private List<Edge> nextChoice() throws IOException {
    int count = 0;
    int reach = 0;
    while ((count < read.size() || readOne()) && (count == 0 || read.get(count).start < reach)) {
      reach = Math.max(reach, read.get(count++).end);
    }
    List<Edge> choice = List.copyOf(read.subList(0, count));
    read.subList(0, count).clear();
    return choice;
  }

  private boolean readOne() throws IOException {
    exhausted = exhausted || !input.incrementToken();
    if (!exhausted) {
      readAt += step.getPositionIncrement();
      List<String> words =
          type.type().equals(SynonymGraphFilter.TYPE_SYNONYM)
              ? List.of(term.toString().split(String.valueOf(JOINER), -1))
              : List.of(term.toString());
      read.add(new Edge(captureState(), words, readAt, readAt + length.getPositionLength()));
    }
    return !exhausted;
  }

  /** An edge for each word, in order of their new positions. */
  private List<Edge> place(List<Edge> choice) {
    int earlier = addedPositions;
    var addedUpTo = new TreeMap<Integer, Integer>();
    addedUpTo.put(Integer.MIN_VALUE, earlier);
    for (Edge edge : choice) {
      addedPositions += edge.words.size() - 1;
      addedUpTo.put(edge.start, addedPositions);
    }
    var edges = new ArrayList<Edge>();
    for (Edge edge : choice) {
      int from = edge.start + addedUpTo.lowerEntry(edge.start).getValue();
      int end = edge.end + addedUpTo.lowerEntry(edge.end).getValue();
      for (int i = 0; i < edge.words.size(); i++) {
        int to = i == edge.words.size() - 1 ? end : edge.start + ++earlier;
        edges.add(new Edge(edge.state, List.of(edge.words.get(i)), from, to));
        from = to;
      }
    }
    edges.sort(Comparator.comparingInt(Edge::start));
    return edges;
  }
}
