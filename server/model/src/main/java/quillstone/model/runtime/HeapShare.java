package quillstone.model.runtime;

import static quillstone.model.cluster.Role.COORDINATOR;
import static quillstone.model.cluster.Role.DATA;
import static quillstone.model.cluster.Role.RELAY;
import static quillstone.model.runtime.HeapShare.Kind.CACHE;
import static quillstone.model.runtime.HeapShare.Kind.INBOUND;
import static quillstone.model.runtime.HeapShare.Kind.PASSING;
import static quillstone.model.runtime.HeapShare.Kind.STANDING;

import java.util.Set;
import quillstone.model.cluster.Role;

/**
 * The table of a node's heap, in 256ths. Each row has a part of its <em>own</em>, and borrows
 * whatever it holds beyond that from one reserve, up to its <em>most</em>. The own parts and the
 * reserve are fifteen sixteenths of the heap: see {@link HeapPlan}.
 *
 * <p>Whatever grows with requests or data needs a row here, and counts its bytes in an {@link
 * Allowance} of that row. Small requests live on the own parts, so large ones never shut them out.
 */
public enum HeapShare {
  /** Every index's mapping. The controllers keep them within a sixth of the smallest heap. */
  MAPPINGS(STANDING, 43, 43),
  /** Open segments, and each shard's totals. */
  SEGMENTS(STANDING, 46, 46, DATA),

  /** Built analyzers that no mapping uses at present. */
  SPARE_ANALYZERS(CACHE, 4, 4),
  DOCUMENT_ANALYZERS(CACHE, 2, 2, DATA),
  OPEN_FIELDS(CACHE, 4, 4, DATA),
  /** Each document's bucket. */
  BUCKET_TABLES(CACHE, 4, 4, DATA),
  /** The remembered rankings of repeated queries. */
  RANKINGS(CACHE, 2, 2, DATA),
  /** What snippets remember of words. */
  WORD_SIGNATURES(CACHE, 3, 3, DATA),
  /** The log's ids and versions, which peers follow. The disk has them too. */
  HISTORY(CACHE, 8, 8, DATA),
  WORD_TABLES(CACHE, 18, 18, COORDINATOR),
  TERM_STATISTICS(CACHE, 4, 4, COORDINATOR),

  CONTROL_LINKS(INBOUND, 2, 2),
  SEARCH_LINKS(PASSING, 1, 6),
  BULK_LINKS(INBOUND, 1, 10),
  /** Large messages that have arrived, and wait for their loop. */
  RECEIVED(INBOUND, 0, 32),

  /**
   * Requests' bodies, from the socket until they are answered. The coordinator bounds these same
   * bytes of a write again.
   */
  UPLOADS(INBOUND, 4, 40, COORDINATOR),
  /** Pipelined requests that have been read before their turn. */
  PIPELINES(INBOUND, 1, 4, COORDINATOR),
  /** Long JSON bodies while they are trees. */
  TREES(PASSING, 0, 60, COORDINATOR),
  /** Searches with short bodies, from when they are read until they are answered. */
  PLAIN_SEARCHES(PASSING, 1, 20, COORDINATOR),
  /** Documents that are being read by id. */
  READS(PASSING, 2, 16, COORDINATOR),
  /** Those that wait for a search to apply their alias's filter. */
  FILTERED_READS(PASSING, 0, 16, COORDINATOR),
  /** What requests about indices and nodes gather. */
  REPORTS(PASSING, 0, 32),
  /** Documents that updates are being merged into, or that their answers will show. */
  UPDATES(INBOUND, 0, 4, COORDINATOR),
  /** The pages of jobs. */
  PAGES(INBOUND, 0, 13, COORDINATOR),
  /** Their queries, which they may keep for days. */
  JOB_QUERIES(INBOUND, 0, 40, COORDINATOR),
  /** Large queries, and what searches read or list beforehand. */
  LARGE_QUERIES(PASSING, 0, 16, COORDINATOR),
  /** Large findings of shards that are being merged. */
  MERGED_FINDINGS(PASSING, 0, 6, COORDINATOR, RELAY),
  /** The hits' text of indices that wait for the search's other indices. */
  JOINED_FINDINGS(PASSING, 0, 16, COORDINATOR),
  /** The rest of what searches have found, until their results are made of it. */
  GATHERED_FINDINGS(PASSING, 0, 128, COORDINATOR),
  /** Results that wait for the rest of their {@code _msearch}. */
  WAITING_FINDINGS(PASSING, 0, 2, COORDINATOR),
  /** Answers, from their first part until their last byte has left. Searches have half. */
  RESPONSES(PASSING, 3, 32, COORDINATOR),

