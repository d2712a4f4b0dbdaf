package quillstone.records.reindex;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import quillstone.api.document.WriteResult;
import quillstone.api.index.Index;
import quillstone.http.ApiException;
import quillstone.model.document.Action;
import quillstone.model.document.Change;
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
 * source, and writes only if the target is still as it was read. So any number may run at once.
 *
 * @param rules gives what to do with an id, anew for each write. That is refused if the target has
 *     changed since
 */
record DocumentCopier(
    DocumentSource source,
    IndexBinding target,
    Supplier<Rule> rules,
    Listener listener,
    Retries retries) {
  /** Chooses the write for an id, or none. It throws an {@link ApiException} for a conflict. */
  interface Rule {
    @Nullable Write choose(Change original, Change held);
  }

  /** Hears once of each id. */
  interface Listener {
    default void done(Change original, JobProgress.Count how) {}

    void failed(String id, ApiException cause);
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

  /** An id that was listed as deleted may have a document by the time that it is read. */
  DocumentCopier onlyDeletions() {
    Supplier<Rule> narrowed =
        () -> {
          Rule rule = rules.get();
          return (original, held) ->
              original.action() == Action.DELETE ? rule.choose(original, held) : null;
        };
    return new DocumentCopier(source, target, narrowed, listener, retries);
  }

  /** For what has been read already. An id that is absent now was absent before that read, too. */
  void copyListed(List<Change> originals) {
    var obstacles = new LinkedHashMap<String, Outcome>();
    write(target.current(), originals, original -> Change.absent(original.key()), obstacles);
    copy(List.copyOf(obstacles.keySet()));
  }

  /** For a rule that does not look at the target's sources. */
  void copy(List<String> ids) {
    copy(ids, false);
  }

  /** For one that does. */
  void compare(List<String> ids) {
    copy(ids, true);
  }

  private void copy(List<String> ids, boolean withSources) {
    retries.untilDone(
        ids,
        left -> {
          Index to = target.current();
          var obstacles = new LinkedHashMap<String, Outcome>();
          Map<String, Change> held =
              Retries.found(
                  left,
                  withSources
                      ? to.documents().get(left, retries.leftNanos())
                      : to.documents().getWithoutSources(left, retries.leftNanos()),
                  obstacles);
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
    Rule rule = rules.get();
    var writes = new ArrayList<Write>();
    var written = new ArrayList<Change>();
    for (Change original : originals) {
      try {
        Write write = rule.choose(original, heldFor.apply(original));
        if (write == null) {
          listener.done(original, JobProgress.Count.NOOPS);
        } else {
          writes.add(to.puts().get().check(write));
          written.add(original);
        }
      } catch (ApiException refusal) {
        String id = original.key().id();
        listener.failed(id, WriteResult.toldThrough(to, id, refusal));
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
