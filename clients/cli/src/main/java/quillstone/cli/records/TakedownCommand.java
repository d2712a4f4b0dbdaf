package quillstone.cli.records;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import quillstone.cli.bucket.Location;
import quillstone.cli.bucket.Stores;
import quillstone.cli.client.Connection;
import quillstone.cli.client.Patience;
import quillstone.cli.client.Tally;
import quillstone.client.Client;
import quillstone.client.Response;

/** Takes documents down for good. */
@Command(
    name = "takedown",
    description =
        "Deletes documents for good. No later write brings one back. Ids that no document has are listed and left, and the exit code is then 1.")
public final class TakedownCommand implements Callable<Integer> {
  @Mixin final Connection connection = new Connection();

  @Parameters(paramLabel = "ID")
  List<String> ids = List.of();

  @Option(
      names = "--file",
      converter = Location.Parser.class,
      paramLabel = "FILE",
      description =
          "One id on each line, or a list from the command receipts. It may be at s3://BUCKET/KEY, and - is standard input.")
  @Nullable Location file;

  @Mixin final Stores stores = new Stores();

  @Option(names = "--reason", paramLabel = "TEXT", description = "Why, for the record.")
  String reason = "";

  @Option(
      names = "--include-absent",
      description =
          "Also take down ids that no document has, so that none can be loaded later. A cluster that is being restored always does.")
  boolean includeAbsent;

  @Option(
      names = "--list-of",
      paramLabel = "INDEX",
      description = "Your word that this index, whose exported list it is, had the same documents.")
  @Nullable String listOf;

  private final Tally tally = new Tally("taken down");

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (ids.isEmpty() == (file == null)) {
      throw new IllegalArgumentException("give either ids or --file");
    }
    try (var client = connection.open();
        var list = new IdList(client.collection(), () -> indicesOf(client), tally::failed)) {
      if (file == null) {
        list.addArguments(ids);
      } else {
        list.addFile(stores.linesAt(file));
      }
      for (var seal : list.seals().entrySet()) {
        new ListTarget(client, listOf).requireFit(seal.getValue(), seal.getKey());
      }
      boolean restoring = (list.hasReceipts() || !includeAbsent) && isRestoring(client);
      new TakedownRun(client, tally, reason, file == null)
          .takeDown(list.entries(), includeAbsent, restoring);
      // Those that it has are to hold all the same.
      for (JsonNode seal : list.seals().values()) {
        LeftOutCopies.requireNone(
            Export.originOfSeal(seal),
            "its lines are dealt with, but " + file,
            LeftOutCopies.EXPORT_AGAIN);
      }
    } finally {
      if (file != null) {
        System.out.println(tally.summary());
      }
    }
    return tally.anyFailed() ? 1 : 0;
  }

  /** A hit that a search of an alias gave names the index itself. */
  private static List<String> indicesOf(Client client) throws IOException {
    try {
      Response described = Patience.ask(client, client.collectionPath());
      return described.ok()
          ? described.json().propertyStream().map(Map.Entry::getKey).toList()
          : List.of();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IOException("interrupted", e);
    }
  }

  /** Until a restore ends, an id that no document has may be one that is still to come. */
  private static boolean isRestoring(Client client) throws IOException, InterruptedException {
    Response origin = Patience.ask(client, TakedownRun.originPath(client));
    return origin.status() == 409
        ? origin.json().at("/error/type").asText().equals("restore_in_progress_exception")
        : origin.ok() && origin.json().path("restoring").asBoolean();
  }
}
