package quillstone.postings.rank;

import java.util.Arrays;
import java.util.List;
import java.util.PriorityQueue;
import quillstone.postings.segment.Label;

/** The best documents so far: by score, and then by the bytes of the id. */
final class TopMatches {
  private final PriorityQueue<Entry> worstFirst;
  private final int limit;
  private float least;

  TopMatches(int limit, float floor) {
    this.limit = limit;
    worstFirst = new PriorityQueue<>(Math.min(limit, 128));
    least = Math.max(0, floor);
  }

  /** A lower score cannot get in. An equal one can, with a lower id. */
  float least() {
    return least;
  }

  void offer(float score, Label label) {
    var entry = new Entry(score, label);
    if (worstFirst.size() == limit) {
      if (entry.compareTo(worstFirst.element()) < 0) {
        return;
      }
      worstFirst.remove();
    }
    worstFirst.add(entry);
    if (worstFirst.size() == limit) {
      least = worstFirst.element().score;
    }
  }

  /** Empties the queue into a list, best first. */
  List<Match> drain() {
    var matches = new Match[worstFirst.size()];
    for (int i = matches.length - 1; i >= 0; i--) {
      Entry entry = worstFirst.remove();
      matches[i] =
          new Match(entry.label.shard(), entry.label.id(), entry.score, entry.label.payload());
    }
    return Arrays.asList(matches);
  }

  private record Entry(float score, Label label) implements Comparable<Entry> {

    @Override
    public int compareTo(Entry other) {
      return score != other.score
          ? Float.compare(score, other.score)
          : other.label.compareIds(label);
    }
  }
}
