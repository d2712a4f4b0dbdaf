package quillstone.scatter.census;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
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
import quillstone.model.search.Vocabulary;
import quillstone.model.search.WordCounts;
import quillstone.scatter.census.CensusMessage.Reply;
import quillstone.scatter.census.CensusMessage.Request;
import quillstone.scatter.dispatch.Dispatcher;

/**
 * One coordinator's copy of one collection's table. While queries come, it asks for each slice that
 * is due: of the coordinator whose turn that slice is, or of the next if that one does not answer.
 * So they need not agree on anything, and two that disagree only count a slice twice. Owned by its
 * loop.
 */
public final class CommonWords {
  /**
   * A term's holders on all shards.
   *
   * @param totals its field's, at about the same time
   * @param countedNanos when they were counted, or earlier
   * @param agreed the same for all words, and on all coordinators but for a moment
   */
  public record Count(
      long holders, Statistics.Field totals, long countedNanos, @Nullable Totals agreed) {}

  /** A field's totals on all shards, and when they were counted, or earlier. */
  public record Totals(Statistics.Field totals, long countedNanos) {}

  /** A smaller collection changes too quickly for its size, and its surveys are cheap. */
  private static final long MIN_DOCUMENTS = 50_000;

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
  private final @Nullable Census[] table = new Census[Vocabulary.SLICES];
  private final @Nullable Pursuit[] pursuits = new Pursuit[Vocabulary.SLICES];
  private final ShardSet collection;
  private final AtomicInteger allWords;
  private int words;
  private Map<String, Statistics.Field> totals = Map.of();
  private List<NodeId> takers = List.of();
  private int queries;
  private long firstQueryNanos;
  private long wantedUntilNanos;
  private boolean polling;

  /** It keeps its own words counted in {@code allWords}. */
  CommonWords(
      ShardSet collection,
      Loop loop,
      Network network,
      Supplier<ShardMap> maps,
      Dispatcher dispatcher,
      EvidenceSource evidence,
      AtomicInteger allWords) {
    this.collection = collection;
    this.allWords = allWords;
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
            table,
            () -> Math.min(takers.size(), Vocabulary.SLICES));
    firstQueryNanos = loop.nanos();
    wantedUntilNanos = firstQueryNanos;
  }

  /** Null if the term is not in the table. The caller judges whether the count is too old. */
  public @Nullable Count find(Query.Term term) {
    var word = new BytesRef(term.text());
    Census census = table[Vocabulary.sliceOf(word)];
    WordCounts counts = census == null ? null : census.fields().get(term.field());
    if (census == null || counts == null) {
      return null;
    }
    int index = census.words().indexOf(word);
    return index < 0
        ? null
        : new Count(
            counts.holders()[index],
            counts.totals(),
            census.countedNanos(),
            agreedTotals(term.field()));
  }

  private @Nullable Totals agreedTotals(String field) {
    for (Census census : table) {
      WordCounts counts = census == null ? null : census.fields().get(field);
      if (census != null && counts != null) {
        return new Totals(counts.totals(), census.countedNanos());
      }
    }
    return null;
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
    if (queries >= MIN_QUERIES && documents(totals) >= MIN_DOCUMENTS) {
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
    boolean wanted = wantedUntilNanos - nowNanos > 0 && documents(totals) >= MIN_DOCUMENTS;
    List<NodeId> coordinators =
        maps.get().members().stream().filter(m -> m.has(Role.COORDINATOR)).map(Member::id).toList();
    takers = coordinators.isEmpty() ? List.of(self) : coordinators;
    for (int slice = 0; slice < table.length; slice++) {
      Census census = table[slice];
      if (census != null && nowNanos - census.countedNanos() > KEPT_NANOS) {
        table[slice] = null;
      }
      if (wanted && (census == null || census.isDue(totals, nowNanos))) {
        pursue(slice, nowNanos);
      } else {
        pursuits[slice] = null;
      }
    }
    int wordsNow =
        Arrays.stream(table).mapToInt(each -> each == null ? 0 : each.words().size()).sum();
    allWords.addAndGet(wordsNow - words);
    words = wordsNow;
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
    if (asked.equals(self)) {
      pursuit.awaited = !taker.take(slice, documents(totals));
    } else {
      port.send(asked, new Request(pursuit.id, collection, slice, new LinkedHashMap<>(totals)));
    }
  }

  void receive(NodeId from, CensusMessage message) {
    switch (message) {
      case Request request -> serve(from, request);
      case Reply reply -> adopt(reply);
    }
  }

  private void serve(NodeId asker, Request request) {
    long nowNanos = loop.nanos();
    Census census = table[request.slice()];
    if (census != null && !census.isDue(request.totals(), nowNanos)) {
      port.send(
          asker, new Reply(request.id(), collection, request.slice(), census.shifted(-nowNanos)));
    } else if (taker.take(request.slice(), documents(request.totals()))) {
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
        table[reply.slice()] = reply.census().shifted(pursuit.askedNanos);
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
