package quillstone.model.schema;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import quillstone.model.cluster.NodeId;
import quillstone.model.wire.Tag;

/**
 * Tells a cluster from a copy of its data folders, which has the same links and keys. In a copy,
 * every controller finds its folder in a new place. In the cluster itself, some controller that has
 * stayed where it was soon speaks for one that has moved.
 *
 * @param moved the controllers that have moved since one that had stayed last spoke
 * @param newcomers those whose folders are new since then. They may be part of a copy, and so can
 *     speak for no other
 * @param inherited whether the standby is of release 0.6, which recorded no folders
 */
public record ControllerFolders(
    Map<NodeId, Folder> known, List<NodeId> moved, List<NodeId> newcomers, boolean inherited) {
  public static final ControllerFolders NONE =
      new ControllerFolders(Map.of(), List.of(), List.of(), false);

  public static final ControllerFolders INHERITED =
      new ControllerFolders(Map.of(), List.of(), List.of(), true);

  /** So many are believed at first, so that one can speak for the other. */
  private static final int FOUNDERS = 2;

  /** What a folder's own files tell, for want of a record. */
  public enum Past {
    @Tag(1)
    NEW,
    @Tag(2)
    USED_HERE,
    @Tag(3)
    COPIED
  }

  /**
   * A controller's data folder.
   *
   * @param number which a copy keeps, and an empty replacement does not
   * @param place a digest of where it is, which a copy does not keep
   */
  public record Folder(long number, long place, Past past) {}

  /** Whether only this controller can tell if its folder is where release 0.6 had it. */
  public boolean awaits(NodeId node) {
    return inherited && !known.containsKey(node);
  }

  /** The same once the controller has said that it runs on this folder. */
  public ControllerFolders after(NodeId node, Folder folder) {
    Folder last = known.get(node);
    if (last != null && last.number == folder.number && last.place == folder.place) {
      return moved.contains(node) || newcomers.contains(node)
          ? this
          : new ControllerFolders(known, List.of(), List.of(), inherited);
    }
    var sorted = new TreeMap<>(known);
    sorted.put(node, folder);
    Map<NodeId, Folder> all = Collections.unmodifiableMap(sorted);
    Past past = awaits(node) ? folder.past : Past.NEW;
    if (past == Past.USED_HERE) {
      return new ControllerFolders(all, List.of(), List.of(), inherited);
    }
    if (!moved.isEmpty() || past == Past.COPIED || (last != null && last.number == folder.number)) {
      return new ControllerFolders(all, with(moved, node), newcomers, inherited);
    }
    boolean isFounder = !inherited && known.size() < FOUNDERS;
    return new ControllerFolders(
        all, moved, isFounder ? newcomers : with(newcomers, node), inherited);
  }

  private static List<NodeId> with(List<NodeId> nodes, NodeId another) {
    return Stream.concat(nodes.stream(), Stream.of(another)).distinct().toList();
  }
}
