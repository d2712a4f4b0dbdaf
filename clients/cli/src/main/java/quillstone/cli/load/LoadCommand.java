package quillstone.cli.load;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import quillstone.cli.client.BulkSender;
import quillstone.cli.client.Connection;
import quillstone.cli.client.Tally;
import quillstone.cli.text.TextLines.BadLineException;

/** Loads files of documents. */
@Command(
    name = "load",
    description =
        "Loads JSON objects that have an id: one on each line, an array of them, or an export of elasticdump; plain, or in gzip, bzip2 or zstd. Bad records are named and skipped, and the exit code is then 1. Running it again puts the same documents again.")
public final class LoadCommand implements Callable<Integer> {
  /** A file that starts with this many bad lines is of another kind, such as CSV or UTF-16. */
  private static final int MAX_BAD_FIRST_LINES = 20;

  @Mixin final Connection connection = new Connection();

  @Parameters(arity = "1..*", paramLabel = "FILE", description = "A file, or - for standard input.")
  List<Path> files = List.of();

  @Option(
      names = "--id-field",
      paramLabel = "NAME",
      description = "The field that holds each document's id. Without it: id, or an export's _id.")
  @Nullable String idField;

  @Override
  public Integer call() throws IOException, InterruptedException {
    var tally = new Tally("loaded");
    try (var client = connection.open()) {
      var target = new LoadTarget(client, requireNonNullElse(idField, "id"));
      var report = new LoadReport(tally, target::textPaths);
      try (var sender = new BulkSender(client, tally)) {
        var loader = new DocumentLoader(target, sender, report, tally);
        for (Path file : files) {
          try (var records = JsonRecords.open(file)) {
            load(records, loader, tally);
          }
        }
      } finally {
        report.print();
      }
      return tally.anyFailed() || report.missedAllText() ? 1 : 0;
    }
  }

  private void load(JsonRecords records, DocumentLoader loader, Tally tally)
      throws IOException, InterruptedException {
    boolean anyGood = false;
    int bad = 0;
    while (true) {
      try {
        String record = records.next();
        if (record == null) {
          return;
        }
        var document = FileDocument.of(record, idField);
        anyGood = true;
        loader.put(document, records.place());
      } catch (BadLineException e) {
        tally.failed(records.place(), e.getMessage());
        if (!anyGood && ++bad == MAX_BAD_FIRST_LINES) {
          throw new IOException(
              records.place()
                  + ": no line of this file so far is a document, so loading stops here",
              e);
        }
      }
    }
  }
}
