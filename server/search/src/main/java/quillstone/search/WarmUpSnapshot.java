package quillstone.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import quillstone.index.analysis.DocumentAnalyzer;
import quillstone.index.buffer.WriteBuffer;
import quillstone.index.format.DocOrder;
import quillstone.index.format.SegmentWriter;
import quillstone.index.format.WrittenSegment;
import quillstone.index.io.BlockPool;
import quillstone.index.io.Section;
import quillstone.index.segment.Deletions;
import quillstone.index.segment.Segment;
import quillstone.index.segment.SegmentView;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Key;
import quillstone.model.document.Version;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.search.Statistics;
import quillstone.store.IndexFollower;
import quillstone.store.Snapshot;
import quillstone.store.SnapshotSource;
import quillstone.store.StoredDocument;
import quillstone.store.Summary;

/** Two written segments with some deletions and a write buffer, all in memory. */
final class WarmUpSnapshot implements Snapshot, SnapshotSource, IndexFollower.Feed {
  private static final int LARGE = 2700;
  private static final int SMALL = 300;
  private static final int BUFFERED = 150;
  private static final int DELETED_ONE_IN = 50;
  private static final int AVERAGE_LENGTH = 20;

  private record Stored(int shard, byte[] id, Version version, byte[] summary, byte[] body)
      implements StoredDocument {
    @Override
    public int bodyBytes() {
      return body.length;
    }
  }

  private final CollectionSpec collection;
  private final Map<String, Stored> documents = new HashMap<>();
  private final List<SegmentView> views;

  WarmUpSnapshot(CollectionSpec collection, Supplier<byte[]> sources) throws IOException {
    this.collection = collection;
    views = List.of(written(LARGE, sources), written(SMALL, sources), buffer(BUFFERED, sources));
  }

  private SegmentView written(int count, Supplier<byte[]> sources) throws IOException {
    var bytes = new ByteArrayOutputStream();
    var order = new DocOrder(List.of(buffer(count, sources)), _ -> true);
    SegmentWriter.write(collection.mapping(), order.sortedFor(collection.mapping()), bytes);
    var section = Section.of(MemorySegment.ofArray(bytes.toByteArray()));
    var written =
        new SegmentView(new WrittenSegment(collection.mapping(), section), Deletions.NONE);
    for (int doc = 0; doc < count; doc += DELETED_ONE_IN) {
      written = written.without(doc);
    }
    return written;
  }

  @Override
  public ShardSet held() {
    return ShardSet.range(0, collection.shardCount());
  }

  @Override
  public List<SegmentView> views() {
    return views;
  }

  @Override
  public List<? extends StoredDocument> documents(Segment segment, int[] docs) {
    return Arrays.stream(docs)
        .mapToObj(doc -> requireNonNull(documents.get(new String(segment.id(doc), UTF_8))))
        .toList();
  }

  @Override
  public Statistics.Field totals(int field, ShardSet shards) {
    return new Statistics.Field(documents.size(), (long) AVERAGE_LENGTH * documents.size());
  }

  @Override
  public Snapshot pin() {
    return this;
  }

  @Override
  public Snapshot pinAgain() {
    return this;
  }

  @Override
  public void suspect(ShardSet shards) {}

  @Override
  public IndexFollower.Feed feed() {
    return this;
  }

  @Override
  public long changeCount() {
    return 0;
  }

  @Override
  public long removalCount() {
    return 0;
  }

  @Override
  public BlockPool pool() {
    return BlockPool.ofProcess();
  }

  @Override
  public void attach(IndexFollower follower) {}

  @Override
  public void requestReview() {}

  @Override
  public boolean isClosed() {
    return false;
  }

  @Override
  public void close() {}

  private SegmentView buffer(int count, Supplier<byte[]> sources) throws IOException {
    var analyzer = new DocumentAnalyzer(collection.mapping());
    var buffer = new WriteBuffer(collection.mapping(), null);
    for (int i = 0; i < count; i++) {
      byte[] source = sources.get();
      Key key = Key.of("d" + documents.size(), collection.shardCount());
      documents.put(
          key.id(),
          new Stored(
              key.shard(), key.id().getBytes(UTF_8), Version.NONE, Summary.of(source), source));
      buffer.add(key, analyzer.analyze(source));
    }
    return new SegmentView(buffer.snapshot(), Deletions.NONE);
  }
}
