package quillstone.replication.replica;

import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quillstone.control.shards.Group;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Change;
import quillstone.model.document.Head;
import quillstone.model.document.Key;
import quillstone.model.document.Stamp;
import quillstone.model.freshness.LogPosition;
import quillstone.model.runtime.Loop;
import quillstone.replication.log.Cursors;
import quillstone.replication.message.Ports;
import quillstone.replication.message.Protocols;
import quillstone.replication.message.Protocols.Call;
import quillstone.replication.message.Protocols.Return;
import quillstone.replication.message.Reply;
import quillstone.replication.message.Reply.Obstacle;
import quillstone.replication.message.Request;
import quillstone.replication.message.Request.Claim;
import quillstone.replication.message.Request.Intent;
import quillstone.replication.storage.AcknowledgedVersions;
import quillstone.replication.storage.DecidedVersions;
import quillstone.replication.storage.ExistenceClaims;
import quillstone.replication.storage.History;
import quillstone.replication.storage.Promises;

/** Answers coordinators and peers. */
final class Responder {
  /** By default 2 MB, for some 250,000 writes. */
  private static final int ACKNOWLEDGED_PER_CLOCK = 4;

  private final ReplicaContext local;
  private final Consumer<ShardSet> urgeFollowers;
  private final Clocks clocks;
  private final AcknowledgedVersions acknowledged;
  private final Promises promises;
  private final ExistenceClaims existence;
  private final Clearances clearances;
  private final Predecessors predecessors;
  private final Exports exports;
  private final Lookups lookups;
  private final Ports<Return> ports;

  Responder(ReplicaContext local, Consumer<ShardSet> urgeFollowers) {
    this.local = local;
    this.urgeFollowers = urgeFollowers;
    this.promises = local.intake.promises();
    this.predecessors = new Predecessors(local);
    this.exports = new Exports(local);
    this.lookups = new Lookups(local.loop, local.settings.intakeBytes());
    local.meters.gauge("quillstone.replica.lookup.bytes", lookups, Lookups::heldBytes);
    this.clocks = new Clocks(local.settings.clockSlots());
    this.existence = local.existence;
    this.clearances = new Clearances(existence, promises, clocks);
    this.acknowledged =
        new AcknowledgedVersions(ACKNOWLEDGED_PER_CLOCK * local.settings.clockSlots());
    this.ports =
        new Ports<>(
            local.network,
            Stream.concat(Protocols.TO_COORDINATOR.stream(), Protocols.TO_PEER.stream()).toList());
  }

  void listen() {
    for (var protocol : Protocols.TO_REPLICA) {
      local.network.listen(protocol, local.loop, (from, call) -> new Answer(from, call).start());
    }
  }

  /** The work on one request. */
  private final class Answer {
    private final NodeId from;
    private final Call call;
    private final ShardSet shards;
    private Loop.@Nullable Timer queuedTimer;
    private Lookups.@Nullable Share share;
    private ExistenceClaims.@Nullable Lookup lookup;

    Answer(NodeId from, Call call) {
      this.from = from;
      this.call = call;
      this.shards = call.scope().shards();
    }

    void start() {
      if (call.request() instanceof Request.Acknowledged(List<Long> fingerprints)) {
        fingerprints.forEach(acknowledged::add);
        return;
      }
      if (call.request() instanceof Request.Release(List<Key> keys, List<Claim> claims)) {
        // Promises outlast their view, so this holds in any.
        for (Claim claim : claims) {
          promises.release(keys.get(claim.place()), claim);
          existence.release(keys.get(claim.place()), claim.ballot());
        }
        return;
      }
      local.placement.catchUpWith(call.scope().view());
      if (call.request() instanceof Request.Recall recall) {
        send(predecessors.answer(recall, call.scope()));
        return;
      }
      Obstacle obstacle = unfit();
      if (obstacle != null) {
        decline(obstacle);
        return;
      }
      Reply ofNothing = local.supersededCopies.answerInPlace(call.request(), shards);
      if (ofNothing != null) {
        send(ofNothing);
        return;
      }
      switch (call.request()) {
        case Request.ReadVersions readVersions -> readVersions(readVersions);
        case Request.Raise(List<Key> keys, long clock) -> {
          var _ = clocks.raise(keys, clock);
          reply(new Reply.Done());
        }
        case Request.Release _, Request.Recall _, Request.Acknowledged _ -> {}
        case Request.Store store when store.onlyRemoves() -> remove(store.changes());
        case Request.Store store -> screen(store);
        case Request.Read(List<Key> keys) -> readBodies(keys);
        case Request.Fetch(List<Key> keys) -> readBodies(keys);
        case Request.Export export ->
            await(exports.open(from, call.id(), shards, export, now()), this::reply);
        case Request.ReadPiece read -> await(exports.read(read), this::reply);
        case Request.ListPromises() ->
            reply(new Reply.OpenPromises(promises.openBefore(call.scope())));
        case Request.Level(Cursors goal) -> level(goal);
        case Request.Hello() -> reply(new Reply.Done(promises.lastBreak(call.scope())));
        case Request.Follow(LogPosition after, boolean toRecover) ->
            // A version that all three replicas showed counts as settled, so a recovery must not
            // miss one that the index shows a moment before the log's end has moved past it.
            // Nor may a proof by this peer miss a removal that was confirmed ahead of the end.
            local.intake.after(
                toRecover ? local.intake.ticketOfAllShown() : local.intake.ticketOfAllConfirmed(),
                () -> follow(after, toRecover));
        case Request.Scan(String afterId) ->
            scan(afterId, new Reply.Scanned(List.of(), ShardSet.EMPTY, now()));
      }
    }

