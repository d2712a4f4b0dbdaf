package quillstone.records.erasure;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quillstone.api.document.Receipt;
import quillstone.control.state.ClusterState;
import quillstone.control.state.Memberships;
import quillstone.control.state.UnpurgedShards;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Change;
import quillstone.model.document.Documents;
import quillstone.model.document.Key;
import quillstone.model.document.Outcome;
import quillstone.model.document.Write;
import quillstone.model.runtime.Loop;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.schema.Standby;
import quillstone.records.lineage.ClearedShards;
import quillstone.records.lineage.MemberCalls;
import quillstone.records.lineage.RivalReceipts;
import quillstone.records.lineage.StandbyLinks;

/**
 * Writes <em>erased</em> into the receipts of one round of the {@link Registrar}. In a lineage of
 * several collections that waits until the text is gone from all, and it first takes the id down in
 * any that an interrupted takedown did not reach. It first gives them to the lineage's standbys
 * too, since no sweep looks at an erased one. Its steps run on the loop.
 */
final class ReceiptAmender {
  private static final long WRITE_NANOS = TimeUnit.SECONDS.toNanos(20);
  private static final long OFFSITE_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final int RECEIPTS_PER_WRITE = 250;

  /** Of each lineage. Replicas report the first ids too, so the members' lists overlap. */
  private static final int MAX_SHARED_IDS = 50_000;

  /** What a round writes into the receipts of one lineage. */
  private record Closing(Instant erased, @Nullable ShardSet cleared) {}

  private final Loop loop;
  private final Function<CollectionEntry, Documents> documents;
  private final StandbyLinks links;

  /** The standbys that have failed in this round. */
  private final Set<Standby> silent = new HashSet<>();

  /** By lineage and id, the members whose text is gone. */
  private final Map<Integer, TreeMap<String, Set<Integer>>> shared = new TreeMap<>();

  private long amended;

  ReceiptAmender(Loop loop, Function<CollectionEntry, Documents> documents, StandbyLinks links) {
    this.links = links;
    this.loop = loop;
    this.documents = documents;
  }

  long amended() {
    return amended;
  }

  boolean hasShared() {
    return !shared.isEmpty();
  }

  /** Takes keys whose text is gone from their own shards, by a state that was read since. */
  CompletableFuture<Void> take(
      List<Key> keys, ClusterState state, ShardSet unexamined, Instant erased) {
    CompletableFuture<Void> steps = completedFuture(null);
    for (CollectionEntry collection : state.catalog().entries()) {
      List<String> ids =
          keys.stream()
              .filter(key -> collection.shards().contains(key.shard()))
              .map(Key::id)
              .toList();
      if (ids.isEmpty() || !isReady(collection.lineage(), state, unexamined)) {
        continue;
      }
      if (state.catalog().membersOf(collection.lineage()).size() == 1) {
        steps =
            steps.thenCompose(
                _ ->
                    amend(
                        List.of(collection),
                        state.catalog().standbysOf(collection.id()),
                        ids,
                        (_, _) -> true,
                        new Closing(erased, ClearedShards.in(state, collection.lineage()))));
      } else {
        var clean = shared.computeIfAbsent(collection.lineage(), _ -> new TreeMap<>());
        ids.forEach(id -> clean.computeIfAbsent(id, _ -> new HashSet<>()).add(collection.id()));
        while (clean.size() > MAX_SHARED_IDS) {
          clean.pollLastEntry();
        }
      }
    }
    return steps;
  }

  /** Amends what the lineages of several members have gathered, by a state that was read since. */
  CompletableFuture<Void> finishShared(ClusterState state, ShardSet unexamined, Instant erased) {
    CompletableFuture<Void> steps = completedFuture(null);
    for (var lineage : shared.entrySet()) {
      if (isReady(lineage.getKey(), state, unexamined)) {
        Map<String, Set<Integer>> clean = lineage.getValue();
        steps =
            steps.thenCompose(
                _ ->
                    amend(
                        state.catalog().membersOf(lineage.getKey()),
                        state.catalog().offsite().standbysOf(lineage.getKey()),
                        List.copyOf(clean.keySet()),
                        (member, id) -> clean.getOrDefault(id, Set.of()).contains(member.id()),
                        new Closing(erased, ClearedShards.in(state, lineage.getKey()))));
      }
    }
    return steps;
  }

  /** An unsettled lineage may have a deleted member that is still on the disks. */
  private static boolean isReady(int lineage, ClusterState state, ShardSet unexamined) {
    return !state.catalog().unsettled().contains(lineage)
        && UnpurgedShards.of(lineage, state, unexamined).isEmpty();
  }

