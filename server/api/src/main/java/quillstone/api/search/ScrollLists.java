package quillstone.api.search;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import quillstone.http.ApiException;
import quillstone.model.cluster.NodeId;
import quillstone.model.wire.WireReader;
import quillstone.model.wire.WireWriter;

/**
 * Where the ids of scrolls' matches are kept, each list in its scroll's order. A list holds nothing
 * else of a document, so it has nothing to erase. Any thread may call it, and no call blocks.
 */
public interface ScrollLists {
  /** Each piece of a list but the last has so many ids. Lists on disk depend on it. */
  int PIECE_IDS = 8192;

  /** Keeps no list. */
  ScrollLists NONE =
      new ScrollLists() {
        @Override
        public Path workFolder() {
          return Path.of(System.getProperty("java.io.tmpdir"));
        }

        @Override
        public CompletableFuture<Handle> keep(long token, Pieces pieces, long stallNanos) {
          pieces.close();
          return CompletableFuture.failedFuture(notKept());
        }

        @Override
        public CompletableFuture<List<String>> read(
            Handle list, int from, int count, long timeoutNanos) {
          return CompletableFuture.failedFuture(lost());
        }

        @Override
        public void drop(Handle list) {}
      };

  /** What finds a list again. It comes back from a client, who cannot guess another's token. */
  record Handle(long token, List<NodeId> keepers) {}

  /** Some ids of a list, which take less heap so than as strings. */
  record Piece(byte[] packed) {
    public static Piece of(List<String> ids) {
      var out = new WireWriter();
      ids.forEach(out::string);
      return new Piece(out.toByteArray());
    }

    /** So many of its ids from this place on, or those that it has. */
    public List<String> ids(int from, int count) {
      var bytes = ByteBuffer.wrap(packed);
      var in = new WireReader(bytes);
      var ids = new ArrayList<String>();
      for (int place = 0; bytes.hasRemaining() && ids.size() < count; place++) {
        String id = in.string();
        if (place >= from) {
          ids.add(id);
        }
      }
      return ids;
    }
  }

  /** A list that is yet to be kept, which may be larger than the heap. No call blocks. */
  interface Pieces {
    int count();

    CompletableFuture<Piece> get(int number);

    /** No more are wanted. */
    void close();
  }

  /** Where this node may put nameless files while it makes a list. */
  Path workFolder();

  /**
   * It fails with {@link #notKept} if no keeper stores every piece, each within the time. It closes
   * the pieces, perhaps later.
   */
  CompletableFuture<Handle> keep(long token, Pieces pieces, long stallNanos);

  /**
   * Gives at least one id from this place on, and none of the next piece. It fails with {@link
   * #lost} or {@link #outOfReach}.
   */
  CompletableFuture<List<String>> read(Handle list, int from, int count, long timeoutNanos);

  /** A keeper that misses this drops the list when it expires. */
  void drop(Handle list);

  static ApiException notKept() {
    return unavailable("no data node had the time or the room to store the scroll's list of ids");
  }

  static ApiException outOfReach() {
    return unavailable("no node with the scroll's list of ids answered in time: ask again");
  }

  static ApiException lost() {
    return new ApiException(
        404,
        "search_context_missing_exception",
        "the scroll has been cleared, has expired, or has lost its list of ids: start it again");
  }

  static ApiException unavailable(String reason) {
    return new ApiException(503, "search_phase_execution_exception", reason);
  }
}
