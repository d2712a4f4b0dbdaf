package quillstone.system.sequences;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.fail;

import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import quillstone.system.sequences.SwapStep.Aliases;
import quillstone.system.sequences.SwapStep.Reindex;
import quillstone.system.sequences.SwapStep.Write;

/**
 * What the clients of one name are owed. The index behind the name shows each id's last
 * acknowledged write. So does any index to which the name passes, if one of the two was filled from
 * the other, or both from a third. Only {@code catch_up=false} waives that, and never a takedown.
 */
final class SwapModel {
  private static final class Index {
    /** Itself, and all that it was filled from, by any chain of reindexes. */
    final Set<Index> origins = new HashSet<>(Set.of(this));

    /** The puts that a partial copy was asked to do without. */
    final Set<Write> leftOut = new HashSet<>();

    final Set<Integer> takenDown = new HashSet<>();
    Map<Integer, Long> documents = Map.of();

    boolean isRelatedTo(Index other) {
      return !Collections.disjoint(origins, other.origins);
    }

    boolean shows(Write write) {
      Long n = documents.get(write.id());
      return n == null ? write.removes() : n == write.n();
    }

    boolean mayLack(Write write) {
      return leftOut.contains(write) && !documents.containsKey(write.id());
    }
  }

  /** The last index of each name, though it may have been deleted. */
  private final Map<String, Index> indices = new HashMap<>();

  private final Map<Integer, Write> owed = new TreeMap<>();
  private final Set<Integer> everRemoved = new HashSet<>();

  /** Those that have had the name without a break since they were unrelated to its holder. */
  private final Set<Index> bystanders = new HashSet<>();

  private Index holder = new Index();
  private Layout layout = Layout.EMPTY;

  Layout layout() {
    return layout;
  }

  /** Takes a request's status, and what the cluster shows after it. */
  void check(SwapStep step, int status, Layout now, Map<String, Map<Integer, Long>> documents) {
    // A delete that finds nothing is stored all the same, and a swap may carry it over.
    if (step instanceof Write write && write.removes() && (status == 200 || status == 404)) {
      everRemoved.add(write.id());
    }
    if (step instanceof Write write && status < 300) {
      acknowledge(write);
    } else if (step instanceof Reindex reindex && (status == 200 || status == 409)) {
      fill(reindex);
    }
    now.indices().stream().filter(name -> !layout.indices().contains(name)).forEach(this::create);
    layout = now;
    now.indices().forEach(name -> see(name, documents.getOrDefault(name, Map.of())));
    boolean waived = step instanceof Aliases aliases && aliases.waived() && status == 200;
    List<Index> named = now.named().stream().map(this::index).toList();
    bystanders.retainAll(named);
    named.stream().filter(index -> !index.isRelatedTo(holder)).forEach(bystanders::add);
    List<String> serving = serving();
    if (!serving.isEmpty() && serving.stream().map(this::index).noneMatch(holder::isRelatedTo)) {
      owed.clear(); // A rollover.
    }
    serving.forEach(name -> requireOwedWrites(name, waived));
    now.writing().map(this::index).ifPresent(this::passTo);
  }

  private void acknowledge(Write write) {
    owed.put(write.id(), write);
    if (write.verb() == Write.Verb.TAKEDOWN) {
      layout.indices().stream()
          .map(this::index)
          .filter(holder::isRelatedTo)
          .forEach(relative -> relative.takenDown.add(write.id()));
    }
  }

  private void fill(Reindex reindex) {
    Index target = index(resolve(reindex.target(), layout.writing().stream().toList()).getFirst());
    for (String name : reindex.sources()) {
      for (String each : resolve(name, layout.named())) {
        Index source = index(each);
        target.origins.addAll(source.origins);
        target.takenDown.addAll(source.takenDown);
        target.leftOut.addAll(source.leftOut);
        owed.values().stream()
            .filter(write -> reindex.mayLeaveOut(write.id()))
            .forEach(target.leftOut::add);
      }
    }
  }

  private static List<String> resolve(String name, List<String> behindTheAlias) {
    return name.equals(SwapStep.LIVE) ? behindTheAlias : List.of(name);
  }

  private void create(String name) {
    var created = new Index();
    Index former = indices.put(name, created);
    if (former != null) {
      created.takenDown.addAll(former.takenDown);
    }
  }

  private void see(String name, Map<Integer, Long> documents) {
    Index index = index(name);
    for (int id : index.takenDown) {
      if (documents.containsKey(id)) {
        fail("%s serves %d, which was taken down", name, id);
      }
    }
    for (int id : index.documents.keySet()) {
      if (!documents.containsKey(id) && !everRemoved.contains(id)) {
        fail("%s has lost %d, which nobody removed", name, id);
      }
    }
    index.documents = documents;
  }

  /** A name that takes no writes has not passed on until it has left its index. */
  private List<String> serving() {
    return layout
        .writing()
        .or(() -> layout.named().stream().filter(name -> index(name).equals(holder)).findAny())
        .map(List::of)
        .orElseGet(this::heirs);
  }

  /** A merge makes a relative of a bystander, but passes it no name while an heir has that. */
  private List<String> heirs() {
    List<String> heirs =
        layout.named().stream().filter(name -> !bystanders.contains(index(name))).toList();
    return heirs.isEmpty() ? layout.named() : heirs;
  }

  private void requireOwedWrites(String name, boolean waived) {
    Index index = index(name);
    if (waived && !index.equals(holder)) {
      owed.values().removeIf(write -> !index.shows(write));
    }
    for (Write write : owed.values()) {
      if (index.isRelatedTo(holder) && !index.shows(write) && !index.mayLack(write)) {
        fail("%s has the name, lacks %s, and holds %s", name, write, index.documents);
      }
    }
  }

  private void passTo(Index next) {
    owed.values().removeIf(write -> !next.shows(write));
    next.leftOut.removeIf(next::shows);
    bystanders.remove(next);
    holder = next;
  }

  private Index index(String name) {
    return requireNonNull(indices.get(name), name);
  }
}
