package quillstone.cli.records;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import org.apache.lucene.util.IOConsumer;
import org.jspecify.annotations.Nullable;
import quillstone.analysis.InvalidValueException;
import quillstone.api.document.Receipt;
import quillstone.cli.text.Terminal;
import quillstone.cli.text.TextLines;
import quillstone.model.document.Write;
import quillstone.model.schema.LineageIdentity;
import quillstone.records.backup.Manifest;
import quillstone.records.backup.Origin;

/**
 * An exported list of takedowns, which a restore trusts to have all that its backup lacks.
 *
 * @param name where it is from, for messages
 * @param verified whether it is signed with a key that the backup or the operator names
 * @param origin null in a list of the first release
 * @param lineage that of the first site, if it is a standby's
 */
record ReceiptList(
    String name, Instant asOf, boolean verified, @Nullable Origin origin, LineageIdentity lineage) {
  /** Its lineage is empty if it is the list of an earlier release. */
  ReceiptList(String name, Instant asOf, boolean verified, @Nullable Origin origin) {
    this(name, asOf, verified, origin, lineageOf(origin));
  }

  /**
   * What the operator vouches for.
   *
   * @param ofSuccessor that the list's cluster took the place of the backup's
   * @param relative that the index of this name had the backup's documents
   */
  record Word(boolean ofSuccessor, @Nullable String relative) {}

  /**
   * Fails unless the list is whole, unaltered, of the backup's archive, and newer than the backup.
   *
   * @param publicKey that of the list's cluster, if the operator gives it
   */
  static ReceiptList readFor(
      Manifest backup,
      TextLines lines,
      Word word,
      @Nullable String publicKey,
      IOConsumer<Write> takedowns)
      throws IOException {
    String file = lines.name();
    TakedownList.Seal seal = TakedownList.read(lines, entry -> takedowns.accept(takedown(entry)));
    if (seal == null) {
      throw new IOException(
          file
              + " lacks the last line of an exported list, so it is not whole. If `receipts --incomplete` wrote it, give it to `quillstone takedown --file`");
    }
    LineageIdentity lineage = lineageOf(seal.origin());
    boolean onRecord =
        lineage.overlaps(backup.relatives().plus(LineageIdentity.ofBackup(backup.fingerprint())));
    requireDescent(file, seal, backup, word.ofSuccessor);
    if (!onRecord && lineage.overlaps(backup.identity())) {
      throw new IOException(
          Terminal.safe(
              "%s is of %s, which was joined to the backup's %s only after the backup began, and after this list was exported: use a later list"
                  .formatted(file, seal.collection(), backup.collection())));
    }
    if (!onRecord
        && !seal.collection().equals(word.relative)
        && !isNamesake(seal, lineage, backup)) {
      throw new IOException(
          Terminal.safe(
              "%s is of another collection, %s, which is not on record as sharing its takedowns with the backup's %s. If it did, as after a reindex, add --list-of %s"
                  .formatted(file, seal.collection(), backup.collection(), seal.collection())));
    }
    Instant began = Instant.parse(backup.began());
    if (seal.asOf().isBefore(began)) {
      throw new IOException(
          "%s was exported at %s, before the backup began at %s, so it has no later takedown"
              .formatted(file, seal.asOf(), began));
    }
    return new ReceiptList(
        file, seal.asOf(), verify(file, seal, backup.origin(), publicKey), seal.origin());
  }

  /** The list that was just read from a standby, which has been found to fit the backup. */
  static ReceiptList ofStandby(
      StandbyList standby, Path file, @Nullable String publicKey, IOConsumer<Write> takedowns)
      throws IOException {
    String name = standby.name();
    TakedownList.Seal seal = TakedownList.read(file, entry -> takedowns.accept(takedown(entry)));
    if (seal == null || publicKey == null) {
      throw new IOException(name + " gave no signed list");
    }
    seal.requireSignedBy(name, publicKey);
    return new ReceiptList(name, seal.asOf(), true, seal.origin(), standby.lineage());
  }

  /** The same, to stand for a list of an earlier time. */
  ReceiptList datedAt(Instant earlier) {
    return new ReceiptList(name, earlier, verified, origin, lineage);
  }

  private static LineageIdentity lineageOf(@Nullable Origin origin) {
    return origin == null ? LineageIdentity.NONE : origin.lineage();
  }

  /** The name decides only where an earlier release has recorded nothing better. */
  private static boolean isNamesake(
      TakedownList.Seal seal, LineageIdentity ofList, Manifest backup) {
    return seal.collection().equals(backup.collection())
        && (ofList.isEmpty()
            || !backup.identity().namesAnIndex()
            || ofList.mayDescendFrom(backup.identity()));
  }

  private static boolean verify(
      String file, TakedownList.Seal seal, @Nullable Origin ofBackup, @Nullable String givenKey)
      throws IOException {
    Origin ofList = seal.origin();
    String backupsKey = ofBackup == null ? null : ofBackup.publicKey();
    boolean ofSuccessor =
        ofBackup != null && ofList != null && !ofList.cluster().equals(ofBackup.cluster());
    String trusted = givenKey == null && !ofSuccessor ? backupsKey : givenKey;
    if (trusted != null) {
      seal.requireSignedBy(file, trusted);
    } else if (seal.isSigned() || backupsKey != null) {
      // The list's own key shows up an edit, though not a forger who signs anew.
      seal.requireSignedBy(file, seal.fields().at("/origin/public_key").asText());
    }
    return trusted != null;
  }

  private static Write takedown(TakedownList.Entry entry) throws IOException {
    try {
      return Receipt.parse(entry.line().getBytes(UTF_8)).takedown(entry.id());
    } catch (InvalidValueException e) {
      throw new IOException(Terminal.safe(entry.place() + ": " + e.getMessage()), e);
    }
  }

  /** For a takedown from before the backup began. A later one may be later than the list too. */
  IOException lacks(String id) {
    return new IOException(
        Terminal.safe(
            "%s lacks the takedown of [%s], which the backup has, so it may lack later ones too. Find a list that has it. If there is none, give this one to `quillstone takedown --file`, and restore with --no-takedowns-since-backup"
                .formatted(name, id)));
  }

  /**
   * Files of the first release name no cluster. Nothing in the list of a restored cluster tells
   * whether the first one was lost, or lived on and took more down, as after a drill.
   */
  private static void requireDescent(
      String file, TakedownList.Seal seal, Manifest backup, boolean ofSuccessor)
      throws IOException {
    Origin ofList = seal.origin();
    Origin ofBackup = backup.origin();
    if (ofList != null && ofBackup != null && ofList.hasPartedFrom(ofBackup) && !ofSuccessor) {
      throw new IOException(
          "%s and the backup are of different copies of the cluster's data folders, and neither knows of the other's takedowns. If one was a drill, use the real cluster's files. If the cluster was moved in between, add --list-of-successor"
              .formatted(file));
    }
    // The first release recorded no restores, so a cluster that has one gave none of its backups.
    if (ofList == null
        || (ofBackup == null
            ? ofList.restoredFrom().isEmpty()
                && !ofList.lineage().mayShareSourceWith(backup.identity())
            : ofList.cluster().equals(ofBackup.cluster()))) {
      return;
    }
    if (ofBackup != null
        && !ofList.clusters().contains(ofBackup.cluster())
        && !ofList.lineage().hasBeenIn(ofBackup.cluster())) {
      throw new IOException(
          Terminal.safe(
              "%s is of cluster %s, which is neither the backup's cluster %s nor restored from it"
                  .formatted(file, ofList.cluster(), ofBackup.cluster())));
    }
    if (!ofSuccessor) {
      throw new IOException(
          Terminal.safe(
              "%s is of cluster %s, which was restored from %s and knows of no takedown made there afterwards. If it was a drill, use the list of the backup's cluster. If it took that cluster's place, add --list-of-successor"
                  .formatted(
                      file,
                      ofList.cluster(),
                      ofBackup == null
                          ? "another"
                          : "the backup's cluster " + ofBackup.cluster())));
    }
  }
}
