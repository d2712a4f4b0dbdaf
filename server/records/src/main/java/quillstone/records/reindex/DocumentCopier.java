package quillstone.records.reindex;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import quillstone.api.index.Index;
import quillstone.http.ApiException;
import quillstone.model.document.Action;
import quillstone.model.document.Change;
import quillstone.model.document.Condition;
import quillstone.model.document.Outcome;
import quillstone.model.document.Write;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.store.CollectionAccess;
import quillstone.records.jobs.DocumentSource;
import quillstone.records.jobs.IndexBinding;
import quillstone.records.jobs.JobProgress;
import quillstone.records.jobs.Retries;

/**
 * Gives ids in one collection the state that they have in another. It blocks.
 *
 * <p>Invariant: a copy never replaces a copy of a later state. It reads the target, then the
 * source, and writes only if the target is still as it was read. So any number may run at once. It
 * writes even what looks the same, since that is what stops a slower copy.
 *
 * @param rules gives, for the target as it is at each try, what to do with an id
 */
record DocumentCopier(
    DocumentSource source,
    IndexBinding target,
    Function<CollectionEntry, Rule> rules,
    Listener listener,
    Retries retries) {
  /** Chooses the write for an id, or none. It throws an {@link ApiException} for a conflict. */
  interface Rule {
    @Nullable Write choose(Change original, Change held);
  }

  /** Hears once of each id. */
  interface Listener {
    void done(Change original, JobProgress.Count how);

    void failed(String id, ApiException cause);
  }

  /**
   * The rule that replaces whatever the target has. An external version is kept, and never lowered.
   */
  static Write replacing(Change original, Change held) {
    long external = original.version().external();
    boolean raises = external > held.version().external();
    return new Write(original.action(), original.key().id(), raises ? external : 0, original.body())
        .onCondition(raises ? null : new Condition.Follows(held.version().writeId()));
  }

  /** All of a collection, even one that is being deleted. */
  static DocumentSource allOf(CollectionAccess sources, int id) {
    return DocumentSource.of(
        () -> {
          CollectionEntry from = sources.catalog().ownerOf(id);
          if (from == null) {
            throw new ApiException(404, "index_not_found_exception", "the source has been deleted");
          }
          return sources.documentsOf(from);
        });
  }

  /** For what has been read already. An id that is absent now was absent before that read, too. */
  void copyListed(List<Change> originals) {
    var obstacles = new LinkedHashMap<String, Outcome>();
    write(target.current(), originals, original -> Change.absent(original.key()), obstacles);
    copy(List.copyOf(obstacles.keySet()));
  }

  void copy(List<String> ids) {
    retries.untilDone(
        ids,
        left -> {
          Index to = target.current();
          var obstacles = new LinkedHashMap<String, Outcome>();
          Map<String, Change> held =
              Retries.found(
                  left, to.documents().getWithoutSources(left, retries.leftNanos()), obstacles);
          source.read(
              List.copyOf(held.keySet()),
              retries,
              obstacles,
              originals ->
                  write(
                      to,
                      originals.values(),
                      original -> requireNonNull(held.get(original.key().id())),
                      obstacles));
          return obstacles;
        });
  }

  private void write(
      Index to,
      Collection<Change> originals,
      UnaryOperator<Change> heldFor,
      Map<String, Outcome> obstacles) {
    Rule rule = rules.apply(to.entry());
    var writes = new ArrayList<Write>();
    var written = new ArrayList<Change>();
    for (Change original : originals) {
      try {
        // The lineage carries takedowns.
        Write write =
            original.action() == Action.TAKEDOWN
                ? null
                : rule.choose(original, heldFor.apply(original));
        if (write == null) {
          listener.done(original, JobProgress.Count.NOOPS);
        } else {
          writes.add(to.puts().get().check(write));
          written.add(original);
        }
      } catch (ApiException refusal) {
        listener.failed(original.key().id(), refusal);
      }
    }
    List<Outcome> outcomes =
        writes.isEmpty() ? List.of() : to.documents().write(writes, retries.terms()).join();
    for (int i = 0; i < outcomes.size(); i++) {
      Change original = written.get(i);
      switch (outcomes.get(i)) {
        case Outcome.Written done -> {
          retries.progressed();
          listener.done(
              original, done.wasLive() ? JobProgress.Count.UPDATED : JobProgress.Count.CREATED);
        }
        case Outcome.Refused refused when refused.reason() == Outcome.Reason.TAKEN_DOWN ->
            listener.done(original, JobProgress.Count.NOOPS);
        case Outcome obstacle -> obstacles.put(original.key().id(), obstacle);
      }
    }
  }
}
