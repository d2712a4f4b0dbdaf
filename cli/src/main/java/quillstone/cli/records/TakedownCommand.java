package quillstone.cli.records;

import static java.util.stream.Gatherers.windowFixed;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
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
import quillstone.cli.client.Patience;
import quillstone.cli.client.Tally;
import quillstone.cli.records.IdList.Entry;
import quillstone.cli.text.Terminal;
import quillstone.client.Client;
import quillstone.client.Request;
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
      paramLabel = "FILE",
      description =
          "One id on each line, or a list from the command receipts. - is standard input.")
  @Nullable Path file;

  @Option(names = "--reason", paramLabel = "TEXT", description = "Why, for the record.")
  String reason = "";

  @Option(
      names = "--include-absent",
      description =
          "Also take down ids that no document has, so that none can be loaded later. A cluster that is being restored always does.")
  boolean includeAbsent;

  private final Tally tally = new Tally("taken down");

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (ids.isEmpty() == (file == null)) {
      throw new IllegalArgumentException("give either ids or --file");
    }
    try (var client = connection.open()) {
      var list = new IdList(client.collection(), tally::failed);
      if (file == null) {
        list.addArguments(ids);
      } else {
        list.addFile(file);
      }
      includeAbsent = includeAbsent || isRestoring(client);
      takeDownAll(client, list.entries());
    } finally {
      if (file != null) {
        System.out.println(tally.summary());
      }
    }
    return tally.anyFailed() ? 1 : 0;
  }

  /** Until a restore ends, an id that no document has may be one that is still to come. */
  private static boolean isRestoring(Client client) throws IOException, InterruptedException {
    String target = client.collectionPath() + "/_takedowns/origin";
    var patience = new Patience();
    Response origin = client.send(Request.read(target)).join();
    while (Patience.isPassing(origin.status())) {
      patience.pause(Connection.reason(origin.status(), origin.json()));
      origin = client.send(Request.read(target)).join();
    }
    return origin.status() == 409
        && origin.json().at("/error/type").asText().equals("restore_in_progress_exception");
  }

  /** A shard that cannot be read holds up only its own ids. */
  private void takeDownAll(Client client, List<Entry> all)
      throws IOException, InterruptedException {
    var patience = new Patience();
    for (List<Entry> entries = all; !entries.isEmpty(); ) {
      List<Entry> undecided = takeDownOrLeave(client, entries);
      if (undecided.size() < entries.size()) {
        patience.progressed();
      }
      if (!undecided.isEmpty()) {
        patience.pause("the cluster has not been able to look up " + undecided.getFirst().place());
      }
      entries = undecided;
    }
  }

  /** Returns the entries that the cluster could not look up. */
  private List<Entry> takeDownOrLeave(Client client, List<Entry> entries) throws IOException {
    var undecided = new ArrayList<Entry>();
    var toLookUp = new ArrayList<Entry>();
    try (var sender = new BulkSender(client, tally)) {
      for (Entry entry : entries) {
        if (includeAbsent && entry.doubt() == null) {
          takeDown(client, sender, entry);
        } else {
          toLookUp.add(entry);
        }
      }
      var lookup = new IdLookup(client);
      for (var batch : toLookUp.stream().gather(windowFixed(IdLookup.BATCH)).toList()) {
        var states = lookup.states(batch.stream().map(Entry::id).toList()).iterator();
        for (Entry entry : batch) {
          switch (states.next()) {
            case LIVE -> takeDown(client, sender, entry);
            case TAKEN_DOWN -> done(entry, "is taken down, as it was already.");
            case ABSENT -> tally.failed(entry.place(), whyLeft(entry));
            case UNKNOWN -> undecided.add(entry);
          }
        }
      }
    }
    return undecided;
  }

  private void takeDown(Client client, BulkSender sender, Entry entry) throws IOException {
    String why = Objects.requireNonNullElse(entry.reason(), reason);
    if (file == null) {
      JsonNode answer = Connection.expectOk(client.takedown(entry.id(), why).join());
      boolean wasLive = answer.path("was_live").asBoolean();
      done(entry, wasLive ? "is taken down." : "is taken down. No document had that id.");
    } else {
      var action = JsonNodeFactory.instance.objectNode();
      action.putObject("takedown").put("_id", entry.id()).put("reason", why);
      sender.add(entry.id(), action + "\n", entry.place());
    }
  }

  private void done(Entry entry, String outcome) {
    tally.done(1);
    if (file == null) {
      System.out.println(Terminal.safe(entry.id()) + " " + outcome);
    }
  }

  private static String whyLeft(Entry entry) {
    return entry.doubt() == null
        ? "no document has the id [%s]: correct it, or take it down with --include-absent"
            .formatted(entry.id())
        : ("the id [%s] %s, and no document has it: correct it, or write the line as"
                + " {\"_id\": \"...\"} and give --include-absent")
            .formatted(entry.id(), entry.doubt());
  }
}
