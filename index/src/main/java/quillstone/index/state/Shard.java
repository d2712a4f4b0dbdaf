package quillstone.index.state;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import quillstone.index.disk.RowTable;
import quillstone.index.disk.Segment;

/**
 * One shard in one snapshot.
 *
 * @param frozen the newest entry of each id among the changes that are being folded
 * @param recent the same for later changes. The ledger goes on adding to this map, so a reader must
 *     look past entries that are newer than its snapshot.
 */
public record Shard(
    int number,
    List<MaskedSegment> segments,
    Map<String, Entry> frozen,
    Map<String, Entry> recent) {

  public List<Segment> files() {
    return segments.stream().map(MaskedSegment::segment).toList();
  }

  @Nullable Place locate(String id, long sequence) throws IOException {
    Entry entry = Entry.asOf(recent.get(id), sequence);
    if (entry != null) {
      return new Place.InMemory(entry, false);
    }
    entry = frozen.get(id);
    if (entry != null) {
      return new Place.InMemory(entry, true);
    }
    var bytes = new BytesRef(id);
    for (MaskedSegment masked : segments.reversed()) {
      int row = masked.segment().rows().find(bytes);
      if (row != RowTable.ABSENT && !masked.current().hides(row)) {
        return new Place.OnDisk(masked.segment(), row);
      }
    }
    return null;
  }

  List<Entry> unfolded(boolean amongFrozen, long sequence) {
    return amongFrozen
        ? frozen.values().stream()
            .filter(entry -> Entry.asOf(recent.get(entry.key().id()), sequence) == null)
            .toList()
        : recent.values().stream()
            .flatMap(newest -> Stream.ofNullable(Entry.asOf(newest, sequence)))
            .toList();
  }

  Shard withSegments(List<MaskedSegment> newSegments) {
    return new Shard(number, newSegments, frozen, recent);
  }

  Shard hiding(Segment segment, int... rows) {
    return withSegments(
        edited(masked -> masked.segment() == segment ? masked.hiding(rows) : masked));
  }

  Shard afterFreeze() {
    return recent.isEmpty()
        ? this
        : new Shard(number, edited(MaskedSegment::afterFreeze), recent, new ConcurrentHashMap<>());
  }

  Shard afterFold(MaskedSegment folded) {
    List<MaskedSegment> all = edited(MaskedSegment::afterFold);
    all.add(folded);
    return new Shard(number, all, Map.of(), recent);
  }

  private List<MaskedSegment> edited(UnaryOperator<MaskedSegment> edit) {
    var copy = new ArrayList<>(segments);
    copy.replaceAll(edit);
    return copy;
  }
}
