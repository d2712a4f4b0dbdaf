package quillstone.model.schema;

import java.util.List;
import quillstone.model.cluster.NodeId;

/**
 * Tells the exports of a cluster from those of a copy of its folders, which has the same id and
 * keys. Nothing says whether a copy is a drill or has taken the original's place, so each only gets
 * a mark of its own. See journal/clones.md.
 *
 * @param settled the mark that the cluster goes on with, or {@link #UNMARKED}
 * @param pending that which it has while some controller that has stayed may yet speak
 */
public record Branch(ControllerFolders folders, long settled, long pending) {
  public static final long UNMARKED = 0;
  public static final Branch ORIGINAL = new Branch(ControllerFolders.NONE, UNMARKED, UNMARKED);

  public long mark() {
    return folders.moved().isEmpty() ? settled : pending;
  }

  /** The same once one of these controllers has said that it runs on this folder. */
  public Branch after(NodeId node, ControllerFolders.Folder folder, List<NodeId> controllers) {
    ControllerFolders next = folders.after(node, folder);
    if (next.equals(folders)) {
      return this;
    }
    boolean forks = folders.moved().isEmpty() || folders.moved().contains(node);
    var branch = new Branch(next, settled, forks ? folder.place() | 1 : pending);
    boolean allMoved =
        !next.moved().isEmpty()
            && controllers.stream()
                .allMatch(it -> next.moved().contains(it) || next.newcomers().contains(it));
    return allMoved ? branch.settledAs(branch.pending) : branch;
  }

  /** From now on its folders are in their own places. */
  public Branch settledAs(long mark) {
    return new Branch(
        new ControllerFolders(folders.known(), List.of(), List.of(), false), mark, UNMARKED);
  }
}
