package quillstone.api;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import quillstone.api.search.ScrollLists;

/** The lists of scrolls, in a map. */
final class MemoryLists implements ScrollLists {
  final Map<Long, List<Piece>> kept = new ConcurrentHashMap<>();

  /** Whether no keeper answers. */
  volatile boolean away;

  @Override
  public Path workFolder() {
    return NONE.workFolder();
  }

  @Override
  public CompletableFuture<Handle> keep(long token, Pieces given, long stallNanos) {
    List<Piece> pieces =
        IntStream.range(0, given.count()).mapToObj(n -> given.get(n).join()).toList();
    given.close();
    if (away) {
      return CompletableFuture.failedFuture(ScrollLists.notKept());
    }
    var list = new Handle(token, List.of());
    kept.put(list.token(), pieces);
    return completedFuture(list);
  }

  @Override
  public CompletableFuture<List<String>> read(Handle list, int from, int count, long timeoutNanos) {
    List<Piece> pieces = kept.getOrDefault(list.token(), List.of());
    List<String> ids =
        from / PIECE_IDS < pieces.size()
            ? pieces.get(from / PIECE_IDS).ids(from % PIECE_IDS, count)
            : List.of();
    return away || ids.isEmpty()
        ? CompletableFuture.failedFuture(away ? ScrollLists.outOfReach() : ScrollLists.lost())
        : completedFuture(ids);
  }

  @Override
  public void drop(Handle list) {
    kept.remove(list.token());
  }
}
