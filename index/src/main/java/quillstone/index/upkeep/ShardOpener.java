package quillstone.index.upkeep;

import java.io.EOFException;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.apache.lucene.index.CorruptIndexException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quillstone.index.disk.Manifest;
import quillstone.index.disk.Segment;
import quillstone.index.disk.Segments;
import quillstone.index.state.MaskedSegment;
import quillstone.index.state.Opened;
import quillstone.model.schema.Archive;

/**
 * Opens the shards of the last commit. A damaged one is left out, to be copied again from its
 * peers. Any other failure, such as too few file handles, stops the node and removes nothing.
 */
public record ShardOpener(Archive archive, Segments segments) {
  private static final Logger LOG = LoggerFactory.getLogger(ShardOpener.class);

  public List<Opened> openAll(int threads) throws IOException {
    Map<Integer, List<Manifest.Entry>> committed = readManifest();
    var opening = new ArrayList<CompletableFuture<Optional<Opened>>>();
    try (var workers = new Workers("index-open", threads)) {
      committed.forEach(
          (number, entries) -> opening.add(workers.call(() -> openIfIntact(number, entries))));
      List<Opened> shards = opening.stream().flatMap(shard -> shard.join().stream()).toList();
      var names = new HashSet<String>();
      shards.forEach(each -> each.shard().files().forEach(segment -> names.add(segment.name())));
      segments.keepOnly(names);
      return shards;
    } catch (CompletionException e) {
      throw new IOException("cannot open the index: " + e.getCause(), e.getCause());
    }
  }

  /** Opens a shard's segments, after verifying them. */
  public Opened open(int number, List<Manifest.Entry> entries) throws IOException {
    var opened = new ArrayList<MaskedSegment>();
    try {
      for (Manifest.Entry entry : entries) {
        Segment segment = segments.open(number, entry.file(), entry.checksum());
        opened.add(MaskedSegment.of(segment, entry.superseded()));
      }
    } catch (CorruptIndexException | EOFException | NoSuchFileException e) {
      opened.forEach(masked -> masked.segment().release());
      throw new CorruptIndexException("a file is damaged or missing", "shard " + number, e);
    }
    return Opened.of(number, opened, archive.mapping());
  }

  private Optional<Opened> openIfIntact(int number, List<Manifest.Entry> entries)
      throws IOException {
    try {
      return Optional.of(open(number, entries));
    } catch (CorruptIndexException e) {
      LOG.error("Shard {} is damaged, and this node no longer holds it", number, e);
      return Optional.empty();
    }
  }

  private Map<Integer, List<Manifest.Entry>> readManifest() throws IOException {
    Manifest manifest;
    try {
      manifest = Manifest.read(segments.folder());
    } catch (CorruptIndexException | EOFException e) {
      LOG.error("The manifest is damaged, and this node no longer holds any shard", e);
      return Map.of();
    }
    if (manifest != null && !manifest.archive().equals(archive)) {
      throw new IOException(
          "%s was made for %s, and cannot serve %s"
              .formatted(segments.folder().getDirectory(), manifest.archive(), archive));
    }
    return manifest == null ? Map.of() : manifest.shards();
  }
}
