package quillstone.cli.records;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import quillstone.cli.bucket.Location;
import quillstone.cli.bucket.Stores;
import quillstone.cli.client.Connection;
import quillstone.cli.client.Tally;
import quillstone.client.Request;
import quillstone.model.document.Key;
import quillstone.records.backup.Backup;
import quillstone.records.backup.BackupFolder;
import quillstone.records.backup.BackupPage;
import quillstone.records.backup.Manifest;
import quillstone.records.backup.Manifest.Part;
import quillstone.records.backup.Origin;
import quillstone.records.listing.KnownVersions;
import quillstone.records.listing.Page;

/** Copies a running cluster's collection to a folder or a bucket. */
@Command(
    name = "backup",
    description =
        "Copies every write acknowledged so far to a new folder, while the cluster goes on serving.")
public final class BackupCommand implements Callable<Integer> {
  private static final int NODES_PER_READER = 4;
  private static final String WRITTEN_BUT = "the backup is written, but";
  private static final Duration ANNOUNCING = Duration.ofSeconds(5);

  @Mixin final Connection connection = new Connection();

  @Parameters(
      paramLabel = "FOLDER",
      converter = Location.Parser.class,
      description = "A folder or s3://BUCKET/PATH that is new or empty.")
  Location path = new Location.Local(Path.of(""));

  @Mixin final Stores stores = new Stores();

  @Option(
      names = "--parallel",
      paramLabel = "N",
      description = "How many shards to read at once. Without it: one for every four data nodes.")
  @Nullable Integer parallel;

  @Option(
      names = "--base",
      paramLabel = "FOLDER",
      converter = Location.Parser.class,
      description =
          "Copy only what differs from this earlier backup, which the new one then needs.")
  @Nullable Location basePath;

  @Option(
      names = "--resume",
      description =
          "Go on with a backup that was cut short, or complete one that was made in parts.")
  boolean resume;

  @Option(
      names = "--part",
      paramLabel = "K/N",
      converter = ShardShare.Parser.class,
      description =
          "Copy only the Kth of N shares of the shards, while other commands copy the rest.")
  @Nullable ShardShare part;

  @Override
  public Integer call() throws IOException, InterruptedException {
    var folder = new BackupFolder(stores.backupAt(path));
    var tally = new Tally("copied");
    Backup base = basePath == null ? null : Backup.open(stores.backupAt(basePath));
    try (var session = new Session(connection)) {
      session.requireChosen();
      Export export = Export.begin(session, "/_backup", false);
      if (base != null) {
        requireFit(base, export);
      }
      List<String> names = resume ? folder.store().prepare() : List.of();
      boolean ofParts = BackupFolder.hasParts(names);
      Manifest sealed = folder.unfinishedSeal(names);
      if (sealed != null && export.indexUuid().equals(sealed.index())) {
        folder.writeMapping(sealed);
        finish(folder, export, sealed, ofParts);
        LeftOutCopies.requireNone(sealed.origin(), WRITTEN_BUT, LeftOutCopies.EXPORT_AGAIN);
        return 0;
      }
      List<String> present = folder.create(resume || part != null);
      Manifest.Base link =
          base == null
              ? null
              : new Manifest.Base(
                  folder.store().pathTo(base.folder().store()), base.manifest().fingerprint());
      String subject =
          export.origin().cluster()
              + " "
              + export.indexUuid()
              + (export.origin().copy() == null ? "" : " " + export.origin().copy())
              + (base == null ? "" : " " + base.manifest().fingerprint());
      int shards = session.get("/_refresh").json().required("_shards").required("total").asInt();
      var notes = new BackupFolder.Note[shards];
      ShardShare share = part == null ? ShardShare.ALL : part;
      // All are checked first, so that nothing is written into a backup of something else.
      ParallelWork.forEach(
          shards,
          ParallelWork.localParallel(),
          shard -> {
            if (share.has(shard)) {
              notes[shard] = folder.soundNote(shard, present);
              if (notes[shard] != null && !notes[shard].subject().equals(subject)) {
                throw new IOException(
                    path
                        + " was begun with another cluster, index or --base: give this backup a new folder");
              }
              if (notes[shard] != null && !resume) {
                throw new IOException(
                    "%s is not empty, and has this part as it was at %s: give each backup a new folder, or go on with this one by --resume"
                        .formatted(path, notes[shard].began()));
              }
            }
          });
      long gathered = Objects.requireNonNullElse(export.gathered(), 0L);
      var author =
          new BackupFolder.Author(subject, export.origin(), part == null ? null : gathered);
      dropOutdated(notes, gathered);
      var turns = new ReadingTurns(parallel == null ? readersFor(session, share) : parallel);
      ParallelWork.forEach(
          shards,
          turns.threads(),
          shard -> {
            if (share.has(shard) && isToBeRead(notes[shard], export)) {
              if (base != null) {
                base.verifyIds(shard);
                base.verify(shard);
              }
              try (var turn = turns.await()) {
                notes[shard] =
                    folder.write(
                        shard,
                        base,
                        author,
                        (id, known) -> read(export, new Key(shard, id), known, tally, turn));
              }
            }
          });
      Origin origin = worstOf(export.origin(), notes);
      if (part == null) {
        origin = seal(folder, export.renewed(), notes, link, ofParts);
      } else {
        System.out.println(
            "This part is written. Once all are in the folder, complete the backup with --resume in place of --part.");
      }
      if (base != null || resume) {
        System.out.println(tally.summary() + " this time.");
      }
      // It is worth having all the same.
      LeftOutCopies.requireNone(origin, WRITTEN_BUT, LeftOutCopies.EXPORT_AGAIN);
    }
    return 0;
  }

