package quillstone.control.state;

import java.util.List;
import quillstone.model.cluster.NodeId;
import quillstone.model.schema.ControllerFolders;
import quillstone.model.schema.LineageIdentity;
import quillstone.model.schema.Standby;
import quillstone.model.wire.Added;
import quillstone.model.wire.Tag;

/** A change to the catalog's {@link quillstone.model.schema.Offsite}. */
public sealed interface OffsiteCommand {
  /**
   * Gives a member's lineage a standby, or changes the one that has this link's index. A new or
   * required one is then given all earlier takedowns, once its lineage has settled.
   */
  @Tag(1)
  record SetStandby(
      int member, String name, Standby.Link link, boolean required, @Added(1) boolean resumes)
      implements OffsiteCommand {
    /** One that leaves a {@linkplain Standby#isSuspended suspended} standby so. */
    public SetStandby(int member, String name, Standby.Link link, boolean required) {
      this(member, name, link, required, false);
    }
  }

  /** Forgets the standby with this {@link Standby.Link#id}. */
  @Tag(2)
  record DropStandby(String link) implements OffsiteCommand {}

  /** Makes an index the standby of another cluster's collection, unless it is one. */
  @Tag(3)
  record Hold(int index, String cluster, String collection) implements OffsiteCommand {}

  /** Says that a held standby has the earlier takedowns of this lineage, and so is of it. */
  @Tag(4)
  record Cover(int index, LineageIdentity lineage) implements OffsiteCommand {}

  /** Has a held standby refuse its cluster, from a new view on. */
  @Tag(5)
  record Fence(int index) implements OffsiteCommand {}

  /** Makes a held standby a plain index, since its cluster goes on without it. */
  @Tag(6)
  record Release(int index) implements OffsiteCommand {}

  /** Says that a backup of the index is whole. The latest of a lineage stands. */
  @Tag(7)
  record NoteBackup(int index, long beganMillis) implements OffsiteCommand {}

  /** Says that the standby of this {@link Standby#view} has these members' earlier takedowns. */
  @Tag(8)
  record Supplied(long view, List<Integer> members) implements OffsiteCommand {}

  /**
   * Tells the cluster's record, and every standby's, on which folder one of the controllers runs.
   */
  @Tag(9)
  record Locate(NodeId node, ControllerFolders.Folder folder, List<NodeId> controllers)
      implements OffsiteCommand {}

  /** Says that a backup of the index has been completed from parts. Twice does no harm. */
  @Tag(10)
  record NoteGathered(int index) implements OffsiteCommand {}

  /** Suspends a standby that holds another cluster's token, if this one's is still as given. */
  @Tag(11)
  record Outrun(String link, long token) implements OffsiteCommand {}
}
