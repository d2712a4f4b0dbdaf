package quillstone.records.scrolls;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import quillstone.api.search.ScrollLists;
import quillstone.api.search.ScrollLists.Piece;
import quillstone.control.log.StoredFormat;
import quillstone.model.cluster.NodeId;
import quillstone.model.runtime.Disk;
import quillstone.model.runtime.Loop;
import quillstone.model.runtime.Network;
import quillstone.model.wire.Codec;
import quillstone.records.scrolls.Messages.Ask;
import quillstone.records.scrolls.Messages.Reply;

/** Keeps lists on a data node's disk, with a file for each piece. Owned by the loop. */
public final class ListKeeper {
  /** The lists may take so much, or a twentieth of a larger disk. A short id takes 10 bytes. */
  private static final long LEAST_ROOM_BYTES = 1L << 30;

  private static final int DISK_SHARE = 20;

  /** A file counts for at least this, and for its share of the most that the heap should note. */
  private static final int LEAST_FILE_BYTES = 16 << 10;

  /** As many as the longest list has. */
  private static final int MAX_FILES = 1 << 18;

  private static final long EXPIRY_NANOS = TimeUnit.DAYS.toNanos(1);

  /** A list that has been read this lately gives way to no other. */
  private static final long IN_USE_NANOS = TimeUnit.MINUTES.toNanos(10);

  private static final StoredFormat<Piece> FORMAT =
      new StoredFormat<>("a scroll's list", 1, Codec.of(Piece.class));

  private static final class Kept {
    final Map<String, CompletableFuture<Void>> files = new HashMap<>();
    long bytes;
    long usedNanos;
  }

  private final Loop loop;
  private final Network.Port<Reply> replies;
  private final Disk disk;
  private final long maxBytes;

  /** By the start of their files' names, with the longest unused first. */
  private final LinkedHashMap<String, Kept> lists = new LinkedHashMap<>();

  private long bytes;

  private ListKeeper(Loop loop, Network network, Disk disk, long maxBytes) {
    this.loop = loop;
    this.replies = network.port(Messages.REPLY);
    this.disk = disk;
    this.maxBytes = maxBytes;
  }

  /** The folder must be its own. The lists there count as just used. */
  public static void start(Loop loop, Network network, Disk disk) {
    var _ =
        disk.space()
            .thenApply(space -> Math.max(LEAST_ROOM_BYTES, space.totalBytes() / DISK_SHARE))
            .exceptionally(_ -> LEAST_ROOM_BYTES)
            .thenAcceptAsync(maxBytes -> start(loop, network, disk, maxBytes), loop);
  }

  static void start(Loop loop, Network network, Disk disk, long maxBytes) {
    var keeper = new ListKeeper(loop, network, disk, maxBytes);
    var _ =
        disk.list()
            .exceptionally(_ -> List.of())
            .thenAcceptAsync(
                files -> {
                  files.forEach(
                      file -> keeper.note(file.name(), file.bytes(), completedFuture(null)));
                  network.listen(Messages.ASK, loop, keeper::receive);
                  keeper.expire();
                },
                loop);
  }

  private void receive(NodeId from, Ask ask) {
    switch (ask) {
      case Ask.Keep(long call, long token, int number, Piece piece) ->
          reply(
              from,
              call,
              disk.space()
                  .thenComposeAsync(space -> keep(fileOf(token, number), piece, space), loop)
                  .thenApply(_ -> List.of()));
      case Ask.Read read -> read(from, read);
      case Ask.Drop(long token) -> drop(nameOf(token));
    }
  }

  private void reply(NodeId to, long call, CompletableFuture<List<String>> outcome) {
    loop.when(
        outcome,
        ids -> replies.send(to, new Reply(call, true, ids)),
        _ -> replies.send(to, new Reply(call, false, List.of())));
  }

  /** A disk that refuses puts still takes lists, since an export is a way off it. */
  private CompletableFuture<Void> keep(String file, Piece piece, Disk.Space space) {
    Kept known = use(listOf(file));
    if (known != null && known.files.containsKey(file)) {
      return known.files.get(file);
    }
    byte[] content = FORMAT.encode(piece);
    long limit = Math.min(maxBytes, bytes + space.freeBytes() - space.reserveBytes() / 2);
    long needed = countedFor(content.length);
    dropUnusedFor(IN_USE_NANOS, limit - needed);
    if (bytes + needed > limit) {
      return CompletableFuture.failedFuture(ScrollLists.notKept());
    }
    CompletableFuture<Void> written = disk.replace(file, content);
    note(file, needed, written);
    return written;
  }

  /** A disk that fails has not lost the list, so the coordinator is left to ask again. */
  private void read(NodeId from, Ask.Read ask) {
    Kept list = use(nameOf(ask.token()));
    String file = fileOf(ask.token(), ask.from() / ScrollLists.PIECE_IDS);
    CompletableFuture<Void> written = list == null ? null : list.files.get(file);
    CompletableFuture<byte[]> content = disk.read(file, 0, Integer.MAX_VALUE);
    Runnable answer =
        () ->
            reply(
                from,
                ask.call(),
                content.thenApply(
                    it -> FORMAT.decode(it).ids(ask.from() % ScrollLists.PIECE_IDS, ask.count())));
    loop.when(
        content,
        _ -> answer.run(),
        _ -> {
          if (written == null || written.isCompletedExceptionally()) {
            answer.run();
          }
        });
  }

  private void note(String file, long fileBytes, CompletableFuture<Void> written) {
    Kept list = lists.computeIfAbsent(listOf(file), _ -> new Kept());
    list.files.put(file, written);
    list.bytes += countedFor(fileBytes);
    bytes += countedFor(fileBytes);
    var _ = use(listOf(file));
  }

  private long countedFor(long fileBytes) {
    return Math.max(fileBytes, Math.max(LEAST_FILE_BYTES, maxBytes / MAX_FILES));
  }

  private @Nullable Kept use(String name) {
    Kept list = lists.get(name);
    if (list != null) {
      list.usedNanos = loop.nanos();
      lists.putLast(name, list);
    }
    return list;
  }

  private void expire() {
    dropUnusedFor(EXPIRY_NANOS, 0);
    loop.schedule(IN_USE_NANOS, this::expire);
  }

  private void dropUnusedFor(long nanos, long wantedBytes) {
    while (bytes > wantedBytes
        && !lists.isEmpty()
        && loop.nanos() - lists.firstEntry().getValue().usedNanos > nanos) {
      drop(lists.firstEntry().getKey());
    }
  }

  /** A file that cannot be deleted is found again at the next start. */
  private void drop(String name) {
    Kept list = lists.remove(name);
    if (list != null) {
      bytes -= list.bytes;
      for (String file : list.files.keySet()) {
        var _ = disk.delete(file);
      }
    }
  }

  private static String nameOf(long token) {
    return HexFormat.of().toHexDigits(token);
  }

  private static String fileOf(long token, int piece) {
    return nameOf(token) + "." + piece;
  }

  private static String listOf(String file) {
    return file.split("\\.", 2)[0];
  }
}
