package quillstone.scatter.census;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import quillstone.model.cluster.FeatureVersion;
import quillstone.model.cluster.Member;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.Role;
import quillstone.model.cluster.ShardMap;
import quillstone.model.cluster.ShardSet;
import quillstone.model.freshness.EvidenceSource;
import quillstone.model.runtime.Loop;
import quillstone.model.runtime.Network;
import quillstone.model.search.Query;
import quillstone.model.search.Statistics;
import quillstone.model.search.WordCounts;
import quillstone.model.search.WordSlices;
import quillstone.scatter.census.CensusMessage.Reply;
import quillstone.scatter.census.CensusMessage.Request;
import quillstone.scatter.dispatch.Dispatcher;

/**
 * One coordinator's copy of one collection's table. While queries come, it asks for each slice that
 * is due: of the coordinator whose turn that slice is, or of the next if that one does not answer.
 * So they need not agree on anything, and two that disagree only count a slice twice. Owned by its
 * loop.
 */
public final class WordTable {
  /**
   * A term's holders on all shards.
   *
   * @param orNone whether the holders, which are then 1, may as well be 0
   * @param totals its field's, at about the same time
   * @param countedNanos when they were counted, or earlier
   * @param agreed the same for all words, and on all coordinators but for a moment
   */
  public record Count(
      long holders,
      boolean orNone,
      Statistics.Field totals,
      long countedNanos,
      @Nullable Totals agreed) {}

  /** A field's totals on all shards, and when they were counted, or earlier. */
  public record Totals(Statistics.Field totals, long countedNanos) {}

  // It is worth its cost once so many queries have come in so long, and then for a while.
  private static final int MIN_QUERIES = 20;
  private static final long QUERIES_WITHIN_NANOS = SECONDS.toNanos(10);
  private static final long WANTED_NANOS = SECONDS.toNanos(60);

  /** A census that has not been renewed is dropped, and any erased word with it. */
  private static final long KEPT_NANOS = SECONDS.toNanos(120);

  private static final long POLL_NANOS = MILLISECONDS.toNanos(500);

  /** A coordinator that has not answered for this long is passed over. */
  private static final long PATIENCE_NANOS = SECONDS.toNanos(2);

  /** The search for a slice's next census. */
  private static final class Pursuit {
    int passedOver;
    boolean awaited;
    long id;
    long askedNanos;
  }

  private final Loop loop;
  private final NodeId self;
  private final Supplier<ShardMap> maps;
  private final Network.Port<CensusMessage> port;
  private final CensusTaker taker;
  private final @Nullable Census[] table = new Census[WordSlices.COUNT];
  private final WordCounts.@Nullable Finder[] finders = new WordCounts.Finder[WordSlices.COUNT];
  private final @Nullable Pursuit[] pursuits = new Pursuit[WordSlices.COUNT];
  private final ShardSet collection;
  private final TableRoom room;
  private final long leastDocuments;
  private Map<String, Statistics.Field> totals = Map.of();
  private List<NodeId> takers = List.of();
  private int queries;
  private long firstQueryNanos;
  private long wantedUntilNanos;
  private boolean polling;

  WordTable(
      ShardSet collection,
      Loop loop,
      Network network,
      Supplier<ShardMap> maps,
      Dispatcher dispatcher,
      EvidenceSource evidence,
      TableRoom room,
      long leastDocuments) {
    this.leastDocuments = leastDocuments;
    this.collection = collection;
    this.room = room;
    this.loop = loop;
    this.maps = maps;
    self = network.self();
    port = network.port(CensusMessage.PROTOCOL);
    taker =
        new CensusTaker(
            loop,
            dispatcher,
            collection,
            evidence,
            slice -> new CensusTaker.Order(room.leastAfter(table[slice]), table[slice] == null),
            this::install,
            () -> Math.min(takers.size(), WordSlices.COUNT));
    firstQueryNanos = loop.nanos();
    wantedUntilNanos = firstQueryNanos;
  }

  /** Null if the table cannot tell. The caller judges whether the count is too old. */
  public @Nullable Count find(Query.Term term) {
    var word = new BytesRef(term.text());
    int slice = WordSlices.of(word);
    Census census = table[slice];
    int field = census == null ? -1 : census.fields().indexOf(term.field());
    if (census == null || field < 0 || word.length > WordSlices.MAX_WORD_BYTES) {
      return null;
    }
    long holders = requireNonNull(finders[slice]).holders(word, field);
    return holders < 0 && census.least() > Census.COMPLETE
        ? null
        : new Count(
            holders < 0 ? 1 : holders,
            holders < 0,
            census.totals().get(field),
            census.countedNanos(),
            agreedTotals(term.field()));
  }

