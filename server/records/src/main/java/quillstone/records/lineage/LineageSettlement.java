package quillstone.records.lineage;

import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.toMap;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import quillstone.api.document.Receipt;
import quillstone.control.state.ClusterState;
import quillstone.control.state.CollectionCommand;
import quillstone.model.document.Change;
import quillstone.model.document.Documents;
import quillstone.model.document.Key;
import quillstone.model.document.Outcome;
import quillstone.model.document.Write;
import quillstone.model.runtime.Loop;
import quillstone.model.schema.CollectionCatalog;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.schema.CollectionEntry.Phase;
import quillstone.model.schema.Remains;
import quillstone.model.schema.Standby;
import quillstone.records.listing.Selection;

/**
 * Settles one lineage: it fences the members, gives each the others' takedowns, gives each standby
 * those that it is not known to get anyway, and tells the controllers. It repeats a step that
 * fails, until the members have changed. Owned by the loop.
 */
final class LineageSettlement {
  private static final long FIRST_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final long LONGEST_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long WRITE_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final int TAKEDOWNS_PER_WRITE = 500;

  private final Loop loop;
  private final LineageSteward.Means means;
  private final int lineage;
  private final long revision;
  private final List<CollectionEntry> members;
  private final List<CollectionEntry> heirs;
  private final List<Standby> standbys;
  private final Deque<Runnable> steps = new ArrayDeque<>();
  private Runnable onProgress = () -> {};
  private boolean anyTakedown;

  LineageSettlement(Loop loop, LineageSteward.Means means, CollectionCatalog catalog, int lineage) {
    this.loop = loop;
    this.means = means;
    this.lineage = lineage;
    this.revision = catalog.revisionOf(lineage);
    this.members = catalog.membersOf(lineage);
    this.heirs = catalog.heirsOf(lineage);
    this.standbys = catalog.offsite().standbysOf(lineage);
  }

  /** The listener hears of each step that has succeeded. */
  void start(Runnable listener) {
    onProgress = listener;
    for (CollectionEntry member : members) {
      steps.add(
          () ->
              persist(
                  () -> ViewFence.raise(member.spec(), documentsOf(member)),
                  raised -> raised,
                  _ -> proceed()));
    }
    // So a new, empty member is listed before it gets the others' takedowns, and needs no link.
    var uncopiedFirst = Comparator.comparing((CollectionEntry it) -> lacking(it).isEmpty());
    for (CollectionEntry source : members.stream().sorted(uncopiedFirst).toList()) {
      // One that has not opened was given each of its takedowns after another member had it.
      if (source.phase() != Phase.OPENING
          && !(heirs.equals(List.of(source)) && lacking(source).isEmpty())) {
        steps.add(() -> list(source, new Key(source.id(), "")));
      }
    }
    steps.add(() -> persist(this::report, _ -> !isWanted(), _ -> {}));
    proceed();
  }

  /**
   * A new field or alias gives a new revision, and does not spoil what has been done: whoever takes
   * an id down since the fence knows of every member. Only a later hold needs another fence.
   */
  boolean isWanted() {
    return isWantedIn(means.catalog());
  }

  private boolean isWantedIn(CollectionCatalog catalog) {
    if (!catalog.unsettled().contains(lineage)
        || !catalog.offsite().standbysOf(lineage).equals(standbys)) {
      return false;
    }
    Map<Integer, Phase> phases = phasesOf(members);
    return catalog.revisionOf(lineage) == revision
        || (phasesOf(catalog.membersOf(lineage)).equals(phases)
            && catalog.joins().stream()
                .filter(join -> members.stream().anyMatch(each -> each.revision() <= join.view()))
                .noneMatch(
                    join -> join.isHold() && join.ids().stream().anyMatch(phases::containsKey)));
  }

  private static Map<Integer, Phase> phasesOf(List<CollectionEntry> members) {
    return members.stream().collect(toMap(CollectionEntry::id, CollectionEntry::phase));
  }

  private CompletableFuture<ClusterState> report() {
    // Another thread may have brought a later one since this step began.
    CollectionCatalog catalog = means.catalog();
    long settled = isWantedIn(catalog) ? catalog.revisionOf(lineage) : revision;
    return means
        .orders()
        .giveRepeatable(new CollectionCommand.Settle(lineage, settled, anyTakedown));
  }

