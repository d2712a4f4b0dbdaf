package quillstone.control.state;

import static quillstone.model.schema.CopyRecord.Announced.UNKNOWN;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import quillstone.model.cluster.ShardSet;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.schema.Copy;
import quillstone.model.schema.CopyRecord;
import quillstone.model.schema.CopyRecord.Relative;

/** A {@link CopyRecord} that one command is changing. */
final class CopyRecordDraft {
  private final CopyRecord before;
  private final TreeMap<Copy, Copy> edges =
      new TreeMap<>(Comparator.comparingInt(Copy::source).thenComparingInt(Copy::target));
  private final List<CopyRecord.Handover> handovers;
  private final TreeMap<Integer, Relative> relatives;
  private final TreeMap<String, List<Integer>> left;
  private final TreeMap<String, List<Integer>> guests;
  private final StaleCopies staleCopies;
  private final AnnouncedCopies announced;

  CopyRecordDraft(CopyRecord before) {
    this.before = before;
    before.edges().forEach(this::put);
    relatives = new TreeMap<>(before.relatives());
    handovers = new ArrayList<>(before.handovers());
    left = new TreeMap<>(before.left());
    guests = new TreeMap<>(before.guests());
    staleCopies = new StaleCopies(before);
    announced = new AnnouncedCopies(before);
  }

  AnnouncedCopies announced() {
    return announced;
  }

  StaleCopies staleCopies() {
    return staleCopies;
  }

  void put(Copy edge) {
    edges.put(edge, edge);
  }

  /** Edits the edge between the same two, as it is by now. */
  void edit(Copy edge, Consumer<Copy.Draft> edit) {
    put(edges.getOrDefault(edge, edge).with(edit));
  }

  /**
   * Notes that documents are about to go along the edge. Unless it only goes on as it began, they
   * may be older than those that the target has from the source's relatives, and may lack some that
   * were deleted and that the target's own copies still have.
   *
   * @param stop the view before which those relatives' reindexes must have begun to be stopped
   */
  void mixInto(Copy edge, long stop) {
    Copy known = before.edge(edge.source(), edge.target());
    if (known != null && before.sourceLeads(known) && known.scope() != Copy.Scope.MIXED) {
      return;
    }
    for (Copy other : before.into(edge.target())) {
      if (other.source() != edge.source() && before.areKin(other.source(), edge.source())) {
        edit(other, CopyRecordDraft::mix);
        edit(other, mixed -> mixed.stopped = Math.max(mixed.stopped, stop));
      }
    }
    for (Copy other : before.from(edge.target())) {
      if (other.target() != edge.source() && before.areKin(other.target(), edge.source())) {
        edit(other, CopyRecordDraft::mix);
      }
    }
  }

  static void mix(Copy.Draft edge) {
    if (edge.scope != Copy.Scope.MIXED) {
      edge.scope = Copy.Scope.MIXED;
      edge.unwatch();
    }
  }

  void relate(int id, UnaryOperator<Relative> edit) {
    relatives.put(id, edit.apply(relative(id)));
  }

  /** Makes one family of theirs. */
  void unite(List<Integer> ids) {
    ids.forEach(id -> relate(id, same -> same));
    Set<Integer> families = ids.stream().map(this::familyOf).collect(Collectors.toSet());
    int united = Collections.min(families);
    relatives.replaceAll(
        (_, each) -> families.contains(each.family()) ? each.inFamily(united) : each);
  }

  void begin(CopyRecord.Handover handover) {
    handovers.add(handover);
  }

  void end(CopyRecord.Handover handover) {
    handovers.remove(handover);
  }

  void setLeft(String name, List<Integer> ids) {
    left.put(name, ids);
  }

  void setGuests(String name, List<Integer> ids) {
    guests.put(name, ids);
  }

  /** Leaves out whatever can no longer matter among these collections. */
  CopyRecord build(Map<Integer, CollectionEntry> entries) {
    var living = new HashSet<Integer>();
    var holding = new TreeMap<String, Set<Integer>>();
    for (CollectionEntry entry : entries.values()) {
      if (entry.isListed()) {
        int family = familyOf(entry.id());
        living.add(family);
        holding.put(entry.name(), Set.of(family));
        entry
            .aliases()
            .keySet()
            .forEach(name -> holding.computeIfAbsent(name, _ -> new HashSet<>()).add(family));
      }
    }
    // A deleted source stays a home of its names, as it does beside a copy that has begun.
    announced
        .matching(each -> entries.containsKey(each.target()))
        .forEach(each -> living.add(familyOf(each.source())));
    boolean anyOld = living.stream().anyMatch(family -> family < before.firstRecorded());
    left.replaceAll(
        (name, ids) ->
            ids.stream()
                .filter(
                    id ->
                        living.contains(familyOf(id))
                            || (anyOld
                                && familyOf(id) < before.firstRecorded()
                                && !holding.containsKey(name)))
                .filter(id -> !holding.getOrDefault(name, Set.of()).contains(familyOf(id)))
                .toList());
    left.values().removeIf(List::isEmpty);
    guests.values().removeIf(List::isEmpty);

    var kept = new HashSet<>(entries.keySet());
    left.values().forEach(kept::addAll);
    relatives.keySet().retainAll(kept);
    edges.values().removeIf(e -> !kept.contains(e.source()) || !entries.containsKey(e.target()));
    handovers.removeIf(
        each -> !entries.containsKey(each.from()) || !entries.containsKey(each.to()));
    ShardSet listed =
        ShardSet.unionOf(
            entries.values(), each -> each.isListed() ? each.shards() : ShardSet.EMPTY);
    return new CopyRecord(
        List.copyOf(edges.values()),
        Collections.unmodifiableMap(new TreeMap<>(relatives)),
        Collections.unmodifiableMap(new TreeMap<>(left)),
        Collections.unmodifiableMap(new TreeMap<>(guests)),
        List.copyOf(handovers),
        staleCopies.trailing(kept::contains, listed),
        staleCopies.stale(name -> holding.containsKey(name) || left.containsKey(name), listed),
        before.firstRecorded(),
        announced.matching(
            each ->
                (each.source() == UNKNOWN || kept.contains(each.source()))
                    && (each.target() == UNKNOWN || entries.containsKey(each.target()))));
  }

  private Relative relative(int id) {
    return relatives.getOrDefault(id, before.relative(id));
  }

  private int familyOf(int id) {
    return relative(id).family();
  }
}
