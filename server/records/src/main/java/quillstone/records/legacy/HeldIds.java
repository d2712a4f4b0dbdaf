package quillstone.records.legacy;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import org.apache.lucene.util.StringHelper;
import quillstone.model.schema.CollectionCatalog;
import quillstone.model.schema.PendingJoin;

/**
 * The ids that a coordinator of 622e13dd is about to take down in a collection, for a restore. It
 * may do so during a rolling upgrade, and its holds stay on record until they lapse.
 */
public record HeldIds(List<PendingJoin> holds) {
  public static HeldIds in(int collection, CollectionCatalog catalog) {
    return new HeldIds(
        catalog.joins().stream()
            .filter(join -> join.isHold() && join.ids().contains(collection))
            .toList());
  }

  /** As that release names an id in a hold. */
  public static int digestOf(String id) {
    byte[] bytes = id.getBytes(UTF_8);
    return StringHelper.murmurhash3_x86_32(bytes, 0, bytes.length, 0);
  }

  public boolean mayHave(String id) {
    return holds.stream().anyMatch(hold -> hold.holds(digestOf(id)));
  }
}
