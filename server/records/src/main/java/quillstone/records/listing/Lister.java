package quillstone.records.listing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import quillstone.control.shards.Group;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.ShardMap;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Change;
import quillstone.model.document.Head;
import quillstone.model.document.Key;
import quillstone.model.freshness.Evidence;
import quillstone.model.freshness.EvidenceSource;
import quillstone.model.runtime.Loop;
import quillstone.model.runtime.Network;
import quillstone.records.listing.Messages.Answer;
import quillstone.records.listing.Messages.Ask;

/** Asks a shard's replicas for a page, one after another, until one gives it. Owned by the loop. */
public final class Lister implements Listings {
  private static final long ATTEMPT_NANOS = SECONDS.toNanos(1);
  private static final long PAUSE_NANOS = MILLISECONDS.toNanos(50);
  static final long LEVEL_NANOS = SECONDS.toNanos(2);
  private static final long GIVE_UP_NANOS = SECONDS.toNanos(10);

  /** A page takes in further shards until it is this long, or this old. */
  private static final int ENOUGH_CHANGES = 1000;

  private static final long ENOUGH_NANOS = SECONDS.toNanos(1);

  /** Pages being read at once, each of which holds a few megabytes. */
  private static final int MAX_WALKS = 64;

  private final Loop loop;
  private final Network.Port<Ask> port;
  private final Supplier<ShardMap> map;
  private final EvidenceSource evidence;
  private final Map<Long, Walk> asking = new HashMap<>();

  /** When each node last let a request go unanswered. */
  private final Map<NodeId, Long> silentNanos = new HashMap<>();

  private Lister(Loop loop, Network network, Supplier<ShardMap> map, EvidenceSource evidence) {
    this.loop = loop;
    this.port = network.port(Messages.ASK);
    this.map = map;
    this.evidence = evidence;
  }

  public static Lister start(
      Loop loop, Network network, Supplier<ShardMap> map, EvidenceSource evidence) {
    var lister = new Lister(loop, network, map, evidence);
    network.listen(Messages.ANSWER, loop, lister::receive);
    return lister;
  }

  @Override
  public CompletableFuture<Page> page(
      Selection selection, Key after, int endShard, KnownVersions known) {
    return start(new Walk(selection, endShard, Changes.ALL, false, known), after);
  }

  @Override
  public CompletableFuture<Page> changed(Changes wanted, Key after) {
    return start(
        new Walk(Selection.EVERYTHING, after.shard() + 1, wanted, false, KnownVersions.NONE),
        after);
  }

  @Override
  public CompletableFuture<Page> openTakedowns(Key after) {
    return start(
        new Walk(Selection.TAKEDOWNS, after.shard() + 1, Changes.ALL, true, KnownVersions.NONE),
        after);
  }

  @Override
  public CompletableFuture<Boolean> level(int shard) {
    return CompletableFuture.allOf(
            IntStream.range(0, Group.REPLICAS)
                .mapToObj(
                    replica -> {
                      var walk =
                          new Walk(
                              Selection.TAKEDOWNS,
                              shard + 1,
                              Changes.ALL,
                              false,
                              KnownVersions.NONE);
                      walk.levelled = replica;
                      return start(walk, new Key(shard, ""));
                    })
                .toArray(CompletableFuture<?>[]::new))
        .handle((_, failure) -> failure == null);
  }

  private CompletableFuture<Page> start(Walk walk, Key after) {
    loop.execute(
        () -> {
          if (asking.size() < MAX_WALKS) {
            walk.readAfter(after);
          } else {
            walk.result.completeExceptionally(new RejectedExecutionException("too many listings"));
          }
        });
    return walk.result;
  }

  private void receive(NodeId from, Answer answer) {
    silentNanos.remove(from);
    Walk walk = asking.get(answer.id());
    if (walk != null) {
      walk.answered(answer);
    }
  }

  /** The shard's replicas, starting at a different one for each shard, and silent ones last. */
  private List<NodeId> replicasOf(int shard) {
    silentNanos.values().removeIf(since -> loop.nanos() - since > GIVE_UP_NANOS);
    var nodes = new ArrayList<NodeId>();
    map.get().copysets().stream()
        .filter(copyset -> copyset.shards().contains(shard))
        .forEach(copyset -> nodes.addAll(copyset.nodes()));
    Collections.rotate(nodes, shard);
    nodes.sort(Comparator.comparing(silentNanos::containsKey));
    return nodes;
  }