  /**
   * Reads each receipt from a majority, since one replica's may have lost to an overlapping one.
   */
  private CompletableFuture<Void> amend(
      List<CollectionEntry> members,
      List<Standby> standbys,
      List<String> ids,
      BiPredicate<CollectionEntry, String> isClean,
      Closing closing) {
    if (ids.isEmpty() || standbys.stream().anyMatch(silent::contains)) {
      return completedFuture(null);
    }
    List<String> some =
        ids.subList(0, MemberCalls.idsPerRead(members, Math.min(ids.size(), RECEIPTS_PER_WRITE)));
    return MemberCalls.toEach(
            members,
            _ -> some,
            (member, left) -> documents.apply(member).getWithoutSources(left, WRITE_NANOS))
        .thenComposeAsync(
            reads -> {
              var writes = new LinkedHashMap<CollectionEntry, List<Write>>();
              for (int i = 0; i < some.size(); i++) {
                int place = i;
                plan(
                    members,
                    reads.stream().map(read -> read.get(place)).toList(),
                    isClean,
                    closing,
                    writes);
              }
              return writeOnceOffsite(writes, standbys);
            },
            loop)
        .thenComposeAsync(
            _ -> amend(members, standbys, ids.subList(some.size(), ids.size()), isClean, closing),
            loop);
  }

  /** Adds what one id needs, given what each member has of it. */
  private static void plan(
      List<CollectionEntry> members,
      List<Outcome> read,
      BiPredicate<CollectionEntry, String> isClean,
      Closing closing,
      Map<CollectionEntry, List<Write>> writes) {
    List<Change> held =
        read.stream()
            .flatMap(
                outcome ->
                    outcome instanceof Outcome.Found(Change change)
                        ? Stream.of(change)
                        : Stream.empty())
            .toList();
    Change takedown =
        held.stream().filter(change -> change.version().takenDown()).findFirst().orElse(null);
    if (takedown == null || held.size() < members.size()) {
      return;
    }
    String id = takedown.key().id();
    // A closed receipt gives way to none, and would replace the one that its rival had left.
    Map<CollectionEntry, Write> rivals = replacementsAmong(members, held);
    boolean gone =
        rivals.isEmpty()
            && IntStream.range(0, held.size())
                .allMatch(
                    i ->
                        held.get(i).version().takenDown()
                            && (saysErased(held.get(i)) || isClean.test(members.get(i), id)));
    ShardSet all = ShardSet.unionOf(members, CollectionEntry::shards);
    for (int i = 0; i < held.size(); i++) {
      Change own = held.get(i);
      Write write = rivals.get(members.get(i));
      if (!own.version().takenDown()) {
        write = RivalReceipts.copyOf(takedown);
      } else if (gone && (!saysErased(own) || isOutgrown(own, all, members.size()))) {
        Receipt closed = Receipt.parse(own.body()).withErased(closing.erased);
        write = ClearedShards.replacing(own, closed, closing.cleared);
      }
      if (write != null) {
        writes.computeIfAbsent(members.get(i), _ -> new ArrayList<>()).add(write);
      }
    }
  }

  private static Map<CollectionEntry, Write> replacementsAmong(
      List<CollectionEntry> members, List<Change> held) {
    var takedowns = new HashMap<Integer, Change>();
    for (int i = 0; i < held.size(); i++) {
      if (held.get(i).version().takenDown()) {
        takedowns.put(members.get(i).id(), held.get(i));
      }
    }
    return RivalReceipts.replacements(Memberships.of(members), takedowns);
  }

  /** Whether a member has joined since it was closed, for which it does not speak yet. */
  private static boolean isOutgrown(Change closed, ShardSet all, int members) {
    return members > 1 && !ClearedShards.of(closed).containsAll(all);
  }

  private CompletableFuture<Void> writeOnceOffsite(
      Map<CollectionEntry, List<Write>> writes, List<Standby> standbys) {
    List<Write> all = writes.values().stream().flatMap(List::stream).toList();
    return links
        .giveAll(standbys, all, OFFSITE_NANOS)
        .thenComposeAsync(
            obstacle -> {
              if (obstacle.isPresent()) {
                silent.addAll(standbys);
                return completedFuture(null);
              }
              return CompletableFuture.allOf(
                  writes.entrySet().stream()
                      .map(each -> write(each.getKey(), each.getValue()))
                      .toArray(CompletableFuture<?>[]::new));
            },
            loop);
  }

  private CompletableFuture<Void> write(CollectionEntry member, List<Write> writes) {
    return documents
        .apply(member)
        .write(writes, WRITE_NANOS)
        .thenAcceptAsync(
            outcomes ->
                amended +=
                    outcomes.stream()
                        .filter(
                            outcome ->
                                outcome instanceof Outcome.Written done
                                    && done.head().version().hasClosedReceipt())
                        .count(),
            loop);
  }

  private static boolean saysErased(Change takedown) {
    return takedown.version().hasClosedReceipt();
  }
}
