package quillstone.cli.records;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import quillstone.cli.client.Connection;
import quillstone.cli.client.Tally;
import quillstone.cli.text.Terminal;
import quillstone.http.document.Receipt;
import quillstone.model.document.Write;
import quillstone.model.schema.InvalidValueException;
import quillstone.records.backup.BackupFolder;
import quillstone.records.backup.Bundle;
import quillstone.records.backup.Manifest;

/** Fills a new cluster from a backup, takedowns first. */
@Command(
    name = "restore",
    sortOptions = false,
    description =
        "Fills a cluster that was created with --restoring from a backup. The takedowns made since the backup go in first.")
public final class RestoreCommand implements Callable<Integer> {
  private static final int RECEIPTS_PER_BUNDLE = 1000;

  @Parameters(paramLabel = "FOLDER", description = "A folder that the command backup filled.")
  Path path = Path.of("");

  @Option(
      names = "--takedowns",
      paramLabel = "FILE",
      description = "The latest list from the command receipts.")
  @Nullable Path takedowns;

  @Option(
      names = "--no-takedowns-since-backup",
      description = "Your word that nothing has been taken down since the backup began.")
  boolean noTakedowns;

  @Option(names = "--resume", description = "Go on with a restore that was cut short.")
  boolean resume;

  @Option(names = "--parallel", paramLabel = "N", description = "How many shards to write at once.")
  int parallel = 12;

  @Mixin final Connection connection = new Connection();

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (noTakedowns == (takedowns != null)) {
      throw new IllegalArgumentException(
          "a backup may hold documents that have been taken down since. Give either --takedowns with the latest list from `quillstone receipts`, or --no-takedowns-since-backup");
    }
    var folder = new BackupFolder(path);
    Manifest manifest = folder.manifest();
    List<Write> receipts = takedowns == null ? List.of() : receipts(takedowns, manifest);
    var tally = new Tally("restored");
    try (var session = new Session(connection)) {
      requireFit(session, folder, manifest);
      Session.forEach(
          manifest.shards(), parallel, shard -> folder.verify(shard, manifest.parts().get(shard)));
      // Once these are acknowledged the cluster refuses their documents, and never stores the text.
      for (int from = 0; from < receipts.size(); from += RECEIPTS_PER_BUNDLE) {
        int to = Math.min(receipts.size(), from + RECEIPTS_PER_BUNDLE);
        session.restore(new Bundle(receipts.subList(from, to), true));
      }
      System.out.printf(
          Locale.ROOT, "%,d takedowns from the list are in place.%n", receipts.size());
      Session.forEach(
          manifest.shards(),
          parallel,
          shard ->
              folder.read(
                  shard,
                  bundle -> {
                    int refused = session.restore(bundle);
                    tally.done(bundle.writes().size() - refused);
                    tally.skippedTakenDown(refused);
                  }));
      session.endRestore();
    }
    System.out.println(tally.summary());
    return 0;
  }

  private static List<Write> receipts(Path file, Manifest manifest) throws IOException {
    TakedownList list = TakedownList.read(file);
    TakedownList.Seal seal = list.seal();
    if (seal == null) {
      throw new IOException(file + " lacks the last line of an exported list, so it is not whole");
    }
    if (!seal.collection().equals(manifest.collection())) {
      throw new IOException(
          Terminal.safe(file + " is of another collection, " + seal.collection()));
    }
    if (seal.asOf().isBefore(Instant.parse(manifest.began()))) {
      throw new IOException(
          "%s was exported at %s, before the backup began at %s, so it has no later takedown"
              .formatted(file, seal.asOf(), manifest.began()));
    }
    var receipts = new ArrayList<Write>();
    for (TakedownList.Entry entry : list.entries()) {
      try {
        receipts.add(Receipt.parse(entry.line().getBytes(UTF_8)).takedown(entry.id()));
      } catch (InvalidValueException e) {
        throw new IOException(Terminal.safe(entry.place() + ": " + e.getMessage()), e);
      }
    }
    return receipts;
  }

  private void requireFit(Session session, BackupFolder folder, Manifest manifest)
      throws IOException, InterruptedException {
    if (!session.mapping().equals(manifest.mapping())) {
      throw new IOException(
          "this cluster has other fields than the backup: create it with --mapping "
              + folder.mapping());
    }
    // A cluster that was not created for a restore refuses any bundle, and says why.
    session.restore(new Bundle(List.of(), true));
    String any = "/_search?size=1&_source=false&timeout=20s&allow_partial_search_results=false";
    if (!resume && !session.get(any).json().required("hits").required("hits").isEmpty()) {
      throw new IOException(
          "this cluster already has documents, which the backup's would be mixed with. To keep them and add the rest, as after a restore that was cut short, give --resume");
    }
  }
}
