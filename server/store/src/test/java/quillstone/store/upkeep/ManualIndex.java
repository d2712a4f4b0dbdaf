package quillstone.store.upkeep;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import quillstone.index.analysis.DocumentAnalyzer;
import quillstone.index.io.BlockPool;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Change;
import quillstone.model.document.Key;
import quillstone.model.document.Stamp;
import quillstone.model.document.Version;
import quillstone.model.runtime.Disk.Space;
import quillstone.model.runtime.DiskGate;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.schema.Mapping;
import quillstone.store.disk.IndexFolder;
import quillstone.store.disk.Manifest;
import quillstone.store.disk.SegmentFiles;
import quillstone.store.state.BufferBudget;
import quillstone.store.state.BufferLimits;
import quillstone.store.state.Catalog;
import quillstone.store.state.FieldTotals;
import quillstone.store.state.FrozenBuffer;
import quillstone.store.state.IndexState;
import quillstone.store.state.MaskedSource;
import quillstone.store.state.PreparedChange;
import quillstone.store.state.Rewrite;
import quillstone.store.state.Unindexed;

/** An index that flushes, merges and commits only when a test tells it to. */
final class ManualIndex implements AutoCloseable {
  private static final CollectionSpec COLLECTION =
      new CollectionSpec("archive", 2, Mapping.DEFAULT);

  final IndexState state;
  final Committer committer;
  private final SegmentFiles files;
  private final Random random = new Random(1);
  private long clock;
  volatile boolean searched;

  ManualIndex(Path path) throws IOException {
    var folder = new IndexFolder(path, DiskGate.OPEN, () -> new Space(1L << 40, 1L << 40));
    files = new SegmentFiles(folder, COLLECTION.mapping(), BlockPool.ofProcess(), Runnable::run);
    state =
        new IndexState(
            COLLECTION,
            Catalog.EMPTY,
            FieldTotals.of(COLLECTION, List.of()),
            new BufferLimits(new BufferBudget(1 << 30), 1, () -> searched));
    committer =
        new Committer(
            COLLECTION,
            state,
            files,
            List.of(),
            ShardSet.EMPTY,
            new Unindexed(),
            Duration.ofDays(1));
    committer.create(COLLECTION.shards(), List.of()).join();
  }

  /** Puts the ids of a range, each with so many bytes that cannot be compressed. */
  void put(int from, int to, int bytes) throws IOException, InterruptedException {
    put(0, from, to, bytes);
  }

  void put(int shard, int from, int to, int bytes) throws IOException, InterruptedException {
    var analyzer = new DocumentAnalyzer(COLLECTION.mapping());
    var changes = new ArrayList<PreparedChange>();
    for (int id = from; id < to; id++) {
      byte[] noise = new byte[bytes];
      random.nextBytes(noise);
      String source =
          "{\"body\":\"sealed\",\"scan\":\"" + Base64.getEncoder().encodeToString(noise) + "\"}";
      var version = new Version(false, 0, new Stamp(1, ++clock, 0));
      var change = new Change(new Key(shard, "d" + id), version, source.getBytes(UTF_8));
      changes.add(PreparedChange.of(change, analyzer));
    }
    state.apply(changes);
  }

  void flush() throws IOException {
    IndexState.CommitPoint point = state.freezeAndPin();
    point.snapshot().close();
    for (FrozenBuffer buffer : point.frozen()) {
      var _ = buffer.flush(files, state);
    }
  }

  void mergeAll() throws IOException {
    state.install(writeMerge());
  }

  Rewrite writeMerge() throws IOException {
    return Rewrite.write(segments(), files);
  }

  Rewrite writeHalves(MaskedSource source) throws IOException {
    return write(List.of(source), Rewrite.Part.HALVES);
  }

  Rewrite write(List<MaskedSource> sources, List<Rewrite.Part> parts) throws IOException {
    return Rewrite.write(sources, parts, files, _ -> false, _ -> {});
  }

  List<MaskedSource> segments() {
    return state.peek().maskedFiles();
  }

  /** How many documents each segment that the manifest names has, the largest first. */
  List<Integer> committedSizes() throws IOException {
    return Manifest.of(Manifest.Frame.read(files.folder())).segments().stream()
        .map(
            entry ->
                files.all().stream()
                    .filter(file -> file.name().equals(entry.file()))
                    .findAny()
                    .orElseThrow()
                    .size())
        .toList();
  }

  int filesOnDisk() throws IOException {
    return (int) files.folder().list().stream().filter(SegmentFiles::isSegment).count();
  }

  @Override
  public void close() {
    committer.close();
    files.close();
  }
}