  /** The work on one page. A request keeps its id, so that a slow replica's answer still counts. */
  private final class Walk {
    final CompletableFuture<Page> result = new CompletableFuture<>();
    private final Selection selection;
    private final int endShard;
    private final Changes wanted;
    private final boolean onlyOpen;
    private final KnownVersions known;
    private final List<Head> passed = new ArrayList<>();
    private final long startNanos = loop.nanos();
    private final List<Change> found = new ArrayList<>();
    private final ArrayDeque<NodeId> untried = new ArrayDeque<>();
    private Key after = START;
    private long id;
    private long askedNanos;

    /** The one replica, in order of name, that is to level with its peers, or -1. */
    private int levelled = -1;

    private Loop.Timer timer = () -> {};

    /** Begun at a decline of this page. Without peers, only the marks can prove a replica. */
    private @Nullable CompletableFuture<Evidence> patientRead;

    /** What the last such read has brought, if that was the marks. */
    private @Nullable Evidence lateMarks;

    Walk(Selection selection, int endShard, Changes wanted, boolean onlyOpen, KnownVersions known) {
      this.onlyOpen = onlyOpen;
      this.wanted = wanted;
      this.known = known;
      this.selection = selection;
      this.endShard = endShard;
    }

    void readAfter(Key key) {
      after = key;
      id = loop.random().nextLong();
      askedNanos = loop.nanos();
      untried.clear();
      patientRead = null;
      lateMarks = null;
      asking.put(id, this);
      attempt();
    }

    void answered(Answer answer) {
      timer.cancel();
      Page page = answer.page();
      if (page == null) {
        if (patientRead == null || patientRead.isDone()) {
          readPatiently();
        }
        timer = loop.schedule(untried.isEmpty() ? PAUSE_NANOS : 0, this::attempt);
        return;
      }
      asking.remove(id);
      found.addAll(page.changes());
      passed.addAll(page.known());
      var nextShard = new Key(after.shard() + 1, "");
      if (page.next() != null || nextShard.shard() == endShard) {
        result.complete(new Page(found, page.next(), passed));
      } else if (found.size() >= ENOUGH_CHANGES || loop.nanos() - startNanos >= ENOUGH_NANOS) {
        result.complete(new Page(found, nextShard, passed));
      } else {
        readAfter(nextShard);
      }
    }

    private void readPatiently() {
      long asked = id;
      patientRead = evidence.gatherPatiently();
      loop.when(
          patientRead,
          read -> {
            if (asked == id) {
              lateMarks = read instanceof Evidence.ByMarks ? read : null;
            }
          },
          _ -> {});
    }

    private void attempt() {
      if (untried.isEmpty()) {
        List<NodeId> replicas = replicasOf(after.shard());
        untried.addAll(
            levelled < 0 ? replicas : replicas.stream().sorted().skip(levelled).limit(1).toList());
      }
      // A shard has no replicas once its collection is gone.
      if (untried.isEmpty()
          || loop.nanos() - askedNanos >= (levelled < 0 ? GIVE_UP_NANOS : LEVEL_NANOS)) {
        asking.remove(id);
        result.completeExceptionally(new UnavailableException(after.shard()));
        return;
      }
      NodeId node = untried.remove();
      long asked = id;
      Key key = after;
      loop.when(
          lateMarks == null ? evidence.gather() : CompletableFuture.completedFuture(lateMarks),
          marks ->
              port.send(
                  node,
                  new Ask(
                      asked,
                      selection,
                      key,
                      known,
                      marks.about(ShardSet.of(key.shard())),
                      wanted.sinceView(),
                      onlyOpen,
                      wanted.notFrom() < 0 ? null : wanted.notFrom(),
                      levelled >= 0,
                      wanted.onlyDeletions())),
          _ -> {});
      timer =
          loop.schedule(
              ATTEMPT_NANOS,
              () -> {
                silentNanos.put(node, loop.nanos());
                attempt();
              });
    }
  }
}
