package quillstone.index.copy;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.util.IOUtils;
import quillstone.index.disk.Manifest;
import quillstone.index.disk.Segments;
import quillstone.index.state.Opened;
import quillstone.index.upkeep.Commits;
import quillstone.index.upkeep.ShardOpener;
import quillstone.index.upkeep.Workers;
import quillstone.model.schema.Archive;
import quillstone.model.store.ShardImport;

/**
 * Writes a peer's files under new names of this node's, so the peer's names never reach the file
 * system. The one copying thread owns its state.
 */
public final class Import implements ShardImport {
  /** Far more than merges let a shard have. */
  private static final int MAX_FILES = 1000;

  /** A superseded row takes about a byte. */
  private static final long MAX_MANIFEST_BYTES = 256 << 20;

  private final Archive archive;
  private final int shard;
  private final Segments segments;
  private final Commits commits;
  private final Workers thread;
  private final Directory memory = new ByteBuffersDirectory();
  private final Map<String, IndexOutput> outputs = new HashMap<>();
  private boolean over;

  public Import(Archive archive, int shard, Segments segments, Commits commits, Workers thread) {
    this.archive = archive;
    this.shard = shard;
    this.segments = segments;
    this.commits = commits;
    this.thread = thread;
  }

  @Override
  public CompletableFuture<Void> write(String name, byte[] bytes) {
    return thread.run(
        () -> {
          IndexOutput out = outputs.containsKey(name) ? outputs.get(name) : create(name);
          if (name.equals(Manifest.NAME) && out.getFilePointer() > MAX_MANIFEST_BYTES) {
            throw new IOException("the manifest of shard " + shard + " is too large");
          }
          out.writeBytes(bytes, bytes.length);
        });
  }

  @Override
  public CompletableFuture<Void> finish() {
    return thread
        .call(
            () -> {
              try {
                return open();
              } finally {
                discardRest();
              }
            })
        .thenCompose(commits::replace);
  }

  @Override
  public void abort() {
    thread.execute(this::discardRest);
  }

  private IndexOutput create(String name) throws IOException {
    if (over || outputs.size() == MAX_FILES) {
      throw new IOException("the import of shard " + shard + " takes no more files");
    }
    IndexOutput out =
        name.equals(Manifest.NAME)
            ? memory.createOutput(name, IOContext.DEFAULT)
            : segments.folder().createOutput(segments.newName(shard), IOContext.DEFAULT);
    outputs.put(name, out);
    return out;
  }

  private Opened open() throws IOException {
    IOUtils.close(outputs.values());
    Manifest manifest = over ? null : Manifest.read(memory);
    List<Manifest.Entry> sent = manifest == null ? null : manifest.shards().get(shard);
    if (manifest == null || sent == null || !manifest.archive().equals(archive)) {
      throw new IOException("the files are not those of shard " + shard + " of " + archive.name());
    }
    var entries = new ArrayList<Manifest.Entry>();
    for (Manifest.Entry entry : sent) {
      IndexOutput out = outputs.get(entry.file());
      if (out == null) {
        throw new IOException(entry.file() + " of shard " + shard + " did not arrive");
      }
      entries.add(new Manifest.Entry(out.getName(), entry.checksum(), entry.superseded()));
    }
    Opened opened = new ShardOpener(archive, segments).open(shard, entries);
    sent.forEach(entry -> outputs.remove(entry.file()));
    return opened;
  }

  private void discardRest() {
    over = true;
    IOUtils.closeWhileHandlingException(outputs.values());
    outputs.remove(Manifest.NAME);
    IOUtils.deleteFilesIgnoringExceptions(
        segments.folder(), outputs.values().stream().map(IndexOutput::getName).toList());
    outputs.clear();
  }
}
