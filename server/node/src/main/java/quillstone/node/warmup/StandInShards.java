package quillstone.node.warmup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Stamp;
import quillstone.model.freshness.Evidence;
import quillstone.model.freshness.Prover;
import quillstone.model.search.FacetCounts;
import quillstone.model.search.Finding;
import quillstone.model.search.Hit;
import quillstone.model.search.Query;
import quillstone.model.search.Search;
import quillstone.model.search.Statistics;
import quillstone.model.search.Task;
import quillstone.model.search.Value;
import quillstone.model.store.ShardSearcher;

/**
 * Shards of one document each, which matches every query. They misbehave in turn, since compiled
 * code that has never met a slow shard is thrown away at the first. Owned by the leaves' loop.
 */
final class StandInShards implements Prover, ShardSearcher {
  static final String SOURCE = "{\"title\":\"A filing\",\"published\":\"2020-03-01\"}";

  private static final Stamp STAMP = new Stamp(1, 1, 1);
  private static final int JOBS_PER_SLOW_SHARD = 11;
  private static final int BATCHES_PER_FAILED_PROOF = 13;

  /** A search with less time than this gets no answer from the first shard, and ends partial. */
  private static final long HURRY_NANOS = MILLISECONDS.toNanos(10);

  private int batches;
  private int jobs;

  @Override
  public void prove(ShardSet shards, Evidence evidence, long patienceNanos, Verdict verdict) {
    if (++batches % BATCHES_PER_FAILED_PROOF == 0) {
      ShardSet behind = ShardSet.of(shards.next(0));
      verdict.unproven(behind);
      verdict.fresh(shards.minus(behind));
    } else {
      verdict.fresh(shards);
    }
  }

  @Override
  public void search(List<? extends Job> batch) {
    for (Job job : batch) {
      ShardSet shards = job.shards();
      if (job.remainingNanos() < HURRY_NANOS) {
        shards = shards.minus(ShardSet.of(0));
      } else if (++jobs % JOBS_PER_SLOW_SHARD == 0 && shards.size() > 1) {
        shards = shards.minus(ShardSet.of(shards.next(0)));
      }
      if (!shards.isEmpty()) {
        job.spent(shards, shards.size());
        job.answer(shards, find(job.task(), shards));
      }
    }
  }

  private static Finding find(Task task, ShardSet shards) {
    return switch (task) {
      case Task.Measure(List<Query.Term> terms) -> measure(terms, shards.size());
      case Task.Rank rank -> rank(rank, shards);
      case Task.Read read -> read(read, shards);
      case Task.Expand _, Task.Tally _ -> Finding.empty(task);
    };
  }

  private static Finding measure(List<Query.Term> terms, long shards) {
    var fields = new LinkedHashMap<String, Statistics.Field>();
    var frequencies = new LinkedHashMap<Query.Term, Long>();
    for (Query.Term term : terms) {
      // As many as a real shard has, so that the coordinator keeps the numbers for a while.
      fields.put(term.field(), new Statistics.Field(10_000 * shards, 1_000_000 * shards));
      frequencies.put(term, shards);
    }
    return new Finding.Measured(new Statistics(fields, frequencies));
  }

  private static Finding rank(Task.Rank rank, ShardSet shards) {
    Search search = rank.search();
    List<Hit> hits =
        shards.stream()
            .mapToObj(shard -> hit(search, shard))
            .filter(hit -> rank.floor().admits(hit.score(), hit.id()))
            .limit(search.limit())
            .toList();
    var buckets = FacetCounts.of(Map.of(new Value.Numeric(0), (long) shards.size()));
    return new Finding.Ranked(
        hits, shards.size(), true, Collections.nCopies(search.facets().size(), buckets));
  }

  private static Finding read(Task.Read read, ShardSet shards) {
    Search search = Search.top(read.query(), read.keys().size(), read.fetch().ofFirst(0));
    return Finding.Ranked.of(
        read.keys().stream()
            .filter(key -> shards.contains(key.shard()))
            .map(key -> hit(search, key.shard()))
            .toList());
  }

  /** Hits are in the order of their shards, by score and by id alike. */
  private static Hit hit(Search search, int shard) {
    return new Hit(
        shard,
        "filing-" + (1000 + shard),
        1,
        100f / (7 + shard),
        Collections.nCopies(search.sort().size(), new Value.Numeric(0)),
        SOURCE.getBytes(UTF_8),
        search.fetch().highlights().isEmpty()
            ? Map.of()
            : Map.of("body", List.of("a <em>sealed</em> record")),
        shard < search.fetch().firstHits() ? null : STAMP,
        null,
        null,
        false);
  }
}
