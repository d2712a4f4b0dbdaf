package quillstone.records.lineage;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import quillstone.control.state.CollectionCommand;
import quillstone.control.state.OffsiteCommand;
import quillstone.model.document.Change;
import quillstone.model.document.Key;
import quillstone.model.document.Write;
import quillstone.model.runtime.Loop;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.schema.Standby;
import quillstone.records.lineage.PersistentSteps.Step;
import quillstone.records.listing.Page;
import quillstone.records.listing.Selection;

/**
 * Gives a standby every takedown of its lineage, and tells the controllers. It begins once that has
 * settled, so any one member has them all, and nothing at this site waits for the link. Owned by
 * the loop.
 */
final class StandbySupply {
  private static final long WRITE_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final LineageSteward.Means means;
  private final Standby standby;
  private final CollectionEntry source;
  private final PersistentSteps steps;

  StandbySupply(Loop loop, LineageSteward.Means means, Standby standby, CollectionEntry source) {
    this.means = means;
    this.standby = standby;
    this.source = source;
    steps = new PersistentSteps(loop, this::isWanted);
  }

  /** The listener hears of each step that has succeeded. */
  void start(Runnable listener) {
    steps.addLast(listing(new Key(source.id(), "")));
    steps.addLast(
        new Step<>(
            () -> means.orders().giveRepeatable(report(standby, standby.uncopied())),
            _ -> !isWanted()));
    steps.start(listener);
  }

  /** Whatever has been joined since it began is left to the next one. */
  boolean isWanted() {
    return means.catalog().standbysOf(source.id()).stream()
        .anyMatch(
            now -> now.view() == standby.view() && now.uncopied().containsAll(standby.uncopied()));
  }

  static CollectionCommand report(Standby standby, List<Integer> members) {
    return new CollectionCommand.OnOffsite(new OffsiteCommand.Supplied(standby.view(), members));
  }

  static Step<?> giving(StandbyLinks links, List<Standby> standbys, List<Change> takedowns) {
    List<Write> writes =
        takedowns.stream()
            .map(each -> LineageDocuments.reopened(each.key().id(), each.body()))
            .toList();
    return new Step<>(() -> links.giveAll(standbys, writes, WRITE_NANOS), Optional::isEmpty);
  }

  private Step<Page> listing(Key after) {
    int end = source.id() + source.spec().shardCount();
    return new Step<>(
        () -> means.listings().page(Selection.TAKEDOWNS, after, end),
        _ -> true,
        page -> {
          Key next = page.next();
          if (next != null) {
            steps.addFirst(listing(next));
          }
          steps.addFirst(giving(means.standbys(), List.of(standby), page.changes()));
        });
  }
}
