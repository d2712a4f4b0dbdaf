package quillstone.control.state;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quillstone.model.schema.CollectionCatalog;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.schema.EndedLineage;
import quillstone.model.schema.LineageIdentity;

/**
 * Decides which lineages a restored collection joins. The controllers do so as they bind it to its
 * backup, and a coordinator beforehand, so that a refusal leaves nothing behind.
 */
public final class RestorePlacement {
  /** Why a binding is rejected that would join collections which its coordinator did not check. */
  public static final String OUTDATED = "a lineage has changed meanwhile: send the request again";

  private static final int MAX_CHOICES = 10;

  private final CollectionCatalog catalog;
  private final String cluster;
  private final BackupDescent backup;
  private final Map<Integer, LineageIdentity> present = new TreeMap<>();
  private final TreeSet<Integer> lineages = new TreeSet<>();
  private final LineageIdentity gained;

  /** The names of this very backup's earlier copies. */
  private final List<String> earlierCopies;

  /**
   * Throws an {@link IllegalArgumentException} unless it is clear where the backup belongs.
   *
   * @param target the name of the collection to fill, which need not exist yet
   */
  public RestorePlacement(
      LineageIdentities identities, String target, String fingerprint, BackupDescent backup) {
    this.catalog = identities.catalog();
    this.cluster = identities.cluster();
    this.backup = backup;
    earlierCopies =
        catalog.entries().stream()
            .filter(
                each -> {
                  Restore restore = identities.restorations().apply(each.id()).restore();
                  return each.isListed() && restore != null && restore.backup().equals(fingerprint);
                })
            .map(CollectionEntry::name)
            .toList();
    catalog.entries().stream()
        .filter(each -> !each.isStage())
        .forEach(each -> present.computeIfAbsent(each.lineage(), identities::of));

    CollectionEntry entry = catalog.named(target);
    Integer own = entry == null ? catalog.formerNames().get(target) : (Integer) entry.lineage();
    Restore begun = entry == null ? null : identities.restorations().apply(entry.id()).restore();
    boolean resumed = begun != null;
    LineageIdentity sought = backup.identity().plus(LineageIdentity.ofBackup(fingerprint));
    List<Integer> relatives = lineagesWhere(each -> identityOf(each).overlaps(sought));
    boolean atHome = own != null && relatives.contains(own);
    boolean separate = backup.separate() || (resumed && !atHome);

    if (!separate) {
      lineages.addAll(relatives);
    }
    backup.copied().forEach(name -> lineages.add(theLineageNamed(name)));
    if (!resumed) {
      requireClear(
          target, own, relatives.isEmpty() ? lineagesWhere(this::mayBeRelative) : relatives);
      String objection = new RestoredCopies(identities).objectionTo(target, backup.standing());
      if (objection != null) {
        throw new IllegalArgumentException(objection);
      }
    }
    if (own != null) {
      lineages.add(own);
    }
    // A copy that is kept apart must not draw the next restore of its backup into both lineages.
    gained = separate && !atHome ? LineageIdentity.NONE : backup.identity();
  }

  /** Those that become one, with that of the target's name. */
  public List<Integer> lineages() {
    return List.copyOf(lineages);
  }

  /** The ids of their collections. */
  public List<Integer> members() {
    return catalog.entries().stream()
        .filter(entry -> lineages.contains(entry.lineage()))
        .map(CollectionEntry::id)
        .toList();
  }

  /**
   * The ids of the collections whose documents the backup's takedowns may remove. They are just
   * those that the operator has named, since a lineage may have grown by an earlier try.
   */
  public List<Integer> vouched() {
    var homes = new NameHomes(catalog);
    return backup.copied().stream()
        .flatMap(name -> homes.holders(name).stream())
        .map(CollectionEntry::id)
        .toList();
  }

  /** The marks that they gain. */
  LineageIdentity gained() {
    return gained;
  }

