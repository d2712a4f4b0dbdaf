package quillstone.replication.replica;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Action;
import quillstone.model.document.Change;
import quillstone.model.document.Head;
import quillstone.model.document.Key;
import quillstone.replication.message.Reply;
import quillstone.replication.message.Request;
import quillstone.replication.replica.PullSteps.Purpose;
import quillstone.replication.storage.Watermark;

/** Sees to it that this node has each of a peer's heads, or a greater, durable and searchable. */
final class Backfill {
  static final int KEYS_PER_FETCH = 512;

  private static final int MOST_DOUBLINGS = 4;

  private final PullSteps talk;
  private final ReplicaContext local;
  private final ShardSet shards;

  /** Null if this takes only removals. */
  private final @Nullable PullRoom room;

  private final Runnable onDone;
  private final ArrayDeque<Head> missing = new ArrayDeque<>();
  private long ticket;
  private long waits;
  private int drops;

  private Backfill(PullSteps talk, ShardSet shards, @Nullable PullRoom room, Runnable onDone) {
    this.talk = talk;
    this.local = talk.local;
    this.shards = shards;
    this.room = room;
    this.onDone = onDone;
  }

  /** Heads of other shards are passed over. */
  static void run(
      PullSteps talk, ShardSet shards, List<Head> heads, PullRoom room, Runnable onDone) {
    new Backfill(talk, shards, room, onDone).start(heads);
  }

  /** The same for the deletes and takedowns among the heads, which need no room. */
  static void runForRemovals(PullSteps talk, ShardSet shards, List<Head> heads, Runnable onDone) {
    new Backfill(talk, shards, null, onDone)
        .start(heads.stream().filter(head -> !head.live()).toList());
  }

  private void start(List<Head> heads) {
    var greatest = new LinkedHashMap<Key, Head>();
    for (Head head : heads) {
      if (shards.contains(head.key().shard()) && !wasTaken(head)) {
        greatest.merge(head.key(), head, (a, b) -> b.version().isAbove(a.version()) ? b : a);
      }
    }
    if (greatest.isEmpty()) {
      fetch();
      return;
    }
    List<Head> unknown = List.copyOf(greatest.values());
    talk.await(local.store.heads(List.copyOf(greatest.keySet())), own -> compare(unknown, own));
  }

  private void compare(List<Head> theirs, List<Head> own) {
    ticket = Math.max(ticket, local.intake.ticketOfAllShown());
    for (int i = 0; i < theirs.size(); i++) {
      if (theirs.get(i).version().addsTo(own.get(i).version())) {
        missing.add(theirs.get(i));
      }
    }
    if (!missing.isEmpty() && talk.purpose() == Purpose.BACKGROUND) {
      // The coordinator sent these to this node too, and they may only be a little late.
      talk.pause(local.settings.followNanos(), this::fetch);
    } else {
      fetch();
    }
  }

  /** A turn lasts until the intake has room for more. */
  private void fetch() {
    talk.endTurn();
    missing.removeIf(this::wasTaken);
    if (missing.isEmpty()) {
      talk.awaitTicket(ticket, onDone);
      return;
    }
    List<Key> keys = missing.stream().limit(KEYS_PER_FETCH).map(Head::key).toList();
    talk.awaitTurn(
        room == null ? TransferTurns.Cargo.REMOVALS : TransferTurns.Cargo.CHANGES,
        () ->
            talk.ask(
                shards, new Request.Fetch(keys), reply -> take(((Reply.Bodies) reply).changes())));
  }

  private void take(List<Change> fetched) {
    // An id may have been put again since the peer named its delete.
    List<Change> changes =
        room == null
            ? fetched.stream().filter(change -> change.action() != Action.PUT).toList()
            : fetched;
    long putBytes = Watermark.putBytesOf(changes);
    if (room != null && !room.admits(putBytes)) {
      // A log that leaves no room for its own fold could never be trimmed.
      awaitRoom(room, fetched.size(), putBytes);
      return;
    }
    if (putBytes > 0 && !local.intake.hasRoomForCopies()) {
      fetchAgainLater();
      return;
    }
    long bytes = 0;
    for (Change change : fetched) {
      if (missing.removeFirst().version().isAbove(change.version())) {
        talk.fail(); // The peer has lost its copy since it named this version.
        return;
      }
      bytes += change.body().length;
    }
    local.fetched.increment(changes.size());
    long fetchedBytes = bytes;
    local.intake.noteScreening(putBytes);
    local.renumbering.screen(
        shards,
        changes,
        kept -> {
          local.intake.noteScreening(-putBytes);
          talk.ifOpen(() -> log(kept, fetchedBytes));
        },
        () -> {
          local.intake.noteScreening(-putBytes);
          talk.fail();
        });
  }

  /** It keeps neither the changes nor its turn meanwhile, and then fetches them again. */
  private void awaitRoom(PullRoom lacking, int count, long putBytes) {
    talk.endTurn();
    lacking.await(
        waits++,
        () -> {
          // Puts that have been removed since need no room any more.
          if (missing.stream().limit(count).anyMatch(this::wasTaken) || lacking.admits(putBytes)) {
            fetch();
          } else {
            awaitRoom(lacking, count, putBytes);
          }
        });
  }

  /** Each peer has turns of its own, so many may answer at once with more than the heap holds. */
  private void fetchAgainLater() {
    talk.endTurn();
    long nanos = local.settings.followNanos() << Math.min(drops++, MOST_DOUBLINGS);
    talk.awaitTicket(local.intake.ticketOfAllTaken(), () -> talk.pause(nanos, this::fetch));
  }

  private void log(List<Change> changes, long bytes) {
    ticket = Math.max(ticket, local.intake.ticketOfAllShown());
    // Clients' writes wait behind these, and a marked replica cannot be searched until they are in.
    boolean inBulk = talk.purpose() == Purpose.RECOVER || talk.purpose() == Purpose.MOVE;
    local.existence.noteCopied(changes);
    ticket = Math.max(ticket, local.intake.take(shards, changes, inBulk));
    talk.pace(bytes, () -> talk.awaitTicket(local.intake.hasBacklog() ? ticket : 0, this::fetch));
  }

  private boolean wasTaken(Head head) {
    long taken = local.intake.ticketOf(head);
    ticket = Math.max(ticket, taken);
    return taken >= 0;
  }
}
