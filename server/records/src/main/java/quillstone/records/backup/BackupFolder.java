package quillstone.records.backup;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.github.luben.zstd.ZstdOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.DigestInputStream;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.SecureRandom;
import java.time.DateTimeException;
import java.time.Instant;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import quillstone.model.document.Action;
import quillstone.model.document.Write;
import quillstone.records.backup.Manifest.Part;
import quillstone.records.listing.KnownVersions;

/**
 * The files of one backup, in a folder or a bucket. Each shard has a {@link BundleStream} and a
 * {@link VersionList}. Different shards may be read or written at once.
 *
 * <p>Invariant: each attempt at a shard has files of its own, which nothing writes again. Only one
 * command can add the manifest, and it first makes all that this names durable. So a command that
 * wakes late can harm no backup. The attempt of a part has a name of its own in any folder, so
 * gathering replaces no file, and the latest attempt can be chosen.
 */
public final class BackupFolder {
  private static final String MANIFEST = "backup.json";
  private static final String BUNDLES = ".zst";
  private static final String VERSIONS = ".versions";
  private static final String NOTE = ".done";
  private static final String MAPPING = "mapping.json";
  private static final Pattern OF_A_SHARD =
      Pattern.compile("shard-[0-9]{5}(\\.[0-9a-f]{16})?\\.(done|zst|versions)");
  private static final Pattern NOTE_OF_A_PART =
      Pattern.compile("shard-[0-9]{5}\\.[0-9a-f]{16}\\.done");
  private static final SecureRandom ATTEMPTS = new SecureRandom();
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
   * @param gathered null unless a part wrote it: how many backups of the index had been completed
   *     from parts by then
   */
  public record Note(
      String subject, String began, Part part, @Nullable Origin origin, @Nullable Long gathered) {
    /** Whether it may be left over from one of so many backups in parts. */
    public boolean precedes(long gatheredNow) {
      return gathered != null && gathered < gatheredNow;
    }
  }

  /** What a command puts in the {@link Note} of each shard. */
  public record Author(String subject, @Nullable Origin origin, @Nullable Long gathered) {}

  private final BackupStore store;

  public BackupFolder(BackupStore store) {
    this.store = store;
  }

  public BackupFolder(Path folder) {
    this(new FolderStore(folder));
  }

  /**
   * Makes the folder, which must be new or empty, so that no earlier backup is ever harmed.
   *
   * @param mayBeBegun whether it may instead have an unfinished backup
   * @return the names of the files that it has
   */
  public List<String> create(boolean mayBeBegun) throws IOException {
    List<String> names = store.prepare();
    boolean complete = names.contains(MANIFEST);
    boolean begun = !complete && names.stream().anyMatch(name -> name.endsWith(VERSIONS));
    if (!names.isEmpty() && !(begun && mayBeBegun)) {
      throw new IOException(
          store
              + " is not empty: give each backup a new folder"
              + (begun ? ", or go on with this one by --resume" : ""));
    }
    return names;
  }

  /** Durably writes a whole shard, but for the versions that a verified base has, and its note. */
  public Note write(int shard, @Nullable Backup base, Author author, Source source)
      throws IOException, InterruptedException {
    Instant began = Instant.now();
    boolean ofPart = author.gathered != null;
    Origin origin = author.origin;
    String attempt =
        !ofPart
                && store.reserve(nameOf(shard, null, VERSIONS))
                && store.reserve(nameOf(shard, null, BUNDLES))
            ? null
            : HexFormat.of().toHexDigits(ATTEMPTS.nextLong());
    try (VersionList earlier = base == null ? VersionList.empty() : base.versions(shard)) {
      var leftOut = new HashSet<String>();
      Part part = copy(shard, attempt, earlier, source, leftOut);
      var note =
          new Note(
              author.subject,
              began.toString(),
              part,
              origin == null ? null : origin.leavingOut(leftOut),
              author.gathered);
      store.replace(nameOf(shard, ofPart ? attempt : null, NOTE), CheckedJson.write(note));
      return note;
    }
  }