    private @Nullable Obstacle unfit() {
      if (!local.placement.isCurrent(call.scope().view(), shards)) {
        return Obstacle.OTHER_VIEW;
      }
      ShardSet ready =
          switch (call.request()) {
            case Request.FromCoordinator _ -> local.serving();
            case Request.FromPeer _ -> local.holdings.held().intersect(local.seating().wanted());
          };
      return ready.containsAll(shards) ? null : Obstacle.NOT_READY;
    }

    private void readVersions(Request.ReadVersions readVersions) {
      if (readVersions.intent() == Intent.PUT && local.watermark.isReached()) {
        local.watermark.measure();
        decline(Obstacle.DISK_FULL);
      } else if (isBusy(readVersions.intent())) {
        declineAsBusy();
      } else if (mayLookUp(Lookups.shareOf(readVersions.intent(), readVersions.keys()))) {
        List<Key> keys = readVersions.keys();
        Promises.Grants grants =
            promises.grant(
                keys,
                readVersions.claims(),
                call.scope().view(),
                claim -> claim.ballot().clock() > clocks.of(keys.get(claim.place())));
        long before = raiseClocks(readVersions, grants);
        predecessors.ask(readVersions.keys(), readVersions.claims(), call.scope());
        // Shards of one view have the same epochs.
        Group group = local.placement.groups().list().get(local.placement.indexOf(shards.next(0)));
        long askedAt = promises.moment();
        lookup = readVersions.existenceClaims().isEmpty() ? null : existence.beginLookup();
        Consumer<List<Head>> then =
            heads -> {
              List<Boolean> granted = grants.tell(heads);
              List<Reply.Clearance> cleared =
                  clearances.judge(readVersions, heads, granted, group, askedAt);
              reply(
                  new Reply.VersionsRead(
                      heads,
                      before,
                      clocks.highest(),
                      everywhere(heads),
                      granted,
                      standings(heads, readVersions, askedAt),
                      readVersions.ages()
                          ? keys.stream().map(local.intake::unchangedNanos).toList()
                          : List.of(),
                      recalled(heads),
                      cleared));
            };
        if (readVersions.intent() == Intent.PUT) {
          local.screen.readVersions(readVersions.keys(), then, () -> decline(Obstacle.NOT_READY));
        } else {
          await(local.store.heads(readVersions.keys()), then);
        }
      }
    }

    /**
     * Gives the highest clock that the plain writes' ids had. A claim that is refused raises none,
     * or rivals would keep spoiling each other's next.
     */
    private long raiseClocks(Request.ReadVersions request, Promises.Grants grants) {
      List<Key> keys = request.keys();
      long before = clocks.raise(request.keysOfPlainWrites(), request.clock());
      for (int i = 0; i < request.claims().size(); i++) {
        Claim claim = request.claims().get(i);
        if (grants.isPromised(i)) {
          clocks.raise(keys.get(claim.place()), claim.ballot().clock());
        }
      }
      return before;
    }

    private List<Reply.Standing> standings(
        List<Head> heads, Request.ReadVersions request, long askedAt) {
      List<Claim> claims = request.claims();
      if (request.intent() != Intent.READ && claims.isEmpty()) {
        return List.of();
      }
      var claimed = new Stamp[heads.size()];
      claims.forEach(claim -> claimed[claim.place()] = claim.ballot());
      return IntStream.range(0, heads.size())
          .mapToObj(i -> standingOf(heads.get(i), askedAt, claimed[i]))
          .toList();
    }