  private static int readersFor(Session session, ShardShare share)
      throws IOException, InterruptedException {
    return Math.clamp(
        session.dataNodes() / NODES_PER_READER / share.of(), 1, ParallelWork.MAX_PARALLEL);
  }

  /** A machine's working folder never learns that the backup which it was for is complete. */
  private static void dropOutdated(BackupFolder.@Nullable Note[] notes, long gathered) {
    int dropped = 0;
    for (int shard = 0; shard < notes.length; shard++) {
      BackupFolder.Note note = notes[shard];
      if (note != null && note.precedes(gathered)) {
        notes[shard] = null;
        dropped++;
      }
    }
    if (dropped > 0) {
      System.out.printf(
          Locale.ROOT,
          "Another backup in parts has been completed since %,d of these shards were read, so they are read again.%n",
          dropped);
    }
  }

  /** A shard that lacked a copy's writes is read again, once no copy is left out. */
  private static boolean isToBeRead(BackupFolder.@Nullable Note note, Export export) {
    return note == null
        || (!LeftOutCopies.of(note.origin()).isEmpty() && export.origin().leftOut().isEmpty());
  }

  private static Origin worstOf(Origin now, BackupFolder.Note[] notes) {
    Origin origin = now;
    for (BackupFolder.Note note : notes) {
      if (note != null && note.origin() != null) {
        origin = origin.noBetterThan(note.origin());
      }
    }
    return origin;
  }

  private void requireFit(Backup base, Export export) throws IOException {
    Manifest earlier = base.manifest();
    if (earlier.index() == null || earlier.origin() == null) {
      throw new IOException(
          basePath + " is of an earlier release, and cannot be a base: take a full backup first");
    }
    if (!earlier.origin().cluster().equals(export.origin().cluster())
        || !earlier.index().equals(export.indexUuid())) {
      throw new IOException(
          basePath
              + " is of another cluster or index, and cannot be a base: take a full backup first");
    }
    if (base.layers().size() >= Backup.MAX_LAYERS) {
      throw new IOException(
          basePath
              + " ends a chain of "
              + Backup.MAX_LAYERS
              + " backups, which is the most: give an earlier one as the base, or take a full backup");
    }
  }

  private Origin seal(
      BackupFolder folder,
      Export export,
      BackupFolder.Note[] written,
      Manifest.@Nullable Base base,
      boolean ofParts)
      throws IOException, InterruptedException {
    Session session = export.session();
    Origin origin = worstOf(export.origin(), written);
    List<BackupFolder.Note> notes = List.of(written);
    List<Part> parts = notes.stream().map(BackupFolder.Note::part).toList();
    var manifest =
        new Manifest(
            Manifest.FORMAT,
            session.collection(),
            origin,
            notes.stream()
                .map(note -> Instant.parse(note.began()))
                .min(Instant::compareTo)
                .orElseThrow()
                .toString(),
            notes.size(),
            export.mapping() == null ? session.latestMapping() : export.mapping(),
            export.settings() == null ? session.clusterSettings() : export.settings(),
            parts,
            export.indexUuid(),
            base);
    folder.seal(manifest);
    finish(folder, export, manifest, ofParts);
    return origin;
  }

  private void finish(BackupFolder folder, Export export, Manifest manifest, boolean ofParts) {
    System.out.println(describe(path, manifest));
    if (resume) {
      System.out.println("Its earliest shard was read at " + manifest.began() + ".");
    }
    try {
      folder.tidy(manifest);
    } catch (IOException e) {
      System.out.println("It is whole, but what else was written there stays: " + e.getMessage());
    }
    Origin origin = manifest.origin();
    boolean lags =
        origin != null && Boolean.TRUE.equals(origin.lagging()) && origin.rivals().isEmpty();
    if (lags) {
      System.out.println(
          "This index has been swapped out, or is a copy that is yet to be swapped in. Its backup may lack the writes of the index in service, so health does not count it.");
    }
    if (!lags && LeftOutCopies.of(origin).isEmpty()) {
      long began = Instant.parse(manifest.began()).toEpochMilli();
      announce(export, "done?began=" + began + "&", "its health shows an earlier backup");
    }
    if (ofParts && export.gathered() != null) {
      announce(
          export,
          "gathered?",
          "it cannot tell these parts from those of the next backup: remove their working folders");
    }
  }

  /** A backup needs no controller, so this is tried once. */
  private static void announce(Export export, String call, String otherwise) {
    String target = export.session().path() + "/_backup/" + call + export.sameIndex();
    if (!export
        .session()
        .tryOnce(Request.write("POST", target, new byte[0]).withTimeout(ANNOUNCING))) {
      System.out.println("The cluster did not record it, so " + otherwise + ".");
    }
  }

  static String describe(Location path, Manifest manifest) {
    return String.format(
        Locale.ROOT,
        "%s holds %,d documents, %,d deletions and %,d takedowns.",
        path,
        manifest.total(Part::documents),
        manifest.total(Part::deletions),
        manifest.total(Part::takedowns));
  }

  private static BackupPage read(
      Export export, Key after, KnownVersions known, Tally tally, ReadingTurns.Turn turn)
      throws IOException, InterruptedException {
    var page = BackupPage.decode(export.backupPage(Page.cursor(after), known).body());
    tally.done(page.changed().writes().size());
    if (page.changed().last()) {
      turn.close();
    }
    return page;
  }
}