  /** Those of an earlier entry would refuse every call. */
  private Documents documentsOf(CollectionEntry member) {
    return means
        .documents()
        .apply(requireNonNullElse(means.catalog().ownerOf(member.id()), member));
  }

  private void proceed() {
    loop.execute(steps.remove());
  }

  private void list(CollectionEntry source, Key after) {
    persist(
        () ->
            means
                .listings()
                .page(Selection.TAKEDOWNS, after, source.id() + source.spec().shardCount()),
        _ -> true,
        page -> {
          anyTakedown |= !page.changes().isEmpty();
          Key next = page.next();
          // With no heir yet, one takedown is enough to show that a keeper is needed.
          if (next != null && !(anyTakedown && heirs.isEmpty() && lacking(source).isEmpty())) {
            steps.addFirst(() -> list(source, next));
          }
          heirs.stream()
              .filter(heir -> !heir.equals(source))
              .forEach(heir -> planCopies(page.changes(), source, heir));
          planOffsite(page.changes(), lacking(source));
          proceed();
        });
  }

  private List<Standby> lacking(CollectionEntry source) {
    return standbys.stream().filter(each -> each.uncopied().contains(source.id())).toList();
  }

  private void planOffsite(List<Change> takedowns, List<Standby> lacking) {
    if (!lacking.isEmpty()) {
      List<Write> writes = takedowns.stream().map(change -> copyOf(change, true)).toList();
      steps.addFirst(
          () ->
              persist(
                  () -> means.standbys().giveAll(lacking, writes, WRITE_NANOS),
                  Optional::isEmpty,
                  _ -> proceed()));
    }
  }

  private void planCopies(List<Change> takedowns, CollectionEntry source, CollectionEntry heir) {
    boolean mayHaveText = heir.isOpen() || hasForerunnerApartFrom(source, heir);
    for (int from = 0; from < takedowns.size(); from += TAKEDOWNS_PER_WRITE) {
      List<Write> writes =
          takedowns.stream()
              .skip(from)
              .limit(TAKEDOWNS_PER_WRITE)
              .map(change -> copyOf(change, mayHaveText))
              .toList();
      steps.addFirst(
          () ->
              persist(
                  () -> documentsOf(heir).write(writes, WRITE_NANOS),
                  outcomes -> outcomes.stream().allMatch(Outcome.Written.class::isInstance),
                  _ -> proceed()));
    }
  }

  /**
   * Whether some disk may have a deleted collection of the heir's name, for which the source's
   * receipts may not speak.
   */
  private boolean hasForerunnerApartFrom(CollectionEntry source, CollectionEntry heir) {
    List<String> names =
        Stream.concat(Stream.of(heir.name()), heir.aliases().keySet().stream()).toList();
    return (!heir.isKeeper()
            && members.stream()
                .anyMatch(
                    each ->
                        each.isClosing() && !each.equals(source) && names.contains(each.name())))
        || means.catalog().remains().stream()
            .map(Remains::names)
            .anyMatch(its -> !its.contains(source.name()) && !Collections.disjoint(its, names));
  }

  /** A receipt that says erased holds for a collection that has never had the text too. */
  private static Write copyOf(Change takedown, boolean mayHaveText) {
    String id = takedown.key().id();
    return mayHaveText
        ? LineageDocuments.reopened(id, takedown.body())
        : Receipt.parse(takedown.body()).takedown(id);
  }

  private <T> void persist(
      Supplier<CompletableFuture<T>> step, Predicate<T> succeeded, Consumer<T> then) {
    persist(step, succeeded, then, FIRST_PAUSE_NANOS);
  }

  private <T> void persist(
      Supplier<CompletableFuture<T>> step,
      Predicate<T> succeeded,
      Consumer<T> then,
      long pauseNanos) {
    if (isWanted()) {
      Runnable again =
          () ->
              loop.schedule(
                  pauseNanos,
                  () ->
                      persist(
                          step, succeeded, then, Math.min(2 * pauseNanos, LONGEST_PAUSE_NANOS)));
      loop.when(
          step.get(),
          result -> {
            if (succeeded.test(result)) {
              onProgress.run();
              then.accept(result);
            } else {
              again.run();
            }
          },
          _ -> again.run());
    }
  }
}
