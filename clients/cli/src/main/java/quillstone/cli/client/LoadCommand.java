package quillstone.cli.client;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import quillstone.api.input.Names;
import quillstone.cli.text.TextLines;
import quillstone.cli.text.TextLines.BadLineException;
import quillstone.model.schema.Json;

/** Loads files of documents. */
@Command(
    name = "load",
    description =
        "Loads NDJSON files, plain or gzipped: one JSON object with an id on each line. Bad lines are named and skipped, and the exit code is then 1. Running it again puts the same documents again.")
public final class LoadCommand implements Callable<Integer> {
  /** A file that starts with this many bad lines is of another kind, such as CSV or UTF-16. */
  private static final int MAX_BAD_FIRST_LINES = 20;

  @Mixin final Connection connection = new Connection();

  @Parameters(arity = "1..*", paramLabel = "FILE", description = "A file, or - for standard input.")
  List<Path> files = List.of();

  @Option(
      names = "--id-field",
      paramLabel = "NAME",
      description = "The field that holds each document's id.")
  String idField = "id";

  @Override
  public Integer call() throws IOException, InterruptedException {
    var tally = new Tally("loaded");
    try (var client = connection.open();
        var sender = new BulkSender(client, tally)) {
      for (Path file : files) {
        try (var lines = new TextLines(file)) {
          load(lines, sender, tally);
        }
      }
    } finally {
      System.out.println(tally.summary());
    }
    return tally.anyFailed() ? 1 : 0;
  }

  private void load(TextLines lines, BulkSender sender, Tally tally)
      throws IOException, InterruptedException {
    boolean anyGood = false;
    int bad = 0;
    while (true) {
      try {
        String line = lines.next();
        if (line == null) {
          return;
        }
        if (!line.isBlank()) {
          String id = idOf(line);
          if (!Names.isId(id)) {
            // Encoding would turn half a surrogate pair into "?", which is another id.
            throw new BadLineException(
                "an id must be valid Unicode of 1 to " + Names.ID_BYTES + " bytes");
          }
          var action = JsonNodeFactory.instance.objectNode();
          action.putObject("index").put("_id", id);
          sender.add(id, action + "\n" + line + "\n", lines.place());
          anyGood = true;
        }
      } catch (BadLineException e) {
        tally.failed(lines.place(), e.getMessage());
        if (!anyGood && ++bad == MAX_BAD_FIRST_LINES) {
          throw new IOException(
              lines.place() + ": no line of this file so far is a document, so loading stops here",
              e);
        }
      }
    }
  }

  private String idOf(String line) throws IOException {
    try (JsonParser json = Json.FACTORY.createParser(line)) {
      if (json.nextToken() != JsonToken.START_OBJECT) {
        throw new BadLineException("expected one JSON object on each line");
      }
      while (json.nextToken() == JsonToken.FIELD_NAME) {
        boolean wanted = json.currentName().equals(idField);
        JsonToken value = json.nextToken();
        if (!wanted) {
          json.skipChildren();
        } else if (value == JsonToken.VALUE_NUMBER_INT
            || (value == JsonToken.VALUE_STRING && !json.getText().isEmpty())) {
          return json.getText();
        } else {
          throw new BadLineException(
              "\"" + idField + "\" must be text or a whole number, and not empty");
        }
      }
      throw new BadLineException(
          "there is no \"" + idField + "\" field: name the id's field with --id-field");
    } catch (JacksonException e) {
      throw new BadLineException(
          "expected one JSON object on each line: " + e.getOriginalMessage());
    }
  }
}
