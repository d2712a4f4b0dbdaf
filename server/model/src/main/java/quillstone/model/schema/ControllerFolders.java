package quillstone.model.schema;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import quillstone.model.cluster.NodeId;

/**
 * Tells a cluster from a copy of its data folders, which has the same links and keys. In a copy,
 * every controller finds its folder in a new place. In the cluster itself, some controller that has
 * stayed where it was soon speaks for one that has moved.
 *
 * @param moved the controllers that have moved since one that had stayed last spoke
 */
public record ControllerFolders(Map<NodeId, Folder> known, List<NodeId> moved) {
  public static final ControllerFolders NONE = new ControllerFolders(Map.of(), List.of());

  /**
   * A controller's data folder.
   *
   * @param number which a copy keeps, and an empty replacement does not
   * @param place a digest of where it is, which a copy does not keep
   */
  public record Folder(long number, long place) {}

  /** The same once the controller has said that it runs on this folder. */
  public ControllerFolders after(NodeId node, Folder folder) {
    Folder last = known.get(node);
    if (folder.equals(last)) {
      return moved.contains(node) ? this : new ControllerFolders(known, List.of());
    }
    var all = new TreeMap<>(known);
    all.put(node, folder);
    // A new folder knows nothing of the past, so it can speak for no other.
    boolean doubtful = !moved.isEmpty() || (last != null && last.number == folder.number);
    return new ControllerFolders(
        Collections.unmodifiableMap(all),
        doubtful ? Stream.concat(moved.stream(), Stream.of(node)).distinct().toList() : moved);
  }
}