  /** Long queries that other nodes have sent. */
  LONG_TASKS(PASSING, 1, 16, DATA, RELAY),
  /** Text, hits and buckets of running searches. A coordinator percolates in half as much. */
  SEARCHES(PASSING, 0, 8, DATA, COORDINATOR),
  /** The same for modest ones, while large ones have taken the rest. */
  MODEST_SEARCHES(PASSING, 2, 2, DATA, COORDINATOR),
  /** Large findings that have yet to be sent. */
  UNSENT_FINDINGS(PASSING, 0, 4, DATA, RELAY),
  /** The building of a young table. */
  TABLE_BUILDS(PASSING, 0, 16, DATA),

  /** Changes that wait for the log and the index, from coordinators and from catching up. */
  INTAKE(INBOUND, 2, 16, DATA),
  /** Requests that wait for the index to be read. */
  LOOKUPS(INBOUND, 0, 12, DATA),
  /** Write buffers, with the flushed ones that searches still read. */
  WRITE_BUFFERS(INBOUND, 6, 48, DATA),
  /** The buffers of shards that are being copied to this node. */
  IMPORTS(INBOUND, 2, 16, DATA),
  /** The one heavy put that is being analyzed: two fifths. */
  HEAVY_PUT(PASSING, 0, 103, DATA),
  SMALL_MERGES(PASSING, 6, 6, DATA),
  /** Large merges, erasures and the cuts of exports. A late erasure may borrow as much again. */
  MERGES(PASSING, 0, 40, DATA);

  /** How a row's bytes come and go. */
  enum Kind {
    /** They change slowly and cannot be given up. What the row does not use adds to the reserve. */
    STANDING,
    /** It never borrows, and is smaller on a node that would otherwise have too little reserve. */
    CACHE,
    /** They are given back whatever else waits, so work that cannot be refused waits for them. */
    PASSING,
    /**
     * They may belong to writes and jobs that wait for the index, so the index must not wait for
     * them.
     */
    INBOUND
  }

  private static final int PARTS = 256;

  final Kind kind;
  private final int ownParts;
  private final int mostParts;

  @SuppressWarnings("ImmutableEnumChecker") // Set.of is immutable.
  private final Set<Role> roles;

  HeapShare(Kind kind, int ownParts, int mostParts, Role... roles) {
    this.kind = kind;
    this.ownParts = ownParts;
    this.mostParts = mostParts;
    this.roles = Set.of(roles);
  }

  /** The most that the row may hold in this process. Most rows let one last item go beyond. */
  public long bytes() {
    return HeapAccount.OF_PROCESS.plan().mostOf(this);
  }

  /** The same if the process had a heap of so much. */
  public long of(long heapBytes) {
    return HeapAccount.OF_PROCESS.plan().resized(heapBytes).mostOf(this);
  }

  long listedOwn(long heapBytes) {
    return heapBytes / PARTS * ownParts;
  }

  long listedMost(long heapBytes) {
    return heapBytes / PARTS * mostParts;
  }

  /** What is its own of so much of the row's most. */
  long ownOf(long limitBytes) {
    return limitBytes / mostParts * ownParts;
  }

  /** Each of its roles has the row to itself. One that names no role is every node's. */
  long countAmong(Set<Role> ofNode) {
    return roles.isEmpty() ? 1 : roles.stream().filter(ofNode::contains).count();
  }
}
