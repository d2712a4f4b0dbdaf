package quillstone.control.state;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quillstone.model.schema.Alias;
import quillstone.model.schema.CollectionCatalog;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.schema.Copy;
import quillstone.model.schema.CopyRecord;

/**
 * The rule on names for restored collections, which are in no family of the {@link NameGate}.
 *
 * <p>Whoever moves a name to a backup gives up what was written since. Invariant: unless it is
 * forced, no name moves to one that lacked writes even when it was taken.
 */
public final class RestoredCopies {
  /** A name, or its writes, on the way from a home to a collection of another family. */
  record Takeover(String name, int from, int to) {}

  private final LineageIdentities known;
  private final CollectionCatalog catalog;
  private final CopyRecord copies;

  public RestoredCopies(LineageIdentities known) {
    this.known = known;
    catalog = known.catalog();
    copies = catalog.copies();
  }

  /**
   * Whether another collection may have writes that this one lacks: it is retired, its reindex is
   * unfinished, it awaits its swap, or it comes from a backup of which that was so.
   */
  public boolean lags(int id) {
    CopyRecord.Relative place = copies.relative(id);
    boolean unswapped = place.filled() > place.promoted();
    return place.isRetired()
        || (unswapped && copies.into(id).stream().anyMatch(this::mayLackWrites))
        || restoredSourcesOf(id).anyMatch(each -> Boolean.TRUE.equals(backupOf(each).lagging()));
  }

  /** Why the change must be refused, or null if it may be made. */
  public @Nullable String objectionTo(CollectionCommand.Rename rename) {
    if (rename.forced()) {
      return null;
    }
    return takeovers(rename.actions()).stream()
        .flatMap(
            move ->
                restoredSourcesOf(move.to)
                    .filter(source -> mayTrail(backupOf(source), move.from))
                    .map(source -> refusalOf(move, source)))
        .findFirst()
        .orElse(null);
  }

  List<Takeover> takeovers(List<Alias.Action> actions) {
    var change = new AliasChange(catalog, actions, Long.MAX_VALUE);
    var homes = new NameHomes(catalog);
    var moves = new ArrayList<Takeover>();
    for (String name : change.names()) {
      List<CollectionEntry> after = change.holders(name);
      List<Integer> holders = NameHomes.idsOf(after);
      for (int to : holders) {
        boolean promoted =
            NameHomes.takesWrites(to, name, after)
                && !NameHomes.takesWrites(to, name, homes.holders(name));
        homes.of(name).stream()
            .filter(from -> !copies.areKin(from, to) && (promoted || !holders.contains(from)))
            .forEach(from -> moves.add(new Takeover(name, from, to)));
      }
    }
    return moves;
  }

  private boolean mayLackWrites(Copy edge) {
    return catalog.isListed(edge.source())
        || (edge.stage() != Copy.Stage.CHECKED && edge.stage() != Copy.Stage.FOLLOWED);
  }

  /** Going back to a backup of the home itself loses only what was written since. */
  private boolean mayTrail(BackupStanding backup, int home) {
    List<BackupStanding> ofHome =
        Stream.concat(
                Stream.of(new BackupStanding(known.cluster(), home, null)),
                Stream.ofNullable(standingOf(home)))
            .toList();
    if (ofHome.stream().anyMatch(backup::isOfSameIndexAs)) {
      return false;
    }
    Boolean lagging = backup.lagging();
    return lagging != null
        ? lagging
        : ofHome.stream().anyMatch(each -> each.cluster().equals(backup.cluster()));
  }

  /** The collection, if it was restored, and those restored ones that it is a mere copy of. */
  private Stream<CollectionEntry> restoredSourcesOf(int id) {
    return catalog.entries().stream()
        .filter(each -> standingOf(each.id()) != null)
        .filter(
            each ->
                each.id() == id
                    || (copies.relative(id).promoted() == 0
                        && copies.areKin(id, each.id())
                        && copies.trails(id, each.id())));
  }

  private String refusalOf(Takeover move, CollectionEntry source) {
    return NameGate.waivable(
        "[%s] is from a backup of an index that %s retired or not yet swapped in, so it may lack writes that [%s] had even then: restore a backup of the index that was in use"
            .formatted(
                source.name(),
                backupOf(source).lagging() == null ? "may have been" : "was",
                move.name));
  }

  private BackupStanding backupOf(CollectionEntry restored) {
    return requireNonNull(standingOf(restored.id()));
  }

  private @Nullable BackupStanding standingOf(int id) {
    Restore restore = known.restorations().apply(id).restore();
    return restore == null ? null : restore.standing();
  }
}
