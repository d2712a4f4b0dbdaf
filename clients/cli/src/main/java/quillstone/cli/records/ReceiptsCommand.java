package quillstone.cli.records;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import quillstone.cli.client.Connection;
import quillstone.cli.text.LockFile;
import quillstone.cli.text.Terminal;
import quillstone.model.runtime.OperatorFiles;
import quillstone.records.backup.Origin;
import quillstone.records.listing.Listings;
import quillstone.records.listing.Page;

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
      description =
          "Replaced only by a whole list that has all its takedowns. Without it: standard output.")
  @Nullable Path out;

  @Option(
      names = "--incomplete",
      description =
          "For a cluster whose restore has not written the earlier takedowns: exports those that it has, without the last line.")
  boolean incomplete;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (out != null
        && ((Files.exists(out, LinkOption.NOFOLLOW_LINKS) && !Files.isRegularFile(out))
            || !Files.isDirectory(out.toAbsolutePath().resolveSibling("")))) {
      throw new IOException(
          "--out must name a plain file in a folder that exists, or a link to a file that exists, not "
              + out);
    }
    // The list may be larger than the heap, and nothing is written until it is whole.
    Path folder =
        out == null ? Path.of(System.getProperty("java.io.tmpdir")) : file(out).resolveSibling("");
    try (var session = new Session(connection, /* mayBeDeleted= */ true);
        var draft =
            FileChannel.open(
                Files.createTempFile(folder, ".receipts", null), READ, WRITE, DELETE_ON_CLOSE)) {
      var lines = new BufferedOutputStream(Channels.newOutputStream(draft));
      Set<String> ids = export(session, lines);
      lines.flush();
      InputStream list = Channels.newInputStream(draft.position(0));
      if (out == null) {
        print(list);
      } else {
        save(list, ids, out);
      }
      session.requireNoneLeftOut("the list");
    }
    return 0;
  }

  private static Path file(Path name) throws IOException {
    return Files.exists(name) ? name.toRealPath() : name.toAbsolutePath();
  }

  private static void print(InputStream list) throws IOException {
    list.transferTo(System.out);
    if (System.out.checkError()) {
      throw new IOException("could not write the whole list");
    }
  }

  private void save(InputStream list, Set<String> ids, Path out) throws IOException {
    Path file = file(out);
    try (var _ = new LockFile(file.resolveSibling("." + file.getFileName() + ".lock"))) {
      requireNothingLost(out, ids);
      OperatorFiles.replaceShared(out, list);
    }
    System.out.printf(Locale.ROOT, "%,d receipts are in %s.%n", ids.size(), out);
  }

  private Set<String> export(Session session, OutputStream list)
      throws IOException, InterruptedException {
    Instant asOf = Instant.now();
    var ids = new HashSet<String>();

    Origin origin = session.origin("/_takedowns", incomplete);
    for (String after = Page.cursor(Listings.START); after != null; ) {
      JsonNode page = session.page("/_takedowns", origin, incomplete, after).json();
      for (JsonNode receipt : page.required("receipts")) {
        list.write((receipt + "\n").getBytes(UTF_8));
        ids.add(receipt.required("_id").asText());
      }
      after = page.required("next").textValue();
    }
    if (!incomplete) {
      var seal = new TakedownList.Seal(session.collection(), origin, asOf, ids.size());
      list.write((seal.line() + "\n").getBytes(UTF_8));
    }
    return ids;
  }

  /** A takedown is for good, so a list that has lost one is not the earlier list's successor. */
  private void requireNothingLost(Path earlier, Set<String> ids) throws IOException {
    if (!Files.isRegularFile(earlier)) {
      return;
    }
    var lost = new ArrayList<String>();
    TakedownList.Seal seal;
    try {
      seal =
          TakedownList.read(
              earlier,
              entry -> {
                if (!ids.contains(entry.id())) {
                  lost.add(entry.id());
                }
              });
    } catch (IOException e) {
      throw new IOException(
          "the file was left as it is, since it may hold takedowns that this cluster lacks: "
              + e.getMessage(),
          e);
    }
    if (incomplete && seal != null) {
      throw new IOException(
          earlier + " was left as it is, since it is a whole list: give --incomplete another file");
    }
    if (!lost.isEmpty()) {
      throw new IOException(
          Terminal.safe(
              "%s was left as it is, since this cluster lacks %d of its takedowns, such as [%s]. Run this again if another export has just ended. Otherwise, if this is the right cluster, give the file to `quillstone takedown --include-absent --file` first"
                  .formatted(earlier, lost.size(), lost.getFirst())));
    }
  }
}
