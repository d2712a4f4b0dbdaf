package quillstone.records.backup;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.github.luben.zstd.ZstdOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.DigestInputStream;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Instant;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;
import quillstone.model.document.Action;
import quillstone.model.document.Write;
import quillstone.model.runtime.DurableFiles;
import quillstone.records.backup.Manifest.Part;
import quillstone.records.listing.KnownVersions;

/**
 * The files in one backup's folder. Each shard has a {@link BundleStream} and a {@link
 * VersionList}. Different shards may be read or written at once.
 */
public final class BackupFolder {
  private static final String MANIFEST = "backup.json";
  private static final String BUNDLES = ".zst";
  private static final String VERSIONS = ".versions";
  private static final String NOTE = ".done";
  private static final String MAPPING = "mapping.json";
  static final int BUNDLE_WRITES = 1024;
  static final int BUNDLE_BYTES = 1 << 20;
  private static final ObjectMapper JSON =
      new ObjectMapper().enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES);

  /** Gives a shard's page that goes on after the id. */
  public interface Source {
    BackupPage after(String id, KnownVersions known) throws IOException, InterruptedException;
  }

  /**
   * Says that a shard is written, until the manifest does.
   *
   * @param subject the cluster, the index and the base, which all shards must share
   * @param origin as it was before the shard was read, with all that was left out meanwhile. Null
   *     in the notes of earlier releases
   */
  public record Note(String subject, String began, Part part, @Nullable Origin origin) {}

  private final Path folder;

  public BackupFolder(Path folder) {
    this.folder = folder;
  }

  /**
   * Makes the folder, which must be new or empty, so that no earlier backup is ever harmed.
   *
   * @param mayBeBegun whether it may instead have an unfinished backup
   */
  public void create(boolean mayBeBegun) throws IOException {
    if (Files.isRegularFile(folder)) {
      throw new IOException(folder + " is a file, not a folder");
    }
    DurableFiles.createFolders(folder);
    boolean complete = Files.exists(folder.resolve(MANIFEST));
    List<String> names;
    try (Stream<Path> files = Files.list(folder)) {
      names = files.map(file -> file.getFileName().toString()).toList();
    }
    boolean begun = !complete && names.stream().anyMatch(name -> name.endsWith(VERSIONS));
    if (!names.isEmpty() && !(begun && mayBeBegun)) {
      throw new IOException(
          folder
              + " is not empty: give each backup a new folder"
              + (begun ? ", or go on with this one by --resume" : ""));
    }
  }

  /** Durably writes a whole shard, but for the versions that a verified base has, and its note. */
  public Note write(
      int shard,
      @Nullable BackupFolder base,
      String subject,
      @Nullable Origin origin,
      Source source)
      throws IOException, InterruptedException {
    Instant began = Instant.now();
    try (var guard =
            FileChannel.open(
                fileOf(shard, VERSIONS), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        VersionList earlier = base == null ? VersionList.empty() : base.versions(shard)) {
      if (guard.tryLock() == null) {
        throw new IOException("another command is writing shard " + shard + " of " + folder);
      }
      Files.deleteIfExists(fileOf(shard, NOTE));
      var leftOut = new HashSet<String>();
      Part part = copy(shard, earlier, source, leftOut);
      var note =
          new Note(
              subject, began.toString(), part, origin == null ? null : origin.leavingOut(leftOut));
      IOUtils.fsync(fileOf(shard, BUNDLES), false);
      IOUtils.fsync(fileOf(shard, VERSIONS), false);
      DurableFiles.replace(fileOf(shard, NOTE), JSON.writeValueAsBytes(note));
      return note;
    }
  }

  private Part copy(int shard, VersionList earlier, Source source, Set<String> leftOut)
      throws IOException, InterruptedException {
    var counts = new EnumMap<Action, Long>(Action.class);
    MessageDigest ofBundles = sha256();
    MessageDigest ofVersions = sha256();
    try (var bundles =
            new BundleStream.Writer(
                summed(fileOf(shard, BUNDLES), ofBundles), BUNDLE_WRITES, BUNDLE_BYTES);
        var versions =
            new DataOutputStream(
                new ZstdOutputStream(
                    summed(fileOf(shard, VERSIONS), ofVersions), BundleStream.COMPRESSION_LEVEL))) {
      for (String after = ""; after != null; ) {
        BackupPage page = source.after(after, earlier.after(after));
        leftOut.addAll(page.leftOut());
        for (Write write : page.changed().writes()) {
          bundles.add(write);
        }
        VersionList.write(page, versions);
        page.entries().forEach(entry -> counts.merge(entry.action(), 1L, Long::sum));
        after = page.changed().last() ? null : page.entries().getLast().id();
      }
      bundles.finish();
    }
    return new Part(
        HexFormat.of().formatHex(ofBundles.digest()),
        counts.getOrDefault(Action.PUT, 0L),
        counts.getOrDefault(Action.DELETE, 0L),
        counts.getOrDefault(Action.TAKEDOWN, 0L),
        HexFormat.of().formatHex(ofVersions.digest()));
  }

  /** The note of a shard that an earlier command wrote, if that and the shard's files are sound. */
  public @Nullable Note soundNote(int shard) {
    try {
      ObjectNode json = JSON.readValue(Files.readAllBytes(fileOf(shard, NOTE)), ObjectNode.class);
      json.putIfAbsent("origin", json.nullNode());
      Note note = JSON.treeToValue(json, Note.class);
      verifyBundles(shard, note.part);
      verifyVersions(shard, note.part);
      return note;
    } catch (IOException _) {
      return null;
    }
  }

  /** Declares the backup complete, once every shard has been written. */
  public void seal(Manifest manifest) throws IOException {
    var pretty = JSON.writerWithDefaultPrettyPrinter();
    DurableFiles.replace(mapping(), pretty.writeValueAsBytes(manifest.mapping()));
    DurableFiles.replace(folder.resolve(MANIFEST), pretty.writeValueAsBytes(manifest));
    for (int shard = 0; shard < manifest.shards(); shard++) {
      Files.deleteIfExists(fileOf(shard, NOTE));
    }
  }

  /** The collection's fields, in the form that a new cluster takes. */
  public Path mapping() {
    return folder.resolve(MAPPING);
  }

  /** Fails unless the file of the mapping says what the manifest does. */
  public void verifyMapping(Manifest manifest) throws IOException {
    String problem =
        mapping()
            + " is missing or changed. "
            + MANIFEST
            + " has what it should hold, under [mapping]";
    try {
      if (JSON.readTree(Files.readAllBytes(mapping())).equals(manifest.mapping())) {
        return;
      }
    } catch (IOException e) {
      throw new IOException(problem, e);
    }
    throw new IOException(problem);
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
      if (format < 4) {
        ((ObjectNode) fields).putNull("index").putNull("base");
        for (JsonNode part : fields.path("parts")) {
          if (part instanceof ObjectNode object) {
            object.putNull("versionsSha256");
          }
        }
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

  /** Fails unless the shard's writes are exactly what was written. */
  void verifyBundles(int shard, Part part) throws IOException {
    verify(fileOf(shard, BUNDLES), part.sha256());
  }

  /** Likewise for its list of ids, if its release wrote one. */
  void verifyVersions(int shard, Part part) throws IOException {
    if (part.versionsSha256() != null) {
      verify(fileOf(shard, VERSIONS), part.versionsSha256());
    }
  }

  private static void verify(Path file, String sha256) throws IOException {
    MessageDigest digest = sha256();
    try (var in = new DigestInputStream(Files.newInputStream(file), digest)) {
      in.transferTo(OutputStream.nullOutputStream());
    }
    if (!HexFormat.of().formatHex(digest.digest()).equals(sha256)) {
      throw new IOException(file + " is damaged: it fails its checksum");
    }
  }

  BundleStream.Reader bundles(int shard) throws IOException {
    return new BundleStream.Reader(Files.newInputStream(fileOf(shard, BUNDLES)));
  }

  VersionList versions(int shard) throws IOException {
    return VersionList.open(fileOf(shard, VERSIONS));
  }

  public Path path() {
    return folder;
  }

  private Path fileOf(int shard, String ending) {
    return folder.resolve(String.format(Locale.ROOT, "shard-%05d%s", shard, ending));
  }

  private static OutputStream summed(Path file, MessageDigest digest) throws IOException {
    return new DigestOutputStream(Files.newOutputStream(file), digest);
  }

  private static MessageDigest sha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK has SHA-256", e);
    }
  }
}