    private Reply.Standing standingOf(Head head, long askedAt, @Nullable Stamp claimed) {
      Reply.Standing own =
          existence.awaitsRival(head)
              ? Reply.Standing.CHALLENGED
              : promises.standingOf(head, askedAt, claimed);
      return own != Reply.Standing.CHALLENGED && isDecided(head) ? Reply.Standing.DECIDED : own;
    }

    private boolean isDecided(Head head) {
      return local.intake.decided().covers(head) || isAcknowledged(head);
    }

    private boolean isAcknowledged(Head head) {
      int place = local.placement.indexOf(head.key().shard());
      return place >= 0
          && acknowledged.has(head, local.placement.groups().list().get(place).epoch());
    }

    private List<Boolean> recalled(List<Head> heads) {
      DecidedVersions decided = local.intake.decided();
      return heads.stream().anyMatch(decided::recalls)
          ? heads.stream().map(decided::recalls).toList()
          : List.of();
    }

    /** Even a change that is screened out counts, since this replica has it or a greater one. */
    private BiFunction<LogPosition, Boolean, Reply> accept() {
      List<Change> changes = ((Request.Store) call.request()).changes();
      Supplier<List<Stamp>> unconfirmed = promises.accept(changes, call.scope().view());
      Supplier<List<Reply.Overtaken>> overtaken = existence.accept(changes);
      List<Stamp> unbroken = promises.unbrokenSince(changes, call.scope().view());
      return (position, overtook) ->
          new Reply.Stored(position, overtook, unconfirmed.get(), overtaken.get(), unbroken);
    }

    /**
     * Which of these versions, just read from the index, both peers have taken from the log, or are
     * marked for.
     */
    private List<Boolean> everywhere(List<Head> heads) {
      // The shards have the same members, or the view has ended and the reply will not be sent.
      int place = local.placement.indexOf(shards.next(0));
      if (place < 0) {
        return Collections.nCopies(heads.size(), false);
      }
      Group group = local.placement.groups().list().get(place);
      LogPosition reached = local.peerPlaces.reachedByAll(group, shards);
      return heads.stream()
          .map(
              head ->
                  !reached.isBefore(local.intake.unchangedSince(head.key()))
                      || isAcknowledged(head))
          .toList();
    }

    /**
     * Writes are turned away at their version round if at all, while a refusal is still certain.
     */
    private boolean isBusy(Intent intent) {
      return switch (intent) {
        case READ -> false;
        case REMOVE -> local.intake.removalBytes() > local.settings.intakeBytes();
        case PUT -> !local.intake.hasRoomForPuts() || local.trimmer.isFarBehind();
      };
    }

    private void declineAsBusy() {
      decline(local.intake.isMoving() ? Obstacle.INDEX_BEHIND : Obstacle.BUSY);
    }

    private void remove(List<Change> changes) {
      if (local.intake.removalBytes() > 2 * local.settings.intakeBytes()) {
        declineAsBusy();
      } else {
        var stored = accept();
        local.intake.takeRemovals(
            shards,
            changes,
            position -> reply(stored.apply(position, local.intake.end().isBefore(position))));
      }
    }

    private void screen(Request.Store puts) {
      if (!mayLookUp(Lookups.shareOf(puts))) {
        return;
      }
      List<Change> changes = puts.changes();
      if (local.watermark.admits(changes)) {
        screen(changes, puts.inBulk());
      } else {
        // A version that is only being settled may be here already, and then needs no room.
        await(
            local.store.heads(changes.stream().map(Change::key).toList()),
            own -> screen(addingTo(own, changes), puts.inBulk()));
      }
    }

    private static List<Change> addingTo(List<Head> own, List<Change> changes) {
      return IntStream.range(0, changes.size())
          .filter(i -> changes.get(i).version().isAbove(own.get(i).version()))
          .mapToObj(changes::get)
          .toList();
    }

    private void screen(List<Change> changes, boolean inBulk) {
      local.screen.screen(changes, kept -> store(kept, inBulk), () -> decline(Obstacle.NOT_READY));
    }

    /** Holds the share until the request is answered or logged, or else declines the request. */
    private boolean mayLookUp(Lookups.Share wanted) {
      if (!lookups.tryHold(wanted)) {
        decline(lookups.isMoving() ? Obstacle.INDEX_BEHIND : Obstacle.BUSY);
        return false;
      }
      share = wanted;
      return true;
    }

    private void lookedUp() {
      if (share != null) {
        lookups.release(share);
        share = null;
      }
      if (lookup != null) {
        lookup.end();
        lookup = null;
      }
    }

