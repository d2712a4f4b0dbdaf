package quillstone.store.copy;

import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import quillstone.model.runtime.Disk.FileInfo;
import quillstone.model.store.ShardExport;
import quillstone.store.disk.Listing;
import quillstone.store.disk.SegmentFile;
import quillstone.store.disk.StoredVersion;
import quillstone.store.disk.VersionCursor;
import quillstone.store.disk.VersionKey;
import quillstone.store.state.Catalog;
import quillstone.store.upkeep.Workers;

/** A shard as one snapshot has it, cut into pieces as they are read. One thread owns its state. */
public final class ShardExporter implements ShardExport {
  /** The receiver holds a piece's documents analyzed, in some ten times as much heap. */
  private static final int PIECE_BYTES = 512 << 10;

  private record Span(VersionKey from, int count) {}

  private final int shard;
  private final Workers thread;
  private final Catalog onDisk;

  /** Copied out, or an export would keep whole write buffers in the heap. */
  private final NavigableMap<VersionKey, StoredVersion> buffered = new TreeMap<>();

  private final List<Span> spans = new ArrayList<>();
  private final List<FileInfo> files = new ArrayList<>();
  private int cachedNumber = -1;
  private byte[] cached = new byte[0];
  private boolean closed;

  /** The caller must have the catalog pinned. It reads each of the shard's rows, but no body. */
  public ShardExporter(Catalog catalog, int shard, Workers thread) {
    this.shard = shard;
    this.thread = thread;
    var first = new VersionKey(shard, new byte[0]);
    onDisk = catalog.keeping(masked -> masked.isFile() && masked.shards().contains(shard));
    catalog
        .keeping(masked -> !masked.isFile())
        .cursor(Listing.ALL, first)
        .take(Integer.MAX_VALUE)
        .forEach(version -> buffered.put(version.key(), version));
    cut(first);
    onDisk.files().forEach(SegmentFile::retain);
  }

  @Override
  public List<FileInfo> files() {
    return Collections.unmodifiableList(files);
  }

  @Override
  public CompletableFuture<byte[]> read(String name, long offset, int length) {
    return thread.call(
        () -> {
          byte[] piece = piece(name);
          int from = Math.clamp(offset, 0, piece.length);
          return Arrays.copyOfRange(piece, from, from + Math.min(length, piece.length - from));
        });
  }

  @Override
  public void close() {
    thread.execute(
        () -> {
          if (!closed) {
            closed = true;
            onDisk.files().forEach(SegmentFile::release);
          }
        });
  }

  private void cut(VersionKey first) {
    VersionCursor versions = cursor(first);
    StoredVersion next = versions.next();
    do {
      VersionKey from = next == null ? first : next.key();
      int count = 0;
      long bytes = ShardPiece.FRAME_BYTES;
      for (; next != null && bytes < PIECE_BYTES; next = versions.next(), count++) {
        bytes += ShardPiece.bytesOf(next);
      }
      files.add(new FileInfo(Integer.toString(spans.size()), bytes));
      spans.add(new Span(from, count));
    } while (next != null);
  }

  private byte[] piece(String name) throws NoSuchFileException {
    int number = name.matches("[0-9]{1,9}") ? Integer.parseInt(name) : spans.size();
    if (closed || number >= spans.size()) {
      throw new NoSuchFileException(name);
    }
    if (number != cachedNumber) {
      Span span = spans.get(number);
      List<StoredVersion> versions = cursor(span.from).take(span.count);
      cached = ShardPiece.encode(shard, number, versions, number == spans.size() - 1);
      cachedNumber = number;
    }
    return cached;
  }

  private VersionCursor cursor(VersionKey from) {
    return VersionCursor.greatest(
        List.of(
            onDisk.cursor(Listing.ALL, from),
            VersionCursor.of(buffered.tailMap(from, true).values().iterator())));
  }
}