  private Part copy(
      int shard, @Nullable String attempt, VersionList earlier, Source source, Set<String> leftOut)
      throws IOException, InterruptedException {
    var counts = new EnumMap<Action, Long>(Action.class);
    MessageDigest ofBundles = sha256();
    MessageDigest ofVersions = sha256();
    try (BackupStore.Draft bundlesFile = store.write(nameOf(shard, attempt, BUNDLES));
        BackupStore.Draft versionsFile = store.write(nameOf(shard, attempt, VERSIONS))) {
      try (var bundles =
              new BundleStream.Writer(
                  new DigestOutputStream(bundlesFile.stream(), ofBundles),
                  BUNDLE_WRITES,
                  BUNDLE_BYTES);
          var versions =
              new DataOutputStream(
                  new ZstdOutputStream(
                      new DigestOutputStream(versionsFile.stream(), ofVersions),
                      BundleStream.COMPRESSION_LEVEL))) {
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
      // A list of versions is what shows a backup as begun.
      versionsFile.commit();
      bundlesFile.commit();
    }
    return new Part(
        HexFormat.of().formatHex(ofBundles.digest()),
        counts.getOrDefault(Action.PUT, 0L),
        counts.getOrDefault(Action.DELETE, 0L),
        counts.getOrDefault(Action.TAKEDOWN, 0L),
        HexFormat.of().formatHex(ofVersions.digest()),
        attempt);
  }

  /**
   * The latest note of a shard among these files, if that and its own files are sound. An earlier
   * one never stands in for it, since that may be of an earlier backup.
   */
  public @Nullable Note soundNote(int shard, List<String> names) {
    try {
      Note latest = null;
      for (String name : notesOf(shard, names)) {
        Note note = readNote(name);
        if (latest == null || Instant.parse(note.began).isAfter(Instant.parse(latest.began))) {
          latest = note;
        }
      }
      if (latest != null) {
        verifyBundles(shard, latest.part);
        verifyVersions(shard, latest.part);
      }
      return latest;
    } catch (IOException | DateTimeException _) {
      return null;
    }
  }

  private static List<String> notesOf(int shard, List<String> names) {
    String stem = nameOf(shard, null, ".");
    return names.stream()
        .filter(name -> name.startsWith(stem) && name.endsWith(NOTE))
        .filter(OF_A_SHARD.asMatchPredicate())
        .toList();
  }

  private Note readNote(String name) throws IOException {
    ObjectNode json = JSON.readValue(read(name), ObjectNode.class);
    if (CheckedJson.hasChecksum(json)) {
      CheckedJson.verify(json, name);
    }
    json.putIfAbsent("origin", json.nullNode());
    json.putIfAbsent("gathered", json.nullNode());
    json.withObjectProperty("part").putIfAbsent("attempt", json.nullNode());
    return JSON.treeToValue(json, Note.class);
  }

  /** Whether any of these files is the note of a part. */
  public static boolean hasParts(List<String> names) {
    return names.stream().anyMatch(NOTE_OF_A_PART.asMatchPredicate());
  }

  /** Declares the backup complete, once every shard has been written. */
  public void seal(Manifest manifest) throws IOException {
    List<String> present = store.prepare();
    if (present.contains(MANIFEST)) {
      var late = new IOException(store + " was completed by another command meanwhile");
      try {
        tidy(manifest());
      } catch (IOException e) {
        late.addSuppressed(e);
      }
      throw late;
    }
    Set<String> files = filesOf(manifest);
    var missing = new TreeSet<>(files);
    present.forEach(missing::remove);
    if (!missing.isEmpty()) {
      throw new IOException(store.placeOf(missing.first()) + " is missing: give --resume");
    }
    store.force(files);
    store.conclude(MANIFEST, CheckedJson.write(manifest));
    writeMapping(manifest);
  }

  /** The manifest of a backup with these files, if its command died as it sealed it. Else null. */
  public @Nullable Manifest unfinishedSeal(List<String> names) throws IOException {
    return !names.contains(MAPPING)
            && !notesOf(0, names).isEmpty()
            && (names.contains(MANIFEST) || store.concludeForAnother(MANIFEST, names))
        ? manifest()
        : null;
  }

  /** It follows the manifest, so whoever writes it, and however late, it says the same. */
  public void writeMapping(Manifest sealed) throws IOException {
    store.replace(
        MAPPING, JSON.writerWithDefaultPrettyPrinter().writeValueAsBytes(sealed.mapping()));
  }

  /** Removes the notes of a sealed backup, and the attempts that lost. */
  public void tidy(Manifest manifest) throws IOException {
    Set<String> wanted = filesOf(manifest);
    store.discard(
        store.prepare().stream()
            .filter(name -> OF_A_SHARD.matcher(name).matches() && !wanted.contains(name))
            .toList());
  }

  private static Set<String> filesOf(Manifest manifest) {
    var names = new HashSet<String>();
    for (int shard = 0; shard < manifest.shards(); shard++) {
      String attempt = manifest.parts().get(shard).attempt();
      names.addAll(List.of(nameOf(shard, attempt, BUNDLES), nameOf(shard, attempt, VERSIONS)));
    }
    return names;
  }

  /** Where the collection's fields are, in the form that a new cluster takes. */
  public String mapping() {
    return store.placeOf(MAPPING);
  }

  /** Fails unless the file of the mapping says what the manifest does. */
  public void verifyMapping(Manifest manifest) throws IOException {
    String problem =
        mapping()
            + " is missing or changed. "
            + MANIFEST
            + " has what it should hold, under [mapping], and `verify-backup --save-mapping` writes that to a file";
    try {
      if (JSON.readTree(read(MAPPING)).equals(manifest.mapping())) {
        return;
      }
    } catch (IOException e) {
      throw new IOException(problem, e);
    }
    throw new IOException(problem);
  }

  public Manifest manifest() throws IOException {
    String file = store.placeOf(MANIFEST);
    try {
      JsonNode fields = JSON.readTree(read(MANIFEST));
      int format = fields.path("format").asInt();
      if (format < 1 || format > Manifest.FORMAT) {
        throw new IOException(
            "%s is in format %s, and this program reads only formats up to %d"
                .formatted(file, fields.get("format"), Manifest.FORMAT));
      }
      if (format >= Manifest.FORMAT) {
        CheckedJson.verify((ObjectNode) fields, file);
      }
      if (format < 2) {
        ((ObjectNode) fields).putNull("origin");
      }
      if (format < 3) {
        ((ObjectNode) fields).putNull("settings");
      }
      if (format < 4) {
        ((ObjectNode) fields).putNull("index").putNull("base");
      }
      for (JsonNode part : fields.path("parts")) {
        if (part instanceof ObjectNode object) {
          object.putIfAbsent("attempt", object.nullNode());
          if (format < 4) {
            object.putNull("versionsSha256");
          }
        }
      }
      Manifest manifest = JSON.treeToValue(fields, Manifest.class);
      if (manifest.parts().size() != manifest.shards()) {
        throw new IOException(file + " is damaged: it does not list every shard");
      }
      return manifest;
    } catch (NoSuchFileException e) {
      throw new IOException(store + " has no " + MANIFEST + ", so it is no complete backup", e);
    } catch (JacksonException e) {
      throw new IOException(file + " is damaged: " + e.getOriginalMessage(), e);
    }
  }

  /** Fails unless the shard's writes are exactly what was written. */
  void verifyBundles(int shard, Part part) throws IOException {
    verify(nameOf(shard, part.attempt(), BUNDLES), part.sha256());
  }

  /** Likewise for its list of ids, if its release wrote one. */
  void verifyVersions(int shard, Part part) throws IOException {
    if (part.versionsSha256() != null) {
      verify(nameOf(shard, part.attempt(), VERSIONS), part.versionsSha256());
    }
  }

  private void verify(String name, String sha256) throws IOException {
    MessageDigest digest = sha256();
    try (var in = new DigestInputStream(store.open(name), digest)) {
      in.transferTo(OutputStream.nullOutputStream());
    }
    if (!HexFormat.of().formatHex(digest.digest()).equals(sha256)) {
      throw new IOException(store.placeOf(name) + " is damaged: it fails its checksum");
    }
  }

  BundleStream.Reader bundles(int shard, Part part) throws IOException {
    return new BundleStream.Reader(store.open(nameOf(shard, part.attempt(), BUNDLES)));
  }

  VersionList versions(int shard, Part part) throws IOException {
    return VersionList.open(store.open(nameOf(shard, part.attempt(), VERSIONS)));
  }

  public BackupStore store() {
    return store;
  }

  private byte[] read(String name) throws IOException {
    try (InputStream in = store.open(name)) {
      return in.readAllBytes();
    }
  }

  private static String nameOf(int shard, @Nullable String attempt, String ending) {
    return String.format(
        Locale.ROOT, "shard-%05d%s%s", shard, attempt == null ? "" : "." + attempt, ending);
  }

  static MessageDigest sha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK has SHA-256", e);
    }
  }
}
