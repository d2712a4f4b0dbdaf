package quillstone.cli.records;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import quillstone.cli.bucket.Location;
import quillstone.cli.bucket.OvertakenException;
import quillstone.cli.bucket.ReplacedObject;
import quillstone.cli.bucket.Stores;
import quillstone.cli.client.Connection;
import quillstone.cli.text.LockFile;
import quillstone.cli.text.Terminal;
import quillstone.cli.text.TextLines;
import quillstone.model.runtime.OperatorFiles;
import quillstone.records.backup.Origin;

/** Exports the list of takedowns. */
@Command(
    name = "receipts",
    description =
        "Exports the receipt of every takedown, as NDJSON. The last line says that the list is whole.")
public final class ReceiptsCommand implements Callable<Integer> {
  private static final int MAX_TRIES = 5;

  private record Written(long count, Origin origin, String collection) {}

  @Mixin final Connection connection = new Connection();

  @Option(
      names = "--out",
      converter = Location.Parser.class,
      paramLabel = "FILE",
      description =
          "A file or s3://BUCKET/KEY. Replaced only by a whole list that has all its takedowns. Without it: standard output.")
  @Nullable Location out;

  @Mixin final Stores stores = new Stores();

  @Option(
      names = "--incomplete",
      description =
          "For a cluster whose restore has not written the earlier takedowns: exports those that it has, without the last line.")
  boolean incomplete;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Written written = export(MAX_TRIES);
    if (out != null) {
      System.out.printf(Locale.ROOT, "%,d receipts are in %s.%n", written.count, out);
    }
    if (!incomplete) {
      // It is worth having all the same.
      LeftOutCopies.requireNone(
          written.origin, "the list is written, but", LeftOutCopies.EXPORT_AGAIN);
    }
    return 0;
  }

  private Written export(int tries) throws IOException, InterruptedException {
    try {
      return switch (out) {
        case Location.InBucket object -> exportTo(object);
        case Location.Local file -> exportTo(file.path());
        case null -> exportTo((Path) null);
      };
    } catch (Export.OutdatedException | OvertakenException e) {
      if (tries == 1) {
        throw e;
      }
      return export(tries - 1);
    }
  }

  private Written exportTo(Location.InBucket place) throws IOException, InterruptedException {
    try (ReplacedObject object = stores.replace(place);
        var session = new Session(connection, /* mayBeDeleted= */ true);
        var scratch = new ScratchFolder(ScratchFolder.ofTheSystem());
        var ids = new IdDifference(scratch)) {
      Written written = write(session, object.stream(), ids);
      TextLines earlier = object.earlier();
      if (earlier != null) {
        requireNothingLost(earlier, ids, written);
      }
      object.commit();
      return written;
    }
  }

  /** With no file, it goes to standard output. */
  private Written exportTo(@Nullable Path out) throws IOException, InterruptedException {
    if (out != null
        && ((Files.exists(out, LinkOption.NOFOLLOW_LINKS) && !Files.isRegularFile(out))
            || !Files.isDirectory(out.toAbsolutePath().resolveSibling("")))) {
      throw new IOException(
          "--out must name a plain file in a folder that exists, or a link to a file that exists, not "
              + out);
    }
    // The list may be larger than the heap, and nothing is written until it is whole.
    Path folder = out == null ? ScratchFolder.ofTheSystem() : file(out).resolveSibling("");
    try (var session = new Session(connection, /* mayBeDeleted= */ true);
        var draft = ScratchFolder.namelessFileIn(folder);
        var scratch = new ScratchFolder(folder);
        var ids = new IdDifference(scratch)) {
      var lines = new BufferedOutputStream(Channels.newOutputStream(draft));
      Written written = write(session, lines, ids);
      lines.flush();
      InputStream list = Channels.newInputStream(draft.position(0));
      if (out == null) {
        print(list);
      } else {
        save(list, ids, written, out);
      }
      return written;
    }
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

  private void save(InputStream list, IdDifference ids, Written written, Path out)
      throws IOException {
    Path file = file(out);
    try (var _ = new LockFile(file.resolveSibling("." + file.getFileName() + ".lock"))) {
      if (Files.isRegularFile(out)) {
        requireNothingLost(new TextLines(out), ids, written);
      }
      OperatorFiles.replaceShared(out, list);
    }
  }

  private Written write(Session session, OutputStream list, IdDifference ids)
      throws IOException, InterruptedException {
    session.requireChosen();
    Export export = Export.begin(session, "/_takedowns", incomplete);
    var count = new AtomicLong();
    Origin origin =
        export.writeList(
            list,
            id -> {
              ids.addListed(id);
              count.incrementAndGet();
            });
    return new Written(count.get(), origin, session.collection());
  }

  /** A takedown is for good, so a list that has lost one is not the earlier list's successor. */
  private void requireNothingLost(TextLines lines, IdDifference ids, Written written)
      throws IOException {
    String earlier = lines.name();
    TakedownList.Seal seal;
    try {
      seal = TakedownList.read(lines, entry -> ids.addSought(entry.id(), 0));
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
    Origin ofEarlier = seal == null ? null : seal.origin();
    if (seal != null
        && ofEarlier != null
        && !ofEarlier.lineage().isEmpty()
        && !ListTarget.fits(
            ofEarlier, written.origin, seal.collection().equals(written.collection))) {
      throw new IOException(
          Terminal.safe(
              "%s was left as it is, since it is the list of %s, which does not share its takedowns with this %s: give each lineage a file of its own"
                  .formatted(earlier, seal.collection(), written.collection)));
    }
    var lost = new AtomicLong();
    var first = new AtomicReference<String>();
    ids.forEachUnlisted(
        (id, _) -> {
          if (lost.getAndIncrement() == 0) {
            first.set(id);
          }
        });
    // The original may replace what a copy has written, but must not be told to take that down.
    if (ofEarlier != null
        && ofEarlier.hasPartedFrom(written.origin)
        && (written.origin.copy() != null || lost.get() > 0)) {
      throw new IOException(
          earlier
              + " was left as it is, since it is the list of another copy of this cluster's data folders. Give a drill a file of its own. If this is the real cluster, as after a move, put that file aside, and take a new backup");
    }
    if (lost.get() > 0) {
      throw new IOException(
          Terminal.safe(
              "%s was left as it is, since this cluster lacks %d of its takedowns, such as [%s]. Run this again if another export has just ended. Otherwise, if this is the right cluster, give the file to `quillstone takedown --include-absent --file` first"
                  .formatted(earlier, lost.get(), first.get())));
    }
  }
}
