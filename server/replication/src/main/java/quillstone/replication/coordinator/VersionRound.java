package quillstone.replication.coordinator;

import static java.util.Comparator.naturalOrder;
import static java.util.Objects.requireNonNull;
import static quillstone.control.shards.Group.MAJORITY;
import static quillstone.control.shards.Group.REPLICAS;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import quillstone.model.cluster.FeatureVersion;
import quillstone.model.cluster.NodeId;
import quillstone.model.document.Change;
import quillstone.model.document.Head;
import quillstone.model.document.Key;
import quillstone.model.document.Outcome;
import quillstone.model.document.Outcome.Reason;
import quillstone.model.document.Stamp;
import quillstone.model.runtime.Loop;
import quillstone.replication.coordinator.Batcher.Batch;
import quillstone.replication.coordinator.ReadRepair.Goal;
import quillstone.replication.message.Exchanges;
import quillstone.replication.message.Exchanges.Exchange;
import quillstone.replication.message.Reply;
import quillstone.replication.message.Reply.Obstacle;
import quillstone.replication.message.Reply.VersionsRead;
import quillstone.replication.message.Request;
import quillstone.replication.message.Request.Intent;

/**
 * Reads a batch's versions from a majority, and gives its writes a stamp.
 *
 * <p>The stamp's clock is above the clocks of one majority, and a majority raises its clocks to it
 * before anything is stored. So a write that starts later gets a higher stamp, even than one that
 * was given up on and is still on its way. Both majorities answer in one view, and any restart
 * begins a higher one, so a replica may forget its clocks.
 */
final class VersionRound {
  /** A write that has waited this share of its time for busy replicas is refused. */
  private static final double BUSY_UNTIL = 0.5;

  private final Quorums quorums;
  private final Batch<Operation> batch;
  private final List<Key> keys;
  private final Intent intent;
  private final long startNanos;
  private final Map<NodeId, VersionsRead> replies = new LinkedHashMap<>();
  private final Map<NodeId, Obstacle> obstacles = new TreeMap<>();

  /** The places in the batch of the operations that have not gone on to their next step. */
  private final List<Integer> waiting = new ArrayList<>();

  /** For each operation, the place of its claim among those of the request, or -1. */
  private final int[] claimPlaces;

  private final List<Request.ExistenceClaim> existenceClaims = new ArrayList<>();
  private final List<Exchange> exchanges = new ArrayList<>();
  private Loop.@Nullable Timer graceTimer;
  private long clock;
  private int raised;

  VersionRound(Quorums quorums, Batch<Operation> batch) {
    this.quorums = quorums;
    this.batch = batch;
    this.keys = batch.items().stream().map(Operation::key).toList();
    this.intent = batch.items().stream().map(Operation::intent).max(naturalOrder()).orElseThrow();
    this.claimPlaces = new int[keys.size()];
    this.startNanos = quorums.loop.nanos();
  }

  void start() {
    for (int i = 0; i < keys.size(); i++) {
      waiting.add(i);
      batch.items().get(i).beginVersionRound(this);
    }
    boolean onlyReads =
        intent == Intent.READ && batch.items().stream().noneMatch(Operation::hasProposer);
    clock = onlyReads ? 0 : quorums.nextClock();
    boolean ages =
        intent == Intent.READ
            && batch.items().stream().anyMatch(each -> each.documentCall().wantsAge());
    quorums.notices.sendAheadOf(keys);
    List<Request.Claim> claims = claims();
    if (quorums.hasFeature(FeatureVersion.EXACT_EXISTENCE)) {
      claimExistence(claims);
    }
    ask(
        new Request.ReadVersions(intent, keys, clock, claims, ages, existenceClaims),
        (from, reply) -> versionsRead(from, (VersionsRead) reply));
  }

  /** Whether a majority is answering other requests, and has not said that it cannot serve. */
  boolean isOnlySlow() {
    return batch.group().members().stream()
            .filter(quorums.exchanges::hasHeardLately)
            .filter(node -> obstacles.get(node) != Obstacle.NOT_READY)
            .filter(node -> obstacles.get(node) != Obstacle.OTHER_VIEW)
            .count()
        >= MAJORITY;
  }

  private List<Request.Claim> claims() {
    var claims = new ArrayList<Request.Claim>();
    for (int i = 0; i < keys.size(); i++) {
      Operation operation = batch.items().get(i);
      Request.Claim claim =
          operation.hasProposer()
              ? operation.proposer(quorums).nextClaim(i, batch.scope().view(), clock)
              : null;
      claimPlaces[i] = claim == null ? -1 : claims.size();
      if (claim != null) {
        claims.add(claim);
      }
    }
    return claims;
  }

