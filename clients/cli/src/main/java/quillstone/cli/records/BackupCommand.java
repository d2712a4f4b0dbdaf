package quillstone.cli.records;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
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
import quillstone.model.document.Key;
import quillstone.records.backup.BackupFolder;
import quillstone.records.backup.Bundle;
import quillstone.records.backup.Manifest;
import quillstone.records.backup.Manifest.Part;
import quillstone.records.backup.Origin;
import quillstone.records.listing.Page;

/** Copies a running cluster's collection to a folder. */
@Command(
    name = "backup",
    description =
        "Copies every write acknowledged so far to a new folder, while the cluster goes on serving.")
public final class BackupCommand implements Callable<Integer> {
  private static final int NODES_PER_READER = 4;

  @Mixin final Connection connection = new Connection();

  @Parameters(paramLabel = "FOLDER", description = "A folder that is new or empty.")
  Path path = Path.of("");

  @Option(
      names = "--parallel",
      paramLabel = "N",
      description = "How many shards to read at once. Without it: one for every four data nodes.")
  @Nullable Integer parallel;

  @Override
  public Integer call() throws IOException, InterruptedException {
    var folder = new BackupFolder(path);
    var tally = new Tally("copied");
    try (var session = new Session(connection)) {
      Origin origin = session.origin("/_backup", false);
      folder.create();
      Instant began = Instant.now();
      int shards = session.get("/_refresh").json().required("_shards").required("total").asInt();
      var parts = new Part[shards];
      Session.forEach(
          shards,
          parallel == null
              ? Math.clamp(session.dataNodes() / NODES_PER_READER, 1, Session.MAX_PARALLEL)
              : parallel,
          shard ->
              parts[shard] =
                  folder.write(shard, id -> read(session, origin, new Key(shard, id), tally)));
      var manifest =
          new Manifest(
              Manifest.FORMAT,
              session.collection(),
              origin,
              began.toString(),
              shards,
              session.latestMapping(),
              session.clusterSettings(),
              List.of(parts));
      folder.seal(manifest);
      System.out.printf(
          Locale.ROOT,
          "%s holds %,d documents, %,d deletions and %,d takedowns.%n",
          path,
          manifest.total(Part::documents),
          manifest.total(Part::deletions),
          manifest.total(Part::takedowns));
      session.requireNoneLeftOut("the backup");
    }
    return 0;
  }

  private static Bundle read(Session session, Origin origin, Key after, Tally tally)
      throws IOException, InterruptedException {
    var bundle = Bundle.decode(session.page("/_backup", origin, false, Page.cursor(after)).body());
    tally.done(bundle.writes().size());
    return bundle;
  }
}
