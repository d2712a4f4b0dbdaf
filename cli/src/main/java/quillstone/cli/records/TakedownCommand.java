package quillstone.cli.records;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import quillstone.cli.client.BulkSender;
import quillstone.cli.client.Connection;
import quillstone.cli.client.Tally;
import quillstone.cli.text.Terminal;

/** Takes documents down for good. */
@Command(name = "takedown", description = "Deletes ids for good. No later write brings one back.")
public final class TakedownCommand implements Callable<Integer> {
  @Mixin final Connection connection = new Connection();

  @Parameters(paramLabel = "ID")
  List<String> ids = List.of();

  @Option(
      names = "--file",
      paramLabel = "FILE",
      description =
          "One id on each line, or a list from the command receipts. - is standard input.")
  @Nullable Path file;

  @Option(names = "--reason", paramLabel = "TEXT", description = "Why, for the record.")
  String reason = "";

  @Override
  public Integer call() throws IOException {
    if (ids.isEmpty() == (file == null)) {
      throw new IllegalArgumentException("give either ids or --file");
    }
    if (file != null) {
      return takeDown(TakedownList.read(file));
    }
    TakedownList.check(ids);
    try (var client = connection.open()) {
      for (String id : ids) {
        JsonNode answer = Connection.expectOk(client.takedown(id, reason).join());
        System.out.println(
            Terminal.safe(id)
                + " is taken down."
                + (answer.path("was_live").asBoolean() ? "" : " No document had that id."));
      }
    }
    return 0;
  }

  private int takeDown(TakedownList list) throws IOException {
    var tally = new Tally("taken down");
    try (var client = connection.open();
        var sender = new BulkSender(client, tally)) {
      for (TakedownList.Entry entry : list.entries()) {
        var action = JsonNodeFactory.instance.objectNode();
        action
            .putObject("takedown")
            .put("_id", entry.id())
            .put("reason", Objects.requireNonNullElse(entry.reason(), reason));
        sender.add(entry.id(), action + "\n", entry.place());
      }
    } finally {
      System.out.println(tally.summary());
    }
    return tally.anyFailed() ? 1 : 0;
  }
}