  private void claimExistence(List<Request.Claim> ballots) {
    for (int i = 0; i < keys.size(); i++) {
      Operation operation = batch.items().get(i);
      Request.Claim ballot = claimPlaces[i] < 0 ? null : ballots.get(claimPlaces[i]);
      operation.beginClaiming(quorums, batch.group());
      Claimant claimant = operation.claimant();
      if (claimant != null && !operation.hasProposer()) {
        existenceClaims.add(claimant.nextClaim(i, batch.scope().view(), clock));
      } else if (claimant != null
          && ballot != null
          && ballot.renewal() == null
          && !operation.proposer(quorums).looksAsReader()) {
        existenceClaims.add(claimant.nextClaim(i, ballot.ballot()));
      }
    }
  }

  private void ask(Request request, BiConsumer<NodeId, Reply> onReply) {
    var listener =
        new Exchanges.Listener() {
          @Override
          public void onReply(NodeId from, Reply reply) {
            onReply.accept(from, reply);
          }

          @Override
          public void onDeclined(NodeId from, Obstacle obstacle) {
            declined(from, obstacle);
          }

          @Override
          public void onOverdue(NodeId node) {
            quorums.probes.suspect(node, batch.scope());
          }

          @Override
          public void onViewEnded() {
            waiting.forEach(i -> quorums.readVersions(batch.items().get(i)));
            end();
          }
        };
    exchanges.add(
        quorums.exchanges.open(
            batch.group().members(),
            isOfALoad() ? quorums.laggards.outrunIn(batch.group()) : null,
            batch.scope(),
            () -> waiting.stream().allMatch(i -> batch.items().get(i).isDone()) ? null : request,
            listener));
  }

  private boolean isOfALoad() {
    return intent == Intent.PUT && batch.items().stream().allMatch(Operation::isBulk);
  }

  private void versionsRead(NodeId from, VersionsRead reply) {
    quorums.heardOf(reply.nodeClock());
    for (int i = 0; i < reply.ageNanos().size(); i++) {
      batch.items().get(i).documentCall().noteAge(reply.heads().get(i), reply.ageNanos().get(i));
    }
    if (replies.put(from, reply) == null) {
      tellClaimants(reply);
    }
    obstacles.remove(from);
    if (replies.size() == MAJORITY) {
      boolean needsStamp =
          intent != Intent.READ
              && batch.items().stream()
                  .anyMatch(each -> !each.hasProposer() && each.claimant() == null);
      if (!needsStamp || replies.values().stream().allMatch(r -> r.clock() < clock)) {
        raised = MAJORITY;
        proceed();
      } else {
        clock = quorums.nextClock();
        ask(new Request.Raise(keys, clock), (_, _) -> raisedOne());
      }
    } else if (raised >= MAJORITY) {
      settle();
    }
  }

  private void tellClaimants(VersionsRead reply) {
    for (int i = 0; i < existenceClaims.size(); i++) {
      Request.ExistenceClaim claim = existenceClaims.get(i);
      requireNonNull(batch.items().get(claim.place()).claimant())
          .heard(claim.stamp(), reply.clearances().get(i), reply.heads().get(claim.place()));
    }
  }

  private void raisedOne() {
    if (++raised == MAJORITY) {
      proceed();
    }
  }

  private void declined(NodeId from, Obstacle obstacle) {
    obstacles.put(from, obstacle);
    long full = count(Obstacle.DISK_FULL);
    long working = replies.size() + count(Obstacle.INDEX_BEHIND);
    if (replies.size() >= MAJORITY || working + full + count(Obstacle.BUSY) < MAJORITY) {
      return;
    }
    for (int i : List.copyOf(waiting)) {
      Operation operation = batch.items().get(i);
      if (working >= MAJORITY) {
        operation.progressed();
      }
      operation.blockedBy(full > 0 ? Reason.DISK_FULL : Reason.OVERLOADED);
      if (operation.intent() != intent) {
        waiting.remove(Integer.valueOf(i));
        quorums.readVersions(operation);
      } else if (full >= MAJORITY || operation.deadline().hasSpent(BUSY_UNTIL)) {
        operation.giveUp();
      }
    }
  }

  private long count(Obstacle obstacle) {
    return obstacles.values().stream().filter(obstacle::equals).count();
  }

  /** Stores the writes that need nothing more. The rest hope that the third replica agrees. */
  private void proceed() {
    waiting.forEach(i -> batch.items().get(i).blockedBy(Reason.OVERLOADED));
    var repairs = new ArrayList<ReadRepair.Item>();
    waiting.removeIf(
        i -> {
          if (batch.items().get(i).hasProposer()) {
            return proposeAtOnce(i, repairs);
          }
          Head read = greatest(i);
          boolean free =
              !batch.items().get(i).restsOn(read, batch.group()) && !awaitsThird(i, read);
          if (free) {
            write(batch.items().get(i), read);
          }
          return free;
        });
    ReadRepair.start(quorums, batch.scope(), repairs);
    if (waiting.isEmpty() || replies.size() == REPLICAS) {
      settle();
    } else {
      var third = batch.group().seats().stream().filter(s -> !replies.containsKey(s.node()));
      graceTimer =
          quorums.grace.after(third.findFirst().orElseThrow(), startNanos, this::graceEnded);
    }
  }

