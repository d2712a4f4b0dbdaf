package quillstone.cli.records;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import quillstone.cli.bucket.Location;
import quillstone.cli.bucket.Stores;
import quillstone.cli.client.Tally;
import quillstone.model.document.Action;
import quillstone.model.runtime.OperatorFiles;
import quillstone.model.wire.MalformedException;
import quillstone.records.backup.Backup;
import quillstone.records.backup.Manifest;

/** Reads all of a backup as a restore would, with no cluster. */
@Command(
    name = "verify-backup",
    description =
        "Checks that a backup and its bases are whole and can be read. It needs no cluster.")
public final class VerifyBackupCommand implements Callable<Integer> {
  @Parameters(
      paramLabel = "FOLDER",
      converter = Location.Parser.class,
      description = "A folder or s3://BUCKET/PATH that the command backup filled.")
  Location path = new Location.Local(Path.of(""));

  @Mixin final Stores stores = new Stores();

  @Option(
      names = "--save-mapping",
      paramLabel = "FILE",
      description = "Also write its fields there, for a new cluster's --mapping.")
  @Nullable Path mappingFile;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Backup backup = Backup.open(stores.backupAt(path));
    if (mappingFile != null) {
      OperatorFiles.replace(
          mappingFile, backup.manifest().mapping().toPrettyString().getBytes(UTF_8));
      System.out.println("Its fields are in " + mappingFile + ".");
    }
    var tally = new Tally("read");
    ParallelWork.forEach(
        backup.manifest().shards(),
        ParallelWork.localParallel(),
        shard -> {
          try {
            check(backup, shard, tally);
          } catch (NoSuchFileException e) {
            tally.failed("shard " + shard, e.getFile() + " is missing");
          } catch (IOException | MalformedException e) {
            tally.failed("shard " + shard, String.valueOf(e.getMessage()));
          }
        });
    if (tally.anyFailed()) {
      throw new IOException(path + " cannot be restored");
    }
    backup.folder().verifyMapping(backup.manifest());
    ParallelWork.forEach(
        backup.manifest().shards(), ParallelWork.localParallel(), shard -> checkIds(backup, shard));
    System.out.println(BackupCommand.describe(path, backup.manifest()));
    backup.layers().stream()
        .skip(1)
        .forEach(base -> System.out.println("It needs " + base.folder().store() + "."));
    LeftOutCopies.requireNone(
        backup.manifest().origin(), path + " is undamaged, but", LeftOutCopies.EXPORT_AGAIN);
    System.out.println(
        "It is sound, and has every write acknowledged before " + backup.manifest().began() + ".");
    return 0;
  }

  private void checkIds(Backup backup, int shard) throws IOException {
    try {
      backup.verifyIds(shard);
    } catch (IOException e) {
      throw new IOException(
          "%s can be restored, but cannot be a base, since the file .versions of its shard %d is damaged or missing. Take a full backup"
              .formatted(path, shard),
          e);
    }
  }

  private static void check(Backup backup, int shard, Tally tally)
      throws IOException, InterruptedException {
    backup.verify(shard);
    Manifest.Part part = backup.manifest().parts().get(shard);
    var unread =
        new EnumMap<>(
            Map.of(
                Action.PUT,
                part.documents(),
                Action.DELETE,
                part.deletions(),
                Action.TAKEDOWN,
                part.takedowns()));
    backup.read(
        shard,
        (_, bundle) -> {
          unread.replaceAll((action, count) -> count - bundle.count(action));
          tally.done(bundle.writes().size());
        });
    if (unread.values().stream().anyMatch(count -> count != 0)) {
      throw new IOException("it does not have the counts that backup.json gives");
    }
  }
}
