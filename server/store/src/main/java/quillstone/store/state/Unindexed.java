package quillstone.store.state;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.partitioningBy;

import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import quillstone.index.io.CorruptSectionException;
import quillstone.model.cluster.HealthProblem;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Head;
import quillstone.model.document.Version;
import quillstone.store.disk.VersionKey;

/**
 * The puts that are kept without their terms. Until they are replaced, their shards take no
 * searches here, and health names them. Thread-safe.
 *
 * <p>Invariant: each is noted before the index has it, so the manifest that commits it lists it.
 * Whatever else brings it back, a replay or a salvage, analyzes it again.
 */
public final class Unindexed {
  public static final Duration REVIEW_PAUSE = Duration.ofSeconds(1);

  /** About 10 MB with the longest ids. Once it is reached, there may be more than are noted. */
  private static final int MAX_NOTED = 10_000;

  private static final int MAX_NAMED = 10;

  private final Set<Head> noted = new LinkedHashSet<>();
  private volatile ShardSet shards = ShardSet.EMPTY;
  private volatile List<HealthProblem> problems = List.of();

  /** Takes over a manifest's list. The log brings back those that it did not commit. */
  public synchronized void restore(List<Head> listed, Catalog committed) {
    for (Head put : listed) {
      try {
        if (listed.size() >= MAX_NOTED || put.version().equals(versionIn(committed, put))) {
          note(put);
        }
      } catch (CorruptSectionException _) {
        note(put);
      }
    }
  }

  /** What a manifest must list. */
  public synchronized List<Head> list() {
    return noted.stream().map(Head::withoutRouting).toList();
  }

  /** The shards that have one, or are about to. It takes no lock. */
  public ShardSet shards() {
    return shards;
  }

  /** As of the latest {@link #review}. It takes no lock. */
  public List<HealthProblem> problems() {
    return problems;
  }

  /** Forgets the puts that have been replaced. */
  public void review(IndexState state) {
    List<Head> known = list();
    if (known.isEmpty()) {
      return;
    }
    List<String> ids;
    try (IndexSnapshot snapshot = state.pin()) {
      Catalog catalog = snapshot.catalog();
      Map<Boolean, List<Head>> replaced =
          known.stream()
              .collect(partitioningBy(put -> versionIn(catalog, put).isAbove(put.version())));
      forget(replaced.getOrDefault(true, List.of()));
      ids =
          replaced.getOrDefault(false, List.of()).stream()
              .filter(put -> catalog.held().contains(put.key().shard()))
              .map(put -> put.key().id())
              .toList();
    }
    String named = ids.stream().limit(MAX_NAMED).collect(joining("], [", ", among them [", "]"));
    if (known.size() >= MAX_NOTED) {
      report(
          ("this node takes no searches, since %d or more documents failed to index%s: mend the"
                  + " cause that its log gives, or delete them, and then rebuild the node")
              .formatted(MAX_NOTED, ids.isEmpty() ? "" : named));
    } else if (ids.isEmpty()) {
      problems = List.of();
    } else {
      report(
          ("this node does not search the shards of %d stored document(s) that failed to index%s:"
                  + " delete each, or mend the cause that its log gives and put each again")
              .formatted(ids.size(), named));
    }
  }

  private void report(String problem) {
    problems = List.of(HealthProblem.yellow(problem));
  }

  synchronized void note(Head put) {
    if (noted.size() < MAX_NOTED) {
      noted.add(put);
      shards =
          noted.size() < MAX_NOTED
              ? shards.union(ShardSet.of(put.key().shard()))
              : ShardSet.range(0, ShardSet.MAX_SHARDS);
    }
  }

  private synchronized void forget(List<Head> replaced) {
    if (!replaced.isEmpty() && noted.size() < MAX_NOTED) {
      replaced.forEach(noted::remove);
      shards = ShardSet.of(noted, put -> put.key().shard());
    }
  }

  private static Version versionIn(Catalog catalog, Head put) {
    return catalog.held().contains(put.key().shard())
        ? catalog.versionOf(VersionKey.of(put.key()))
        : Version.NONE;
  }
}
