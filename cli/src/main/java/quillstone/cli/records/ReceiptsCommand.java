package quillstone.cli.records;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import quillstone.cli.client.Connection;
import quillstone.client.Request;
import quillstone.model.runtime.DurableFiles;

/** Exports the list of takedowns. */
@Command(
    name = "receipts",
    description =
        "Exports the receipt of every takedown, as NDJSON. The last line says that the list is whole.")
public final class ReceiptsCommand implements Callable<Integer> {
  @Mixin final Connection connection = new Connection();

  @Option(
      names = "--out",
      paramLabel = "FILE",
      description = "Replaced only once the list is whole. Without it: standard output.")
  @Nullable Path out;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (out != null
        && (Files.isDirectory(out)
            || !Files.isDirectory(out.toAbsolutePath().resolveSibling("")))) {
      throw new IOException("--out must name a file in a folder that exists, not " + out);
    }
    var list = new ByteArrayOutputStream();
    long receipts = export(list);
    if (out == null) {
      list.writeTo(System.out);
      if (System.out.checkError()) {
        throw new IOException("could not write the whole list");
      }
    } else {
      DurableFiles.replace(out, list.toByteArray());
      System.out.printf(Locale.ROOT, "%,d receipts are in %s.%n", receipts, out);
    }
    return 0;
  }

  private long export(OutputStream list) throws IOException, InterruptedException {
    Instant asOf = Instant.now();
    long receipts = 0;
    try (var session = new Session(connection)) {
      JsonNode page = session.get("/_takedowns").json();
      while (true) {
        for (JsonNode receipt : page.required("receipts")) {
          list.write((receipt + "\n").getBytes(UTF_8));
          receipts++;
        }
        if (page.required("next").isNull()) {
          break;
        }
        page = session.get("/_takedowns?after=" + Request.escape(page.get("next").asText())).json();
      }
      var seal = new TakedownList.Seal(session.collection(), asOf, receipts);
      list.write((seal.line() + "\n").getBytes(UTF_8));
    }
    return receipts;
  }
}
