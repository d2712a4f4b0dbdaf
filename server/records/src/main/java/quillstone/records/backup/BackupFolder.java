package quillstone.records.backup;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.github.luben.zstd.ZstdInputStream;
import com.github.luben.zstd.ZstdOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.DigestInputStream;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.Locale;
import java.util.stream.Stream;
import org.apache.lucene.util.IOUtils;
import quillstone.model.document.Action;
import quillstone.model.runtime.DurableFiles;
import quillstone.records.backup.Manifest.Part;

/**
 * A backup's files. Each shard has one: a Zstandard stream of its bundles, each after its length.
 * Different shards may be read or written at once.
 */
public final class BackupFolder {
  private static final String MANIFEST = "backup.json";
  private static final String MAPPING = "mapping.json";
  private static final int COMPRESSION_LEVEL = 1;
  private static final ObjectMapper JSON =
      new ObjectMapper().enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES);

  /** Gives a shard's bundle that goes on after the id. */
  public interface Source {
    Bundle after(String id) throws IOException, InterruptedException;
  }

  /** Takes a shard's bundles, in order, numbered from 0. */
  public interface Sink {
    void accept(int number, Bundle bundle) throws IOException, InterruptedException;
  }

  private final Path folder;

  public BackupFolder(Path folder) {
    this.folder = folder;
  }

  /** Makes the folder, which must be new or empty, so that no earlier backup is ever harmed. */
  public void create() throws IOException {
    if (Files.isRegularFile(folder)) {
      throw new IOException(folder + " is a file, not a folder");
    }
    DurableFiles.createFolders(folder);
    try (Stream<Path> files = Files.list(folder)) {
      if (files.findAny().isPresent()) {
        throw new IOException(folder + " is not empty: give each backup a new folder");
      }
    }
  }

  /** Durably writes a whole shard. */
  public Part write(int shard, Source source) throws IOException, InterruptedException {
    long documents = 0;
    long deletions = 0;
    long takedowns = 0;
    MessageDigest digest = sha256();
    try (var file = Files.newOutputStream(fileOf(shard), StandardOpenOption.CREATE_NEW);
        var out =
            new DataOutputStream(
                new ZstdOutputStream(new DigestOutputStream(file, digest), COMPRESSION_LEVEL))) {
      for (String after = ""; after != null; ) {
        Bundle bundle = source.after(after);
        byte[] bytes = bundle.encode();
        out.writeInt(bytes.length);
        out.write(bytes);
        documents += bundle.count(Action.PUT);
        deletions += bundle.count(Action.DELETE);
        takedowns += bundle.count(Action.TAKEDOWN);
        after = bundle.last() ? null : bundle.writes().getLast().id();
      }
    }
    IOUtils.fsync(fileOf(shard), false);
    return new Part(HexFormat.of().formatHex(digest.digest()), documents, deletions, takedowns);
  }

  /** Declares the backup complete, once every shard has been written. */
  public void seal(Manifest manifest) throws IOException {
    var pretty = JSON.writerWithDefaultPrettyPrinter();
    DurableFiles.replace(mapping(), pretty.writeValueAsBytes(manifest.mapping()));
    DurableFiles.replace(folder.resolve(MANIFEST), pretty.writeValueAsBytes(manifest));
  }

  /** The collection's fields, in the form that a new cluster takes. */
  public Path mapping() {
    return folder.resolve(MAPPING);
  }

  public Manifest manifest() throws IOException {
    Path file = folder.resolve(MANIFEST);
    if (!Files.exists(file)) {
      throw new IOException(folder + " has no " + MANIFEST + ", so it is no complete backup");
    }
    try {
      JsonNode fields = JSON.readTree(Files.readAllBytes(file));
      int format = fields.path("format").asInt();
      if (format < 1 || format > Manifest.FORMAT) {
        throw new IOException(
            "%s is in format %s, and this program reads only formats up to %d"
                .formatted(file, fields.get("format"), Manifest.FORMAT));
      }
      if (format < 2) {
        ((ObjectNode) fields).putNull("origin");
      }
      if (format < 3) {
        ((ObjectNode) fields).putNull("settings");
      }
      Manifest manifest = JSON.treeToValue(fields, Manifest.class);
      if (manifest.parts().size() != manifest.shards()) {
        throw new IOException(file + " is damaged: it does not list every shard");
      }
      return manifest;
    } catch (JacksonException e) {
      throw new IOException(file + " is damaged: " + e.getOriginalMessage(), e);
    }
  }

  /** Fails unless the shard's file is exactly what was written. */
  public void verify(int shard, Part part) throws IOException {
    MessageDigest digest = sha256();
    try (var in = new DigestInputStream(Files.newInputStream(fileOf(shard)), digest)) {
      in.transferTo(OutputStream.nullOutputStream());
    }
    if (!HexFormat.of().formatHex(digest.digest()).equals(part.sha256())) {
      throw new IOException(fileOf(shard) + " is damaged: it fails its checksum");
    }
  }

  /** Reads a shard that has been verified. */
  public void read(int shard, Sink sink) throws IOException, InterruptedException {
    try (var in = new DataInputStream(new ZstdInputStream(Files.newInputStream(fileOf(shard))))) {
      Bundle bundle;
      int number = 0;
      do {
        bundle = Bundle.decode(in.readNBytes(in.readInt()));
        sink.accept(number++, bundle);
      } while (!bundle.last());
    }
  }

  private Path fileOf(int shard) {
    return folder.resolve(String.format(Locale.ROOT, "shard-%05d.zst", shard));
  }

  private static MessageDigest sha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK has SHA-256", e);
    }
  }
}
