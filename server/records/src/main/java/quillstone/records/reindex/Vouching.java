package quillstone.records.reindex;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import quillstone.api.index.Indices;
import quillstone.control.state.CollectionCommand.AdvanceCopy;
import quillstone.control.state.CollectionCommand.AdvanceCopy.Step;
import quillstone.http.ApiException;
import quillstone.model.document.Change;
import quillstone.model.document.Outcome;
import quillstone.model.document.Outcome.Reason;
import quillstone.model.document.Requester;
import quillstone.model.document.Version;
import quillstone.model.document.Write;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.schema.Copy;
import quillstone.model.schema.CopyRecord;
import quillstone.records.jobs.IndexBinding;
import quillstone.records.jobs.JobProgress;
import quillstone.records.jobs.Retries;
import quillstone.records.lineage.CollectionService;

/**
 * Gives one copy the versions that the outcomes of one call show. If the copy cannot take one, that
 * ends the swap and not the call. It blocks.
 */
final class Vouching implements DocumentCopier.Listener {
  private final CollectionService collections;
  private final Indices targets;
  private final CollectionEntry source;
  private final Copy edge;

  /** The ids that the copy is not known to have, each with the reason. */
  private final Map<String, String> lacking = new LinkedHashMap<>();

  private final Set<String> written = new HashSet<>();

  /** Those whose stamp is so early that no plain catch-up looks for it. */
  private final Set<String> hidden = new HashSet<>();

  private final Map<String, Long> firstHeld = new HashMap<>();
  private boolean refused;

  /** The source is as it was when the call began. */
  Vouching(CollectionService collections, Indices targets, CollectionEntry source, Copy edge) {
    this.collections = collections;
    this.targets = targets;
    this.source = source;
    this.edge = edge;
  }

  static boolean showsVersion(Outcome outcome) {
    return switch (outcome) {
      case Outcome.Written _ -> true;
      case Outcome.Found found -> !found.change().version().equals(Version.NONE);
      case Outcome.Refused no ->
          no.reason() == Reason.VERSION_CONFLICT || no.reason() == Reason.TAKEN_DOWN;
      case Outcome.Unknown _ -> false;
    };
  }

  /** By their places, the outcomes that must not be given, and why. */
  Map<Integer, String> obstaclesTo(
      List<Outcome> outcomes, IntFunction<String> ids, Retries retries) {
    boolean all = edge.isWatched() || source.revision() < edge.swapped();
    boolean mayEndUnseen = false;
    var places = new LinkedHashMap<Integer, String>();
    for (int i = 0; i < outcomes.size(); i++) {
      String id = ids.apply(i);
      if (outcomes.get(i) instanceof Outcome.Written done) {
        written.add(id);
        if (done.head().version().latestStamp().view() < edge.since()) {
          hidden.add(id);
        }
      }
      if (showsVersion(outcomes.get(i)) && (all || hidden.contains(id))) {
        places.put(i, id);
        lacking.put(id, "");
      }
      mayEndUnseen |=
          outcomes.get(i) instanceof Outcome.Unknown && source.revision() < edge.since();
    }
    carry(retries);
    boolean doubt =
        (mayEndUnseen && edge.whole()) || lacking.keySet().stream().anyMatch(hidden::contains);
    boolean onRecord = (doubt || refused) && record(doubt ? Step.DOUBT : Step.ABANDON, retries);
    CopyRecord copies = collections.catalog().copies();
    Copy now = copies.edge(edge.source(), edge.target());
    if (now != null && source.revision() >= now.swapped()) {
      places.values().removeIf(id -> onRecord || !lacking.containsKey(id));
    } else if (now == null
        || copies.from(now.target()).stream().allMatch(next -> next.revision() <= now.swapped())) {
      // Otherwise the copy is being copied in turn, and may have got these too late for that.
      places.values().removeIf(id -> !lacking.containsKey(id));
    }
    places.replaceAll(
        (_, id) ->
            "a copy of [%s] may lack the document's latest write: %s"
                .formatted(source.name(), lacking.getOrDefault(id, "it has been replaced too")));
    return places;
  }

  @Override
  public void done(Change original, JobProgress.Count how) {
    lacking.remove(original.key().id());
  }

  @Override
  public void failed(String id, ApiException cause) {
    refused = true;
    lacking.put(id, String.valueOf(cause.getMessage()));
  }

  private void carry(Retries retries) {
    try {
      new DocumentCopier(
              DocumentCopier.allOf(collections, edge.source()),
              IndexBinding.byIdentity(
                  targets, CatchUpRule.of(collections.catalog(), edge).target()),
              () -> {
                CatchUpRule rule = CatchUpRule.of(collections.catalog(), edge);
                return (original, held) -> choose(rule, original, held);
              },
              this,
              retries)
          .compare(List.copyOf(lacking.keySet()));
    } catch (ApiException obstacle) {
      lacking.replaceAll((_, why) -> why.isEmpty() ? String.valueOf(obstacle.getMessage()) : why);
    }
  }

  private @Nullable Write choose(CatchUpRule rule, Change original, Change held) {
    String id = original.key().id();
    var both = new Comparison(rule.edge(), original, held);
    Long first = firstHeld.putIfAbsent(id, held.version().writeId());
    if (first != null && both.isCopiedSince(first)) {
      return null; // Another copier's write has stopped the slower ones, as this one's would.
    }
    rule.requireNotOvertaken(original, held, source.revision(), written.contains(id));
    if (Comparison.viewOf(original) < rule.edge().since() && !original.version().takenDown()) {
      hidden.add(id);
    }
    return rule.choose(original, held, written.contains(id));
  }

  /** Gives whether the controllers have it in time. They are told in any case. */
  private boolean record(Step step, Retries retries) {
    return collections
        .give(AdvanceCopy.of(edge, step), Requester.INSIDE)
        .handle((_, failure) -> failure == null)
        .completeOnTimeout(false, retries.leftNanos(), TimeUnit.NANOSECONDS)
        .join();
  }
}
