package quillstone.records.reindex;

import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import quillstone.api.document.Timeouts;
import quillstone.control.state.CollectionCommand.AdvanceCopy;
import quillstone.control.state.CollectionCommand.AnnounceCopy;
import quillstone.control.state.CollectionCommand.BeginCopy;
import quillstone.http.ApiException;
import quillstone.model.cluster.FeatureVersion;
import quillstone.model.document.Action;
import quillstone.model.document.Change;
import quillstone.model.document.Requester;
import quillstone.model.schema.CollectionCatalog;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.schema.Copy;
import quillstone.model.store.CollectionAdmin;
import quillstone.records.jobs.DocumentSource;
import quillstone.records.jobs.IndexBinding;
import quillstone.records.jobs.JobProgress;
import quillstone.records.jobs.ListedDocuments;
import quillstone.records.jobs.MatchReader;
import quillstone.records.jobs.Matches;
import quillstone.records.jobs.Retries;
import quillstone.records.lineage.CollectionService;
import quillstone.records.listing.Listings;

/** One reindex that is on the controllers' record. It blocks. */
record Reindex(
    CollectionService collections,
    Listings listings,
    ReindexRequest asked,
    BeginCopy begun,
    AtomicBoolean leftAnyOut) {
  static final CollectionAdmin.Terms TERMS =
      new CollectionAdmin.Terms(Retries.PATIENCE_NANOS, Requester.INSIDE);

  /** A doubt only slows a whole copy's swap, but bars a partial one's. */
  private static final int TRIES_TO_LEVEL_FOR_A_PART = 5;

  /** From here on no swap follows this reindex unless it ends well, whoever leaves or dies. */
  private static void announce(
      CollectionService collections, List<Integer> sources, int target, Copy.Run run) {
    var _ =
        collections
            .giveIfAt(FeatureVersion.EARLY_COPIES, new AnnounceCopy(sources, target, run))
            .join();
  }

  /** Throws if the controllers refuse it. */
  static Reindex begin(
      CollectionService collections,
      Listings listings,
      ReindexRequest asked,
      long token,
      Requester requester) {
    var run = new Copy.Run(token, asked.selection());
    List<Integer> sources = asked.sources().stream().map(Reindex::idOf).toList();
    int target = asked.target().entry().id();
    announce(collections, sources, target, run);
    Timeouts.requireWaiting(requester);
    return Overtaken.retrying(
        () -> {
          collections.requireUpgraded("a reindex can begin");
          CollectionCatalog catalog = collections.catalog();
          var begin =
              new BeginCopy(
                  sources,
                  target,
                  run,
                  asked.rule().trims(),
                  contentOf(asked.dest(), listings),
                  asked.separate(),
                  catalog.revisionsOf(
                      asked.bindings().stream().map(each -> each.current().entry().id()).toList()),
                  asked.forced(),
                  !asked.rule().givesNumbers());
          Set<Integer> joined = asked.separate() ? Set.of() : begin.seen().keySet();
          var _ =
              collections
                  .joins()
                  .make(catalog, joined, () -> collections.give(begin, requester))
                  .join();
          return new Reindex(collections, listings, asked, begin, new AtomicBoolean());
        });
  }

  private static BeginCopy.Content contentOf(IndexBinding target, Listings listings) {
    if (!Matches.allOf(target).first(1).isEmpty()) {
      return BeginCopy.Content.DOCUMENTS;
    }
    var deletions = new AtomicBoolean();
    ListedDocuments.eachPage(
        listings,
        target.first().spec(),
        Listings.Changes.ALL,
        Retries::new,
        () -> !deletions.get(),
        changes -> {
          if (changes.stream().anyMatch(change -> change.action() != Action.TAKEDOWN)) {
            deletions.set(true);
          }
        });
    return deletions.get() ? BeginCopy.Content.DELETIONS : BeginCopy.Content.NOTHING;
  }

  void run(JobProgress job) {
    asked.sources().forEach(source -> job.expect(source.count()));
    if (!collections.awaitSettled(begun.ids(), TERMS).join()) {
      throw CatchUp.unavailable(
          "[%s] is still taking in the takedowns of its lineage".formatted(asked.target().name()));
    }
    if (!collections.publish(begun.ids(), TERMS).join()) {
      throw CatchUp.unavailable(
          "a shard of [%s] or its source has no majority in reach"
              .formatted(asked.target().name()));
    }
    asked.sources().forEach(source -> compareWithRivals(source, job));
    List<Integer> order = asked.rule().inOrder(collections.catalog(), begun.sources());
    asked.sources().stream()
        .sorted(Comparator.comparingInt(source -> order.indexOf(idOf(source))))
        .forEach(source -> copy(source, job));
    for (int source : job.hasStopped() || leftAnyOut.get() ? List.<Integer>of() : begun.sources()) {
      var finish =
          new AdvanceCopy(source, begun.target(), AdvanceCopy.Step.FINISH, begun.run().token());
      var _ = collections.give(finish, Requester.INSIDE).join();
    }
  }

  /** No order of copying is right for an id in which they differ, so that is a conflict. */
  private void compareWithRivals(Matches source, JobProgress job) {
    List<Integer> rivals =
        new SourceOrder(collections.catalog(), begun.sources()).rivalsOf(idOf(source));
    DocumentCopier.Listener listener =
        (id, cause) -> {
          leftAnyOut.set(true);
          job.fail(asked.target().name(), id, cause);
        };
    for (int rival : rivals) {
      ListedDocuments.eachPage(
          listings,
          source.index().spec(),
          Listings.Changes.ALL,
          job::retries,
          () -> !job.hasStopped(),
          changes ->
              new DocumentCopier(
                      DocumentCopier.allOf(collections, rival),
                      source.binding(),
                      () -> SourceOrder::requireAlike,
                      listener,
                      job.retries())
                  .compare(changes.stream().map(change -> change.key().id()).toList()));
    }
  }

  private void copy(Matches source, JobProgress job) {
    int tries = edgeFrom(source).whole() ? 1 : TRIES_TO_LEVEL_FOR_A_PART;
    if (IntStream.range(0, tries).noneMatch(_ -> CatchUp.level(listings, source.index().spec()))) {
      var _ =
          collections
              .give(AdvanceCopy.of(edgeFrom(source), AdvanceCopy.Step.DOUBT), Requester.INSIDE)
              .join();
    }
    DocumentSource all = DocumentSource.of(() -> source.binding().current().documents());
    if (asked.selection() != Copy.Run.EVERYTHING) {
      source.walk(
          asked.batchSize(),
          job,
          ids -> copier(source, new MatchReader(source, job), job).copy(ids));
      // In a separate lineage, a record could keep out an unrelated document of the same id.
      if (!asked.separate() || begun.content() != BeginCopy.Content.DOCUMENTS) {
        copyDeletions(source.index().spec(), () -> copier(source, all, job).onlyDeletions(), job);
      }
      return;
    }
    new ListedDocuments(listings, source.binding(), job)
        .walk(asked.batchSize(), changes -> copier(source, all, job).copyListed(changes));
  }

  /** No search finds them, and no query can tell which of them it would have matched. */
  private void copyDeletions(
      CollectionSpec source, Supplier<DocumentCopier> copiers, JobProgress job) {
    ListedDocuments.eachPage(
        listings,
        source,
        Listings.Changes.DELETIONS,
        job::retries,
        () -> !job.hasStopped(),
        changes -> copiers.get().copyListed(changes));
  }

  private DocumentCopier copier(Matches source, DocumentSource reader, JobProgress job) {
    var listener =
        new DocumentCopier.Listener() {
          @Override
          public void done(Change original, JobProgress.Count how) {
            if (original.action() == Action.PUT) {
              job.count(how);
            }
          }

          @Override
          public void failed(String id, ApiException cause) {
            job.fail(asked.target().name(), id, cause);
          }
        };
    return new DocumentCopier(
        reader,
        asked.dest(),
        () ->
            asked.rule().along(collections.catalog(), edgeFrom(source), () -> leftAnyOut.set(true)),
        listener,
        job.retries());
  }

  private Copy edgeFrom(Matches source) {
    Copy edge = collections.catalog().copies().edge(idOf(source), begun.target());
    if (edge == null || edge.stopped() > asked.target().entry().revision()) {
      throw IndexBinding.changed(
          asked.target().name(), "an alias change has overtaken this reindex");
    }
    return edge;
  }

  private static int idOf(Matches source) {
    return source.index().entry().id();
  }
}
