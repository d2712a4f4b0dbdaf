package quillstone.api.document;

import java.util.HashMap;
import java.util.List;
import java.util.function.Supplier;
import quillstone.api.document.BulkParser.Item;
import quillstone.api.document.BulkParser.Sendable;
import quillstone.api.index.IndexNames;

/**
 * When each of a bulk's items is sent. One that a {@link SpanningAlias} checks must wait for the
 * earlier ones of its id in other indices, and the later ones of that id for it.
 */
final class BulkStages {
  private record Latest(int stage, int index, boolean severalIndices) {}

  private BulkStages() {}

  /** By place, counted from 0. */
  static int[] of(List<Item> items, Supplier<IndexNames> names) {
    int[] stages = new int[items.size()];
    var spans = new HashMap<String, Boolean>();
    for (Item item : items) {
      if (item instanceof Sendable sent && !sent.name().equals(sent.index().name())) {
        spans.computeIfAbsent(
            sent.name(), name -> !names.get().besides(name, sent.index()).isEmpty());
      }
    }
    if (!spans.containsValue(true)) {
      return stages;
    }
    var latest = new HashMap<String, Latest>();
    for (int i = 0; i < stages.length; i++) {
      if (items.get(i) instanceof Sendable item) {
        int index = item.index().entry().id();
        boolean checked = !item.isTakedown() && spans.getOrDefault(item.name(), false);
        Latest last = latest.getOrDefault(item.id(), new Latest(0, index, false));
        boolean several = last.severalIndices() || last.index() != index;
        boolean waits = several && checked;
        stages[i] = last.stage() + (waits ? 1 : 0);
        latest.put(item.id(), new Latest(stages[i], index, several && !waits));
      }
    }
    return stages;
  }
}
