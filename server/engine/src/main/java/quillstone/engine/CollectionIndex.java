package quillstone.engine;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Change;
import quillstone.model.document.Head;
import quillstone.model.document.Key;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Finding;
import quillstone.model.search.Task;
import quillstone.model.store.ShardExport;
import quillstone.model.store.ShardSearcher.Job;
import quillstone.search.SnapshotSearcher;
import quillstone.store.SegmentStore;

/**
 * One collection's store and searcher on a node. They count its shards from 0, and this translates
 * to and from the cluster's numbers. For the first collection that changes and copies nothing.
 */
record CollectionIndex(
    CollectionSpec spec, ShardSet shards, SegmentStore store, SnapshotSearcher searcher) {
  /** Takes on the fields that the mapping has gained. */
  void extend(Mapping later) {
    store.extend(later);
    if (contradicts(later)) {
      // No search will read what it indexes, and a put that waited would hold up the node's log.
      store.extend(store.mapping().paddedTo(later.added().size()));
    }
    searcher.extend(store.mapping());
  }

  /** Whether the controllers have lost fields that the store has, and added others since. */
  boolean contradicts(Mapping theirs) {
    return !store.mapping().continues(theirs);
  }

  /** Those of the shards that are this collection's, as its store numbers them. */
  ShardSet inward(ShardSet some) {
    return some.intersect(shards).shifted(-spec.firstShard());
  }

  int inward(int shard) {
    return shard - spec.firstShard();
  }

  ShardExport outward(ShardExport own) {
    return new ShardExport() {
      @Override
      public Contents contents() {
        Contents inner = own.contents();
        return new Contents(outward(inner.shards()), inner.bytes(), inner.erasureBytes());
      }

      @Override
      public CompletableFuture<Piece> next() {
        return own.next();
      }

      @Override
      public void close() {
        own.close();
      }
    };
  }

  ShardSet outward(ShardSet own) {
    return own.shifted(spec.firstShard());
  }

  List<Key> inwardKeys(List<Key> keys) {
    return shift(keys, -spec.firstShard(), Key::shifted);
  }

  List<Change> inwardChanges(List<Change> changes) {
    return shift(changes, -spec.firstShard(), Change::shifted);
  }

  List<Change> outwardChanges(List<Change> changes) {
    return shift(changes, spec.firstShard(), Change::shifted);
  }

  List<Head> outwardHeads(List<Head> heads) {
    return shift(
        heads,
        spec.firstShard(),
        (head, by) -> new Head(head.key().shifted(by), head.version(), head.live()));
  }

  /** This collection's part of the job. */
  Job inward(Job job) {
    return spec.firstShard() == 0 && shards.containsAll(job.shards())
        ? job
        : new OwnPart(this, job, inward(job.shards()));
  }

  private static <T> List<T> shift(List<T> items, int by, BiFunction<T, Integer, T> shift) {
    return by == 0 ? items : items.stream().map(item -> shift.apply(item, by)).toList();
  }

  private record OwnPart(CollectionIndex index, Job job, ShardSet shards) implements Job {
    @Override
    public Task task() {
      Task task = job.task();
      return task instanceof Task.Read read
          ? new Task.Read(index.inwardKeys(read.keys()), read.fetch(), read.query())
          : task;
    }

    @Override
    public boolean abandoned() {
      return job.abandoned();
    }

    @Override
    public long remainingNanos() {
      return job.remainingNanos();
    }

    @Override
    public boolean urgent() {
      return job.urgent();
    }

    @Override
    public void computed(long nanos) {
      job.computed(nanos);
    }

    @Override
    public void spent(ShardSet searched, long nanos) {
      job.spent(index.outward(searched), nanos);
    }

    @Override
    public void answer(ShardSet covered, Finding finding) {
      job.answer(
          index.outward(covered),
          finding instanceof Finding.Ranked ranked
              ? ranked.shifted(index.spec.firstShard())
              : finding);
    }

    @Override
    public void decline(ShardSet declined) {
      job.decline(index.outward(declined));
    }
  }
}
