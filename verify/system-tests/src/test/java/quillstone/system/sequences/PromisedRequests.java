package quillstone.system.sequences;

import static quillstone.system.sequences.SwapStep.LIVE;

import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import quillstone.system.sequences.SwapStep.Aliases;
import quillstone.system.sequences.SwapStep.Create;
import quillstone.system.sequences.SwapStep.Delete;
import quillstone.system.sequences.SwapStep.Filter;
import quillstone.system.sequences.SwapStep.Reindex;
import quillstone.system.sequences.SwapStep.Write;

/**
 * The requests that may not be refused, since a cluster that refused everything would lose nothing:
 * a reindex into a new index, the swap that follows it, a swap back, and a rollover to a new index.
 * After a partial copy, the swap is promised only until the next write.
 */
final class PromisedRequests {
  private final Set<String> everCreated = new HashSet<>();

  /** Those with a new name, to which nothing has been done. */
  private final Set<String> untouched = new HashSet<>();

  /** The manual wants all of an index's aliases moved at once. */
  private final Set<String> withOtherAlias = new HashSet<>();

  private Optional<Aliases> swap = Optional.empty();
  private boolean whole;

  boolean includes(SwapStep step, Layout before) {
    return soleHolder(before).stream()
        .anyMatch(
            holder ->
                swap.equals(Optional.of(step))
                    || isFirstCopy(step, holder)
                    || untouched.stream().anyMatch(to -> step.equals(Aliases.swap(holder, to))));
  }

  /** Takes a request that was not refused. */
  void note(SwapStep step, Layout before) {
    Optional<Aliases> promised = swap;
    swap = Optional.empty();
    switch (step) {
      case Write _ -> swap = promised.filter(_ -> whole);
      case Create(String index, boolean withAlias) -> {
        if (everCreated.add(index) && !withAlias && !index.equals(LIVE)) {
          untouched.add(index);
        }
      }
      case Delete(String index) -> untouched.remove(index);
      case Filter(String index) -> {
        untouched.remove(index);
        withOtherAlias.addAll(index.equals(LIVE) ? before.named() : List.of(index));
      }
      case SwapStep.Stage(String index) -> giveOtherAlias(index);
      case SwapStep.Trade(String from, String to) ->
          List.of(from, to).forEach(this::giveOtherAlias);
      case Reindex reindex -> {
        swap =
            soleHolder(before)
                .filter(from -> isFirstCopy(step, from) && reindex.kind() != Reindex.Kind.CANCELLED)
                .map(from -> Aliases.swap(from, reindex.target()));
        whole = reindex.kind() == Reindex.Kind.WHOLE;
        untouched.remove(reindex.target());
        reindex.sources().forEach(untouched::remove);
      }
      case Aliases(var actions, _) -> {
        if (whole && promised.equals(Optional.of(step))) {
          swap = Optional.of(Aliases.swap(actions.getLast().index(), actions.getFirst().index()));
        }
        actions.forEach(action -> untouched.remove(action.index()));
      }
    }
  }

  private void giveOtherAlias(String index) {
    untouched.remove(index);
    withOtherAlias.add(index);
  }

  private boolean isFirstCopy(SwapStep step, String holder) {
    return step instanceof Reindex(var sources, String target, var kind)
        && sources.equals(List.of(holder))
        && untouched.contains(target)
        && kind != Reindex.Kind.FILTERED_ALIAS;
  }

  private Optional<String> soleHolder(Layout layout) {
    return layout
        .writing()
        .filter(_ -> layout.named().size() == 1)
        .filter(index -> !index.equals(LIVE) && !withOtherAlias.contains(index));
  }
}
