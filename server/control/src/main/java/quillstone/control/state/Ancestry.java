package quillstone.control.state;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quillstone.control.state.KeptState.Stamp;
import quillstone.model.wire.Added;

/**
 * What a cluster that has accepted a loss has made up for. Each loss begins a <em>branch</em> of
 * its history, and a data node may return with a state of any earlier one.
 *
 * <p>Invariant: a node neither joins nor overwrites its stored state until that is {@linkplain
 * #covers covered}. See journal/kept-catalog.md.
 *
 * @param branch drawn at random, since two losses from one copy may share their era. The first is 0
 * @param firstView no node has started in this branch with a lower boot number
 * @param covered the latest state of each earlier branch that was taken, or found to add nothing,
 *     or given up by the operator
 * @param basis the last that was taken
 * @param formerBases the last that was taken of each other branch
 */
public record Ancestry(
    long branch,
    long firstView,
    List<Stamp> covered,
    Basis basis,
    @Added(1) List<Basis> formerBases) {
  /** Every node is sent them. A state of a branch that has dropped out is judged again. */
  private static final int MAX_BRANCHES = 16;

  /**
   * A state that the controllers have taken their {@link Definitions} from.
   *
   * @param digest of its definitions
   * @param resultDigest of the ledger's just afterwards, which shows whether they have changed
   *     since
   */
  public record Basis(Stamp stamp, long digest, long resultDigest) {}

  /** The branch that begins from a state, which had that ancestry itself. */
  public static Ancestry beginning(
      long branch, long firstView, Basis basis, @Nullable Ancestry earlier) {
    List<Basis> former = earlier == null ? List.of() : earlier.basesBefore(basis);
    return new Ancestry(branch, firstView, List.of(), basis, former)
        .covering(basis.stamp(), earlier);
  }

  public static long branchOf(@Nullable Ancestry ancestry) {
    return ancestry == null ? 0 : ancestry.branch;
  }

  /** Whether nothing is lost by overwriting a stored state. One of this branch is always behind. */
  public boolean covers(Stamp stored) {
    return stored.branch() == branch || hasTakenIn(stored);
  }

  /** The same for a state of an earlier branch alone. */
  public boolean hasTakenIn(Stamp stored) {
    return covered.stream().anyMatch(it -> it.branch() == stored.branch() && !stored.isAfter(it));
  }

  /** Whether that is one of the earlier branches. */
  public boolean hasLeft(long other) {
    return covered.stream().anyMatch(it -> it.branch() == other);
  }

  Ancestry basedOn(Basis taken) {
    return new Ancestry(branch, firstView, covered, taken, basesBefore(taken));
  }

  /** Whether a state, with that digest of its definitions, says what one that was taken did. */
  public boolean repeatsABasis(Stamp stored, long digest) {
    return digest == basis.digest
        || formerBases.stream()
            .anyMatch(it -> it.stamp.branch() == stored.branch() && it.digest == digest);
  }

  private List<Basis> basesBefore(Basis next) {
    List<Basis> all =
        Stream.concat(formerBases.stream(), Stream.of(basis))
            .filter(it -> it.stamp.branch() != next.stamp.branch())
            .toList();
    return all.stream().skip(Math.max(0, all.size() - MAX_BRANCHES)).toList();
  }

  /** Covers a state too, and all that its own ancestry does. */
  Ancestry covering(Stamp stamp, @Nullable Ancestry its) {
    var more = new ArrayList<>(its == null ? List.of() : its.covered);
    more.add(stamp);
    var all = new ArrayList<>(covered);
    for (Stamp each : more) {
      all.removeIf(it -> it.branch() == each.branch() && each.isAfter(it));
      if (all.stream().noneMatch(it -> it.branch() == each.branch())) {
        all.add(each);
      }
    }
    List<Stamp> latest = all.subList(Math.max(0, all.size() - MAX_BRANCHES), all.size());
    return new Ancestry(branch, firstView, List.copyOf(latest), basis, formerBases);
  }
}
