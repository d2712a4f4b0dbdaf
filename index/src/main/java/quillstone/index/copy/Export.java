package quillstone.index.copy;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexInput;
import org.jspecify.annotations.Nullable;
import quillstone.index.disk.Manifest;
import quillstone.index.disk.Mask;
import quillstone.index.disk.Segment;
import quillstone.index.disk.Segments;
import quillstone.index.state.Entry;
import quillstone.index.state.MaskedSegment;
import quillstone.index.state.Recent;
import quillstone.index.state.Snapshot;
import quillstone.index.upkeep.Fold;
import quillstone.index.upkeep.Workers;
import quillstone.model.runtime.Disk.FileInfo;
import quillstone.model.schema.Archive;
import quillstone.model.store.ShardExport;

/**
 * A shard as one snapshot has it. Its recent changes go into segments of the export's own, which
 * spares the node a fold of every shard. The one copying thread owns its state.
 */
public final class Export implements ShardExport {
  private final Workers thread;
  private final List<Segment> retained = new ArrayList<>();
  private final List<Manifest.Entry> entries = new ArrayList<>();
  private final Map<String, IndexInput> inputs = new LinkedHashMap<>();
  private final List<FileInfo> files;

  public Export(Archive archive, Snapshot snapshot, int shard, Segments segments, Workers thread)
      throws IOException {
    this.thread = thread;
    try {
      for (MaskedSegment masked : snapshot.shard(shard).segments()) {
        masked.segment().retain();
        add(masked.segment(), masked.current());
      }
      addRecent(segments, shard, snapshot.unfolded(shard, true), snapshot.frozen());
      addRecent(segments, shard, snapshot.unfolded(shard, false), snapshot.recent());
      var memory = new ByteBuffersDirectory();
      new Manifest(archive, Map.of(shard, entries)).write(memory);
      inputs.put(Manifest.NAME, memory.openInput(Manifest.NAME, IOContext.DEFAULT));
    } catch (IOException | RuntimeException e) {
      release();
      throw e;
    }
    files =
        inputs.entrySet().stream()
            .map(file -> new FileInfo(file.getKey(), file.getValue().length()))
            .toList();
  }

  @Override
  public List<FileInfo> files() {
    return files;
  }

  @Override
  public CompletableFuture<byte[]> read(String name, long offset, int length) {
    return thread.call(
        () -> {
          IndexInput in = inputs.get(name);
          if (in == null) {
            throw new NoSuchFileException(name);
          }
          byte[] bytes = new byte[Math.clamp(in.length() - offset, 0, length)];
          in.seek(Math.min(offset, in.length()));
          in.readBytes(bytes, 0, bytes.length);
          return bytes;
        });
  }

  @Override
  public void close() {
    thread.execute(this::release);
  }

  private void addRecent(
      Segments segments, int shard, List<Entry> unfolded, Recent.@Nullable View view)
      throws IOException {
    if (view != null && !unfolded.isEmpty()) {
      Segment segment = Fold.write(segments, shard, unfolded, view.reader());
      segment.retire();
      add(segment, Mask.NONE);
    }
  }

  private void add(Segment segment, Mask superseded) {
    retained.add(segment);
    entries.add(segment.entry(superseded));
    inputs.put(segment.name(), segment.input());
  }

  private void release() {
    inputs.clear();
    retained.forEach(Segment::release);
    retained.clear();
  }
}