  private void requireClear(String target, @Nullable Integer own, List<Integer> candidates) {
    if (own != null && !lineages.contains(own) && !identityOf(own).isEmpty()) {
      // A name always brings its lineage along.
      if (!candidates.contains(own) || !lineagesNamed(backup.collection()).contains(own)) {
        throw new IllegalArgumentException(
            "the name [%s] belongs to another lineage than the backup's, and the takedowns of each would remove the other's documents: choose another name. If an id means the same in both, add --copy-of %s"
                .formatted(target, target));
      }
      if (backup.separate() && (!target.equals(backup.collection()) || hasOther(own, target))) {
        throw new IllegalArgumentException(
            "the name [%s] shares its takedowns with another index, so a copy under it cannot be separate: choose another name, or leave out --lineage separate"
                .formatted(target));
      }
    } else if (lineages.isEmpty() && !backup.separate() && !candidates.isEmpty()) {
      throw new IllegalArgumentException(doubtAbout(candidates));
    }
  }

  /** It names every choice, since the first is no likelier than another. */
  private String doubtAbout(List<Integer> candidates) {
    String choices =
        Stream.concat(earlierCopies.stream(), candidates.stream().map(this::nameOf))
            .distinct()
            .sorted(Comparator.comparing(name -> !name.equals(backup.collection())))
            .limit(MAX_CHOICES)
            .collect(Collectors.joining(" or --copy-of "));
    return "neither this cluster nor the backup of [%s] has a record of which index here, if any, holds the same documents.%s If none does, add --lineage separate. Only if you know that one does, add --copy-of %s, so that they share their takedowns for good"
        .formatted(
            backup.collection(),
            earlierCopies.isEmpty()
                ? ""
                : " It was restored as %s before, and kept separate.".formatted(earlierCopies),
            choices);
  }

  private boolean hasOther(int lineage, String target) {
    return catalog.membersOf(lineage).stream()
        .anyMatch(each -> each.isListed() && !each.name().equals(target));
  }

  /** Asked only if no lineage is known to be the backup's. */
  private boolean mayBeRelative(int lineage) {
    LineageIdentity here = identityOf(lineage);
    LineageIdentity theirs = backup.identity();
    boolean namesake = !here.isEmpty() && lineagesNamed(backup.collection()).contains(lineage);
    return here.mayDescendFrom(theirs)
        || theirs.mayDescendFrom(here)
        || (here.mayShareSourceWith(theirs) && (namesake || !theirs.namesAnIndex()))
        || (namesake && theirs.hasBeenIn(cluster) && !gaveItsNameAway());
  }

  /** Whether the backup's lineage is known to have ended after its name had passed to another. */
  private boolean gaveItsNameAway() {
    List<EndedLineage> ends =
        catalog.ended().stream()
            .filter(each -> each.identity().overlaps(backup.identity()))
            .toList();
    return !ends.isEmpty()
        && ends.stream().noneMatch(each -> each.names().contains(backup.collection()));
  }

  private LineageIdentity identityOf(int lineage) {
    return present.getOrDefault(lineage, LineageIdentity.NONE);
  }

  private List<Integer> lineagesWhere(IntPredicate test) {
    return present.keySet().stream().filter(test::test).toList();
  }

  private int theLineageNamed(String name) {
    List<Integer> named = lineagesNamed(name);
    if (named.size() != 1) {
      throw new IllegalArgumentException(
          "--copy-of must stand for one lineage, and [%s] stands for %d"
              .formatted(name, named.size()));
    }
    return named.getFirst();
  }

  private List<Integer> lineagesNamed(String name) {
    return Stream.of(
            Stream.ofNullable(catalog.named(name)).map(CollectionEntry::lineage),
            catalog.withAlias(name).stream().map(CollectionEntry::lineage),
            Stream.ofNullable(catalog.formerNames().get(name)),
            catalog.leftBehind().getOrDefault(name, List.of()).stream())
        .flatMap(each -> each)
        .distinct()
        .toList();
  }

  /** A name that leads to the lineage, and the backup's own if that does. */
  private String nameOf(int lineage) {
    return Stream.of(
            Stream.of(backup.collection()),
            catalog.entries().stream().filter(CollectionEntry::isListed).map(CollectionEntry::name),
            catalog.formerNames().keySet().stream())
        .flatMap(each -> each)
        .filter(name -> lineagesNamed(name).equals(List.of(lineage)))
        .findFirst()
        .orElse(backup.collection());
  }
}
