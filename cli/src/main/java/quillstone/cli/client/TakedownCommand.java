package quillstone.cli.client;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import quillstone.cli.text.Terminal;

/** Takes documents down for good. */
@Command(name = "takedown", description = "Deletes ids for good. No later write brings one back.")
public final class TakedownCommand implements Callable<Integer> {
  @Mixin final Connection connection = new Connection();

  @Parameters(arity = "1..*", paramLabel = "ID")
  List<String> ids = List.of();

  @Option(names = "--reason", paramLabel = "TEXT", description = "Why, for the record.")
  String reason = "";

  @Override
  public Integer call() throws IOException {
    try (var client = connection.open()) {
      for (String id : ids) {
        Connection.expectOk(client.takedown(id, reason).join());
        System.out.println(Terminal.safe(id) + " is taken down.");
      }
    }
    return 0;
  }
}
