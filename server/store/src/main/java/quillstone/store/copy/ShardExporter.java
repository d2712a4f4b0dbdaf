package quillstone.store.copy;

import static java.util.Objects.requireNonNull;

import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import quillstone.model.cluster.ShardSet;
import quillstone.model.runtime.DiskGate;
import quillstone.model.store.ShardExport;
import quillstone.store.disk.Listing;
import quillstone.store.disk.SegmentFile;
import quillstone.store.disk.SegmentFiles;
import quillstone.store.disk.StoredVersion;
import quillstone.store.disk.VersionCursor;
import quillstone.store.disk.VersionKey;
import quillstone.store.state.Catalog;
import quillstone.store.state.LiveDocuments;
import quillstone.store.state.MaskedSource;
import quillstone.store.upkeep.Pace;
import quillstone.store.upkeep.Upkeep;

/** Shards as one snapshot has them. From the first read on, one thread makes all their pieces. */
public final class ShardExporter implements ShardExport {
  /** The receiver holds a piece's documents analyzed, in some ten times as much heap. */
  private static final int MAX_LOOSE_BYTES = 512 << 10;

  private final SegmentFiles files;
  private final Upkeep upkeep;
  private final int pieceBytes;
  private final Contents contents;
  private final List<List<MaskedSource>> cuts;
  private final Catalog looseFiles;

  /** Copied out, or an export would keep whole write buffers in the heap. */
  private final Map<Integer, List<StoredVersion>> buffered = new HashMap<>();

  private final Set<SegmentFile> retained = new HashSet<>();
  private final PieceQueue queue;
  private final AtomicBoolean begun = new AtomicBoolean();
  private int pieces;

  /** The caller must have the catalog pinned. */
  public ShardExporter(
      Catalog catalog,
      ShardSet wanted,
      ShardSet unindexed,
      Limits limits,
      SegmentFiles files,
      Upkeep upkeep) {
    this.files = files;
    this.upkeep = upkeep;
    pieceBytes = limits.pieceBytes();
    queue = new PieceQueue(upkeep.exporter()::isClosed);
    var plan =
        ExportPlan.of(
            catalog, wanted, unindexed, upkeep.merger().cutLimit(limits.rewriteHeapBytes()));
    contents = plan.contents();
    cuts = plan.cuts();
    looseFiles = plan.loose().keeping(MaskedSource::isFile);
    Catalog buffers = plan.loose().keeping(masked -> !masked.isFile());
    for (int shard : contents.shards()) {
      buffered.put(shard, cursor(buffers, shard).take(Integer.MAX_VALUE));
    }
    retained.addAll(looseFiles.files());
    cuts.forEach(cut -> cut.forEach(masked -> retained.add(masked.file())));
    retained.forEach(SegmentFile::retain);
  }

  @Override
  public Contents contents() {
    return contents;
  }

  @Override
  public CompletableFuture<Piece> next() {
    if (!begun.getAndSet(true)) {
      var _ = upkeep.exporter().run(this::sendAll).whenComplete((_, failure) -> ended(failure));
    }
    return queue.take();
  }

  @Override
  public void close() {
    queue.fail(new IOException("the export is closed"));
    if (!begun.getAndSet(true)) {
      ended(null);
    }
  }

  private void ended(@Nullable Throwable failure) {
    retained.forEach(SegmentFile::release);
    buffered.clear();
    if (failure != null && !queue.hasFailed()) {
      upkeep.scrubber().suspect(contents.shards());
    }
    if (failure != null) {
      queue.fail(failure);
    }
  }

  private void sendAll() throws IOException {
    sendLoose();
    release(looseFiles.sources());
    upkeep
        .merger()
        .runCuts(
            cuts,
            queue::hasFailed,
            sources -> {
              sendCut(sources);
              release(sources);
            });
    send(ShardPiece.Kind.END_OF_EXPORT, new byte[0], 0);
  }

  private void release(List<MaskedSource> sent) {
    sent.stream().map(MaskedSource::file).filter(retained::remove).forEach(SegmentFile::release);
  }

  private void sendLoose() throws IOException {
    var bytes = new ByteArrayOutputStream();
    var out = new DataOutputStream(bytes);
    for (int shard : contents.shards()) {
      var ofBuffers = VersionCursor.of(requireNonNull(buffered.remove(shard)).iterator());
      var versions = VersionCursor.greatest(List.of(cursor(looseFiles, shard), ofBuffers));
      for (StoredVersion version; (version = versions.next()) != null; ) {
        ShardPiece.append(version, out);
        if (bytes.size() >= Math.min(pieceBytes, MAX_LOOSE_BYTES)) {
          send(ShardPiece.Kind.LOOSE_VERSIONS, bytes.toByteArray(), bytes.size());
          bytes.reset();
        }
      }
    }
    send(ShardPiece.Kind.LOOSE_VERSIONS, bytes.toByteArray(), bytes.size());
  }

  private void sendCut(List<MaskedSource> sources) throws IOException {
    try (var documents = new LiveDocuments(sources, files)) {
      var stream = new SegmentStream();
      documents.content().write(stream, SegmentFiles.newIdentity());
      stream.sendAs(ShardPiece.Kind.END_OF_SEGMENT);
    }
  }

  private void send(ShardPiece.Kind kind, byte[] bytes, int length) throws IOException {
    byte[] piece = new ShardPiece(kind, bytes, length).encode(contents.shards(), pieces++);
    queue.put(new Piece(piece, kind == ShardPiece.Kind.END_OF_EXPORT));
  }

  private static VersionCursor cursor(Catalog catalog, int shard) {
    return catalog.cursor(Listing.ALL, new VersionKey(shard, new byte[0]));
  }

  /** Sends a segment's file as it is written. */
  private final class SegmentStream extends OutputStream {
    private final ByteBuffer piece = ByteBuffer.allocate(pieceBytes);
    private final DiskGate rest = Pace.restingAt(DiskGate.OPEN);

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      rest.pass();
      for (int done = 0, count; done < length; done += count) {
        count = Math.min(length - done, piece.remaining());
        if (!piece.put(bytes, offset + done, count).hasRemaining()) {
          sendAs(ShardPiece.Kind.PART_OF_SEGMENT);
        }
      }
    }

    @Override
    public void write(int value) throws IOException {
      write(new byte[] {(byte) value}, 0, 1);
    }

    void sendAs(ShardPiece.Kind kind) throws IOException {
      send(kind, piece.array(), piece.position());
      piece.clear();
    }
  }
}
