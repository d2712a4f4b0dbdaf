package quillstone.index.state;

import java.io.IOException;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.lucene.util.BytesRef;
import quillstone.index.disk.Held;
import quillstone.index.disk.RowTable;
import quillstone.model.document.Version;

/** The current versions of a shard's first ids above some id, in the order of their bytes. */
public final class Page {
  private final TreeMap<BytesRef, Held> first = new TreeMap<>();
  private final BytesRef after;
  private final int limit;

  private Page(String afterId, int limit) {
    this.after = new BytesRef(afterId);
    this.limit = limit;
  }

  public static List<Held> ofAll(Snapshot snapshot, int shard, String afterId, int limit)
      throws IOException {
    var page = new Page(afterId, limit);
    for (Entry entry : unfolded(snapshot, shard)) {
      page.offer(entry);
    }
    for (MaskedSegment masked : snapshot.shard(shard).segments()) {
      RowTable rows = masked.segment().rows();
      for (int rank = rows.countThrough(page.after); rank < rows.size(); rank++) {
        int row = rows.rowAtRank(rank);
        if (!masked.current().hides(row) && !page.offer(rows.get(row))) {
          break;
        }
      }
    }
    return List.copyOf(page.first.values());
  }

  public static List<Held> ofTakedowns(
      Snapshot snapshot, int shard, String afterId, int limit, Predicate<Version> wanted)
      throws IOException {
    var page = new Page(afterId, limit);
    for (Entry entry : unfolded(snapshot, shard)) {
      page.offerIfTakedown(entry, wanted);
    }
    for (MaskedSegment masked : snapshot.shard(shard).segments()) {
      RowTable rows = masked.segment().rows();
      for (int row = masked.segment().documents(); row < rows.size(); row++) {
        if (!masked.current().hides(row)) {
          page.offerIfTakedown(rows.get(row), wanted);
        }
      }
    }
    return List.copyOf(page.first.values());
  }

  private static List<Entry> unfolded(Snapshot snapshot, int shard) {
    return Stream.of(true, false)
        .flatMap(frozen -> snapshot.unfolded(shard, frozen).stream())
        .toList();
  }

  private void offerIfTakedown(Held held, Predicate<Version> wanted) throws IOException {
    Version version = held.row().version();
    if (version.takenDown() && wanted.test(version)) {
      offer(held);
    }
  }

  /** Says whether a higher id could still be on the page. */
  private boolean offer(Held held) throws IOException {
    BytesRef id = held.id();
    if (id.compareTo(after) > 0) {
      first.put(id, held);
    }
    return first.size() <= limit || !first.pollLastEntry().getKey().equals(id);
  }
}
