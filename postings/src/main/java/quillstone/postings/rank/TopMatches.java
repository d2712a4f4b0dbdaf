package quillstone.postings.rank;

import java.util.Arrays;
import java.util.List;
import java.util.PriorityQueue;
import org.apache.lucene.util.BytesRef;
import quillstone.postings.segment.Keys;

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

  void offer(float score, Keys keys, int document) {
    var entry = new Entry(score, keys, document);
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
          new Match(entry.keys.shard(entry.document), entry.id().utf8ToString(), entry.score);
    }
    return Arrays.asList(matches);
  }

  /** Ids are read only for ties, since each costs two cache misses. */
  private record Entry(float score, Keys keys, int document) implements Comparable<Entry> {
    BytesRef id() {
      return keys.id(document);
    }

    @Override
    public int compareTo(Entry other) {
      return score != other.score ? Float.compare(score, other.score) : other.id().compareTo(id());
    }
  }
}