  private @Nullable Totals agreedTotals(String name) {
    for (Census census : table) {
      int field = census == null ? -1 : census.fields().indexOf(name);
      if (census != null && field >= 0) {
        return new Totals(census.totals().get(field), census.countedNanos());
      }
    }
    return null;
  }

  private void install(Census census, int slice) {
    Census kept = room.exchange(table[slice], census);
    table[slice] = kept;
    finders[slice] = kept.words().new Finder();
  }

  /** An older node could not read the census's tasks, or its result. */
  private boolean isPossible() {
    return FeatureVersion.of(maps.get().members().stream()) >= FeatureVersion.WHOLE_CENSUS;
  }

  /** Hears that so many queries needed statistics, and the fields' latest totals. */
  public void noteQueries(int count, Map<String, Statistics.Field> latestTotals) {
    long nowNanos = loop.nanos();
    totals = latestTotals;
    if (nowNanos - firstQueryNanos > QUERIES_WITHIN_NANOS) {
      firstQueryNanos = nowNanos;
      queries = 0;
    }
    queries += count;
    if (queries >= MIN_QUERIES && documents(totals) >= leastDocuments) {
      wantedUntilNanos = nowNanos + WANTED_NANOS;
      queries = 0;
      startPolling();
    }
  }

  private void startPolling() {
    if (!polling) {
      polling = true;
      poll();
    }
  }

  private void poll() {
    long nowNanos = loop.nanos();
    boolean wanted =
        wantedUntilNanos - nowNanos > 0 && documents(totals) >= leastDocuments && isPossible();
    List<NodeId> coordinators =
        maps.get().members().stream().filter(m -> m.has(Role.COORDINATOR)).map(Member::id).toList();
    takers = coordinators.isEmpty() ? List.of(self) : coordinators;
    for (int slice = 0; slice < table.length; slice++) {
      Census census = table[slice];
      if (census != null && nowNanos - census.countedNanos() > KEPT_NANOS) {
        room.release(census);
        table[slice] = null;
        finders[slice] = null;
      }
      if (wanted && (census == null || census.isDue(totals, nowNanos))) {
        pursue(slice, nowNanos);
      } else {
        pursuits[slice] = null;
      }
    }
    polling = wanted || taker.isBusy() || Arrays.stream(table).anyMatch(Objects::nonNull);
    if (polling) {
      loop.schedule(POLL_NANOS, this::poll);
    }
  }

  private void pursue(int slice, long nowNanos) {
    Pursuit pursuit = pursuits[slice];
    if (pursuit == null) {
      pursuit = new Pursuit();
      pursuits[slice] = pursuit;
    } else if (pursuit.awaited && nowNanos - pursuit.askedNanos < PATIENCE_NANOS) {
      return;
    }
    pursuit.passedOver += pursuit.awaited ? 1 : 0;
    pursuit.awaited = true;
    pursuit.id = loop.random().nextLong();
    pursuit.askedNanos = nowNanos;
    NodeId asked = takers.get((slice + pursuit.passedOver) % takers.size());
    boolean own = asked.equals(self);
    if (own) {
      pursuit.awaited = !taker.take(slice);
      asked = takers.get((slice + pursuit.passedOver + 1) % takers.size());
    }
    // A coordinator that has just started need not wait for its own counting.
    if (!asked.equals(self) && (!own || table[slice] == null)) {
      port.send(
          asked, new Request(pursuit.id, collection, slice, new LinkedHashMap<>(totals), own));
    }
  }

  void receive(NodeId from, CensusMessage message) {
    switch (message) {
      case Request request -> serve(from, request);
      case Reply reply -> adopt(reply);
    }
  }

  private void serve(NodeId asker, Request request) {
    if (!isPossible()) {
      return;
    }
    long nowNanos = loop.nanos();
    Census census = table[request.slice()];
    if (census != null && !census.isDue(request.totals(), nowNanos)) {
      port.send(
          asker, new Reply(request.id(), collection, request.slice(), census.shifted(-nowNanos)));
    } else if (!request.copyOnly() && taker.take(request.slice())) {
      port.send(asker, new Reply(request.id(), collection, request.slice(), null));
      startPolling();
    }
  }

  private void adopt(Reply reply) {
    Pursuit pursuit = pursuits[reply.slice()];
    if (pursuit != null && pursuit.id == reply.id()) {
      pursuit.awaited = false;
      if (reply.census() != null) {
        // Invariant: a census never seems younger than it is. The reply was made after the request.
        install(reply.census().shifted(pursuit.askedNanos), reply.slice());
      }
    }
  }

  private static long documents(Map<String, Statistics.Field> fields) {
    long most = 1;
    for (Statistics.Field field : fields.values()) {
      most = Math.max(most, field.documents());
    }
    return most;
  }
}
