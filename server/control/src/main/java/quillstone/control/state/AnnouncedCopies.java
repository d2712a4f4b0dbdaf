package quillstone.control.state;

import static quillstone.model.schema.CopyRecord.Announced.UNKNOWN;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import quillstone.control.state.CollectionCommand.AnnounceCopy;
import quillstone.control.state.CollectionCommand.BeginCopy;
import quillstone.model.schema.Copy;
import quillstone.model.schema.Copy.Run;
import quillstone.model.schema.CopyRecord;
import quillstone.model.schema.CopyRecord.Announced;

/** The {@link CopyRecord#announced} that one command is changing. */
final class AnnouncedCopies {
  /** Of one source and target. A further one counts as a reindex of everything. */
  private static final int MAX_SELECTIONS = 128;

  private final List<Announced> all;

  AnnouncedCopies(CopyRecord before) {
    all = new ArrayList<>(before.announced());
  }

  /**
   * Those that keep a name from going from the one collection to the other. Along a whole copy the
   * catch-up carries everything, whatever has become of a later reindex.
   *
   * @param leaving whether the first loses the name, and not just its writes
   */
  static List<Announced> between(CopyRecord copies, int from, int to, boolean leaving) {
    if (copies.areKin(from, to)) {
      Copy edge = copies.edge(from, to);
      return copies.announced().stream()
          .filter(each -> each.links(from, to) && edge != null && !edge.whole())
          .toList();
    }
    var unreached = new ArrayList<>(copies.announced());
    var arriving = new ArrayList<Announced>();
    for (Announced each : unreached) {
      if (each.links(UNKNOWN, to) || (leaving && each.links(from, UNKNOWN))) {
        arriving.add(each);
      }
    }
    unreached.removeIf(each -> each.source() == UNKNOWN || each.target() == UNKNOWN);
    for (var reached = new ArrayDeque<>(List.of(from)); !reached.isEmpty(); ) {
      int next = reached.remove();
      Predicate<Announced> leaves = each -> copies.areKin(each.source(), next);
      for (Announced step : unreached.stream().filter(leaves).toList()) {
        if (copies.areKin(step.target(), to)) {
          arriving.add(step);
        } else {
          reached.add(step.target());
        }
      }
      unreached.removeIf(leaves);
    }
    return arriving;
  }

  /** Two that select the same become one with no token, so that neither withdraws the other. */
  void add(AnnounceCopy announce) {
    int target = announce.target();
    for (int source : announce.sources()) {
      long known = all.stream().filter(each -> each.links(source, target)).count();
      long selection = known < MAX_SELECTIONS ? announce.run().selection() : Run.EVERYTHING;
      var own = new Announced(source, target, new Run(announce.run().token(), selection));
      if (!all.contains(own)) {
        boolean shared =
            all.removeIf(each -> each.links(source, target) && each.run().selection() == selection);
        all.add(shared ? new Announced(source, target, new Run(0, selection)) : own);
      }
    }
  }

  /** The edges now stand for that reindex, and for each that selects no more. */
  void begin(BeginCopy begin) {
    long selection = begin.run().selection();
    withdraw(begin.run().token());
    all.removeIf(
        each ->
            (each.target() == begin.target() || each.target() == UNKNOWN)
                && (begin.sources().contains(each.source()) || each.source() == UNKNOWN)
                && (selection == Run.EVERYTHING
                    || selection == each.run().selection()
                    || each.run().selection() == Run.UNREAD));
  }

  void withdraw(long token) {
    all.removeIf(each -> each.run().token() == token);
  }

  void forget(List<Announced> waived) {
    all.removeAll(waived);
  }

  List<Announced> matching(Predicate<Announced> wanted) {
    return all.stream().filter(wanted).toList();
  }
}
