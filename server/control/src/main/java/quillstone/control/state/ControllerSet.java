package quillstone.control.state;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import quillstone.model.cluster.NodeId;

/**
 * Who the controllers are, in a cluster that has ever been told to change them.
 *
 * <p>Invariant: the voters gain or lose one at a time, and each step is committed before the next
 * begins. So any majority of the voters at one entry meets the majority that commits the next.
 * Reads and readmission rest on that. See journal/changing-controllers.md.
 *
 * @param voters as of this entry of the log, in order of name
 * @param wanted what they are to become, in order of name
 * @param retired those that have been dropped, the latest last. None is taken for a spare
 */
public record ControllerSet(List<NodeId> voters, List<NodeId> wanted, List<NodeId> retired) {
  private static final int MAX_RETIRED = 100;

  public ControllerSet {
    voters = voters.stream().sorted().toList();
    wanted = wanted.stream().sorted().toList();
  }

  public static ControllerSet of(List<NodeId> founders) {
    return new ControllerSet(founders, founders, List.of());
  }

  public boolean isSettled() {
    return voters.equals(wanted);
  }

  /** The voters, and those that are to become so. */
  public List<NodeId> involved() {
    return Stream.concat(voters.stream(), wanted.stream()).distinct().toList();
  }

  /**
   * The voters after the next step, if one can be taken that leaves a live majority. A newcomer
   * comes before its predecessor goes. The absent go first, and the leader last.
   */
  public Optional<List<NodeId>> nextStep(Predicate<NodeId> isUp, NodeId leader) {
    Stream<List<NodeId>> less =
        voters.stream()
            .filter(node -> voters.size() > wanted.size() && !wanted.contains(node))
            .sorted(Comparator.comparing(isUp::test).thenComparing(leader::equals))
            .map(gone -> voters.stream().filter(node -> !node.equals(gone)).toList());
    Stream<List<NodeId>> more =
        wanted.stream()
            .filter(node -> !voters.contains(node) && isUp.test(node))
            .map(come -> Stream.concat(voters.stream(), Stream.of(come)).sorted().toList());
    return Stream.concat(less, more)
        .filter(next -> next.stream().filter(isUp).count() > next.size() / 2)
        .findFirst();
  }

  ControllerSet wanting(List<NodeId> others) {
    List<NodeId> dropped =
        Stream.concat(retired.stream(), voters.stream())
            .distinct()
            .filter(node -> !others.contains(node))
            .toList();
    return new ControllerSet(
        voters, others, dropped.stream().skip(Math.max(0, dropped.size() - MAX_RETIRED)).toList());
  }
}