  private boolean awaitsThird(int index, Head read) {
    Claimant claimant = batch.items().get(index).claimant();
    return claimant != null && claimant.awaitsThird(read);
  }

  private void graceEnded() {
    long patienceNanos = 0;
    for (int i : waiting) {
      if (grantsFor(i) == MAJORITY - 1) {
        patienceNanos =
            Math.max(patienceNanos, batch.items().get(i).proposer(quorums).patienceNanos());
      }
    }
    if (patienceNanos == 0) {
      settle();
    } else {
      graceTimer = quorums.loop.schedule(patienceNanos, this::settle);
    }
  }

  private int grantsFor(int index) {
    int grants = 0;
    for (VersionsRead reply : replies.values()) {
      grants += claimPlaces[index] >= 0 && reply.granted().get(claimPlaces[index]) ? 1 : 0;
    }
    return grants;
  }

  private boolean proposeAtOnce(int index, List<ReadRepair.Item> repairs) {
    Proposer proposer = batch.items().get(index).proposer(quorums);
    Reading reading = readingOf(index);
    boolean free = !proposer.awaitsThird(reading) && !awaitsThird(index, reading.head());
    if (free) {
      proposer.proceed(reading, repairs::add);
    }
    return free;
  }

  private void settle() {
    var items = new ArrayList<ReadRepair.Item>();
    for (int i : waiting) {
      Operation operation = batch.items().get(i);
      Reading reading = readingOf(i);
      if (operation.needsProposerFor(reading)) {
        operation.proposer(quorums).proceed(reading, items::add);
      } else if (!operation.restsOn(reading.head(), batch.group())) {
        write(operation, reading.head());
      } else {
        Goal goal = intent == Intent.READ ? Goal.DECIDE : Goal.SETTLE;
        items.add(
            new ReadRepair.Item(
                operation, reading, goal, c -> conclude(operation, reading.head(), c)));
      }
    }
    end();
    ReadRepair.start(quorums, batch.scope(), items);
  }

  private Reading readingOf(int index) {
    Head read = greatest(index);
    var holders = new ArrayList<NodeId>(REPLICAS);
    var standings = new ArrayList<Reply.Standing>(REPLICAS);
    int everywhere = 0;
    int recalled = 0;
    for (var entry : replies.entrySet()) {
      VersionsRead reply = entry.getValue();
      if (reply.heads().get(index).equals(read)) {
        holders.add(entry.getKey());
        everywhere += reply.isEverywhere(index) ? 1 : 0;
        if (!reply.standings().isEmpty()) {
          standings.add(reply.standings().get(index));
          if (reply.isRecalled(index) && standings.getLast() != Reply.Standing.CHALLENGED) {
            recalled++;
          }
        }
      }
    }
    if (recalled >= MAJORITY) {
      standings.add(Reply.Standing.DECIDED);
    }
    boolean settled =
        everywhere == replies.size()
            || holders.size() == REPLICAS
            || standings.contains(Reply.Standing.DECIDED);
    return new Reading(
        batch.group(),
        read,
        holders,
        settled,
        standings,
        grantsFor(index) >= MAJORITY,
        batch.items().get(index).isByBallot());
  }

  private void conclude(Operation operation, Head read, Change settled) {
    if (intent == Intent.READ) {
      operation.finish(new Outcome.Found(settled));
    } else if (operation.repeats(read.version())) {
      operation.acknowledge(settled, read);
    } else {
      write(operation, read);
    }
  }

  private void write(Operation operation, Head read) {
    Outcome.Refused refusal = operation.refusal(read);
    if (refusal != null) {
      operation.progressed();
      operation.finish(refusal);
      return;
    }
    Claimant claimant = operation.claimant();
    if (claimant != null && !claimant.mayFollow(read)) {
      claimant.tryAgain();
      return;
    }
    Stamp stamp = claimant == null ? newStamp(operation) : claimant.stamp();
    Change change = operation.change(read.version(), stamp, batch.group());
    if (change.version().isAbove(read.version())) {
      operation.noteStamped(change, read);
      operation.noteFollows(read, batch.group());
      var terms = change.version().mayHaveRivals() ? StoreRound.BallotTerms.OF_PLAIN_WRITE : null;
      quorums.store(
          new StoreRound.Item(
              operation, change, true, terms, () -> operation.acknowledge(change, read)));
    } else {
      quorums.startAgainAbove(operation, read.version(), stamp.view());
    }
  }

  private Stamp newStamp(Operation operation) {
    long writeId = operation.clientsWriteId(quorums.loop.random().nextLong());
    return Stamp.of(batch.scope().view(), clock, writeId);
  }

  private Head greatest(int index) {
    Head greatest = Head.absent(keys.get(index));
    for (VersionsRead reply : replies.values()) {
      Head head = reply.heads().get(index);
      if (head.version().isAbove(greatest.version())) {
        greatest = head;
      }
    }
    return greatest;
  }

  private void end() {
    waiting.clear();
    exchanges.forEach(Exchange::close);
    if (graceTimer != null) {
      graceTimer.cancel();
    }
  }
}
