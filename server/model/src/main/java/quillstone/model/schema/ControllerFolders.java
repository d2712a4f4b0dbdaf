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
 * @param newcomers those whose folders are new since then. They may be part of a copy, and so can
 *     speak for no other
 */
public record ControllerFolders(
    Map<NodeId, Folder> known, List<NodeId> moved, List<NodeId> newcomers) {
  public static final ControllerFolders NONE =
      new ControllerFolders(Map.of(), List.of(), List.of());

  /** So many are believed at first, so that one can speak for the other. */
  private static final int FOUNDERS = 2;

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
      return moved.contains(node) || newcomers.contains(node)
          ? this
          : new ControllerFolders(known, List.of(), List.of());
    }
    var sorted = new TreeMap<>(known);
    sorted.put(node, folder);
    Map<NodeId, Folder> all = Collections.unmodifiableMap(sorted);
    if (!moved.isEmpty() || (last != null && last.number == folder.number)) {
      return new ControllerFolders(all, with(moved, node), newcomers);
    }
    return new ControllerFolders(
        all, moved, known.size() < FOUNDERS ? newcomers : with(newcomers, node));
  }

  private static List<NodeId> with(List<NodeId> nodes, NodeId another) {
    return Stream.concat(nodes.stream(), Stream.of(another)).distinct().toList();
  }
}
