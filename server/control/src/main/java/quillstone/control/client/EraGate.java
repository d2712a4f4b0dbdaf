package quillstone.control.client;

import org.jspecify.annotations.Nullable;
import quillstone.control.log.Memory;
import quillstone.control.state.Ancestry;
import quillstone.control.state.Delta;
import quillstone.control.wire.Reply;

/**
 * Keeps a node from mixing what controllers have said on the two sides of an accepted loss. Owned
 * by the control loop.
 */
public record EraGate(MemoryFile memory, LocalCopy copy, CatalogFile file) {
  /** What a node does with a reply. */
  public enum Verdict {
    TAKE,
    DROP,
    /** It is from controllers whose loss was accepted, and counts for nothing. */
    OUTLIVED,
    /** It shows that the node's state is from before an accepted loss. */
    VOIDS
  }

  /** It also notes a later era, so that the node never goes back to an earlier one. */
  public Verdict judge(Reply reply) {
    Memory asOf = asOf(reply);
    if (asOf == null) {
      return Verdict.TAKE;
    }
    Memory own = memory.latest(copy.memory());
    if (asOf.cluster() == own.cluster() && asOf.position().era() != own.position().era()) {
      if (asOf.position().era() < own.position().era()) {
        return Verdict.OUTLIVED;
      }
      memory.note(asOf);
    }
    if (copy.isVoidedBy(asOf)) {
      return Verdict.VOIDS;
    }
    Delta delta = Reply.deltaOf(reply);
    return delta == null ? Verdict.TAKE : byBranch(delta);
  }

  /** Two losses from one copy may share their era, but not their branch. */
  private Verdict byBranch(Delta delta) {
    if (delta.cluster() != copy.memory().cluster()) {
      // A node's first state is written over its file, which may have the only word of an index.
      return file.isCoveredBy(delta) ? Verdict.TAKE : Verdict.DROP;
    }
    Ancestry own = copy.state().ancestry();
    long branch = Ancestry.branchOf(delta.ancestry());
    if (branch == Ancestry.branchOf(own)) {
      return Verdict.TAKE;
    }
    return own != null && own.hasLeft(branch) ? Verdict.DROP : Verdict.VOIDS;
  }

  /** Where the sender stands, if it says. */
  private static @Nullable Memory asOf(Reply reply) {
    if (reply instanceof Reply.Referral referral) {
      return referral.asOf();
    }
    Delta delta = Reply.deltaOf(reply);
    return delta == null ? null : new Memory(delta.cluster(), delta.position());
  }
}