    private void store(List<Change> changes, boolean inBulk) {
      lookedUp();
      Obstacle obstacle = unfit();
      if (obstacle != null) {
        decline(obstacle);
      } else if (local.intake.heldBytes() > 2 * local.settings.intakeBytes()) {
        declineAsBusy();
      } else if (!local.watermark.admits(changes)) {
        decline(Obstacle.DISK_FULL);
      } else {
        long ticket =
            Math.max(local.intake.take(shards, changes, inBulk), local.intake.ticketOfAllShown());
        sayQueuedFromTimeToTime();
        var stored = accept();
        local.intake.after(ticket, () -> confirmPuts(stored.apply(local.intake.end(), false)));
      }
    }

    private void sayQueuedFromTimeToTime() {
      queuedTimer =
          local.loop.schedule(
              Reply.Queued.EVERY_NANOS,
              () -> {
                if (local.intake.isMoving()) {
                  send(new Reply.Queued());
                }
                sayQueuedFromTimeToTime();
              });
    }

    private void confirmPuts(Reply stored) {
      Objects.requireNonNull(queuedTimer).cancel();
      reply(stored);
    }

    private void readBodies(List<Key> keys) {
      if (mayLookUp(Lookups.shareOf(Intent.READ, keys))) {
        await(
            local.store.read(keys, local.settings.batchBytes()),
            changes -> reply(new Reply.Bodies(changes)));
      }
    }

    private void level(Cursors goal) {
      if (!local.vouched().covers(goal)) {
        urgeFollowers.accept(shards);
      }
      // A write of an earlier view may still be waiting for a slow disk.
      local.intake.after(local.intake.ticketOfAllTaken(), () -> reply(new Reply.Levelled(now())));
    }

    private void follow(LogPosition after, boolean toRecover) {
      local.history.after(
          after, shards, local.settings.pageSize(), page -> followed(after, toRecover, page));
    }

    private void followed(LogPosition after, boolean toRecover, History.@Nullable Page page) {
      if (page != null && !toRecover) {
        local.peerPlaces.note(from, call.scope(), after);
      }
      reply(
          page == null ? new Reply.Gap() : new Reply.Followed(page.heads(), page.reached(), now()));
    }

    private Reply.Moment now() {
      return new Reply.Moment(
          local.intake.end(),
          local.vouched().about(shards),
          local.serving().containsAll(shards),
          existence.uncontested(local.intake.uncontested(shards)));
    }

    /** Adds the next shard to the page: any part of the first, and the others only whole. */
    private void scan(String afterId, Reply.Scanned page) {
      int shard = shards.minus(page.finished()).next(0);
      int limit = local.settings.pageSize();
      await(
          local.store.scan(shard, afterId, limit),
          heads -> {
            if (heads.size() == limit) {
              boolean first = page.finished().isEmpty();
              reply(first ? new Reply.Scanned(heads, ShardSet.EMPTY, page.moment()) : page);
              return;
            }
            List<Head> all = Stream.concat(page.heads().stream(), heads.stream()).toList();
            var longer =
                new Reply.Scanned(all, page.finished().union(ShardSet.of(shard)), page.moment());
            if (longer.finished().equals(shards) || all.size() >= limit / 2 || !afterId.isEmpty()) {
              reply(longer);
            } else {
              scan("", longer);
            }
          });
    }

    private <T> void await(CompletableFuture<T> work, Consumer<T> then) {
      local.loop.when(work, then, _ -> decline(Obstacle.NOT_READY));
    }

    /**
     * The view is checked again here. A peer that recovered in a newer one may have copied from
     * this node while the change was still on its way to the disk, and would then lack it unmarked.
     */
    private void reply(Reply reply) {
      Obstacle obstacle = unfit();
      if (obstacle != null) {
        decline(obstacle);
      } else if (isStillTrue(reply)) {
        send(reply);
      } else {
        decline(Obstacle.NOT_READY);
      }
    }

    /** The shards may have been dropped and created anew while the store was reading them. */
    private boolean isStillTrue(Reply reply) {
      return switch (reply) {
        case Reply.Scanned page -> local.vouched().covers(page.moment().vouched());
        case Reply.Exported files -> local.vouched().covers(files.moment().vouched());
        default -> true;
      };
    }

    private void decline(Obstacle obstacle) {
      send(new Reply.Declined(obstacle, local.placement.groups().revision()));
    }

    private void send(Reply reply) {
      lookedUp();
      ports.send(Protocols.answering(call.request()), from, new Return(call.id(), reply));
    }
  }
}
