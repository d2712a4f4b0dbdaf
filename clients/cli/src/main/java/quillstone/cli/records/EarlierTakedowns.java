package quillstone.cli.records;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import org.apache.lucene.util.IOConsumer;
import org.apache.lucene.util.IOFunction;
import org.jspecify.annotations.Nullable;
import quillstone.api.document.Receipt;
import quillstone.cli.text.TextLines;
import quillstone.model.document.Action;
import quillstone.model.document.Write;
import quillstone.records.backup.Backup;
import quillstone.records.backup.Bundle;
import quillstone.records.backup.BundleStream;
import quillstone.records.backup.Manifest;

/**
 * The takedowns of a list and of a backup, which a restore writes first. None stays in the heap.
 */
final class EarlierTakedowns implements AutoCloseable {
  private static final int RECEIPTS_PER_BUNDLE = 1000;
  private static final int BUNDLE_BYTES = 256 << 10;

  /** Stands in the place of the shard of a takedown that the list must have. */
  private static final int BEFORE_THE_BACKUP = -1;

  /** Takes some takedowns. */
  interface Receiver {
    void accept(List<Write> takedowns) throws IOException, InterruptedException;
  }

  private final Backup backup;
  private final Manifest manifest;
  private final Instant began;
  private final ScratchFolder scratch = new ScratchFolder(ScratchFolder.ofTheSystem());
  private final IdDifference ids = new IdDifference(scratch);

  /** What was checked of the list, which may be a pipe or be replaced meanwhile. */
  private final Path checked = scratch.path().resolve("list");

  private @Nullable ReceiptList list;
  private final BitSet shardsWithUnlisted = new BitSet();
  private boolean ofStandby;
  private long listed;
  private long unlisted;

  EarlierTakedowns(Backup backup) throws IOException {
    this.backup = backup;
    manifest = backup.manifest();
    began = Instant.parse(manifest.began());
  }

  /** See {@link ReceiptList#readFor}. */
  ReceiptList readList(TextLines file, ReceiptList.Word word, @Nullable Path keyFile)
      throws IOException {
    String key = keyFile == null ? null : PublicKeyFile.read(keyFile);
    return keep(takedowns -> ReceiptList.readFor(manifest, file, word, key, takedowns));
  }

  ReceiptList readList(StandbyList standby) throws IOException, InterruptedException {
    Path file = scratch.path().resolve("standby");
    String key = standby.exportTo(file);
    ofStandby = true;
    return keep(takedowns -> ReceiptList.ofStandby(standby, file, key, takedowns));
  }

  private ReceiptList keep(IOFunction<IOConsumer<Write>, ReceiptList> reader) throws IOException {
    try (var out =
        new BundleStream.Writer(
            Files.newOutputStream(checked), RECEIPTS_PER_BUNDLE, BUNDLE_BYTES)) {
      ReceiptList read =
          reader.apply(
              takedown -> {
                out.add(takedown);
                ids.addListed(takedown.id());
                listed++;
              });
      out.finish();
      list = read;
      return read;
    }
  }

  /** Finds those of the backup that the list lacks, and fails if it should have one of them. */
  void compare(int parallel) throws IOException, InterruptedException {
    ReceiptList given = list;
    if (given == null) {
      shardsWithUnlisted.set(0, manifest.shards());
      unlisted = manifest.total(Manifest.Part::takedowns);
    } else if (manifest.total(Manifest.Part::takedowns) > 0) {
      ParallelWork.forEach(manifest.shards(), parallel, this::seek);
      ids.forEachUnlisted(
          (id, shard) -> {
            if (shard == BEFORE_THE_BACKUP) {
              throw given.lacks(id);
            }
            shardsWithUnlisted.set(shard);
            unlisted++;
          });
    }
  }

  /** Gives all that {@link #restore} writes, from several threads. */
  void forEach(int parallel, Receiver receiver) throws IOException, InterruptedException {
    forEachListed(parallel, receiver);
    forEachUnlisted(parallel, receiver);
  }

  /** The list's go first. Repeating one of them from the backup then changes nothing. */
  void restore(RestoreRequests requests, String listParameter, int parallel)
      throws IOException, InterruptedException {
    boolean verified = list != null && list.verified();
    if (list != null && !verified) {
      System.out.println(
          "The list's receipts will show as unsigned, since neither the backup nor --public-key names a key that signed it.");
    }
    forEachListed(
        parallel,
        some ->
            requests.restoreTakedowns(some, listParameter + (verified ? "&verified=true" : "")));
    report(listed, ofStandby ? "standby" : "list");
    forEachUnlisted(parallel, some -> requests.restoreTakedowns(some, listParameter));
    report(unlisted, "backup");
  }

  private void forEachListed(int parallel, Receiver receiver)
      throws IOException, InterruptedException {
    if (list != null) {
      try (var bundles = new BundleStream.Reader(Files.newInputStream(checked))) {
        ParallelWork.forEach(
            parallel,
            parallel,
            _ -> {
              for (Bundle bundle; (bundle = bundles.next()) != null; ) {
                receiver.accept(bundle.writes());
              }
            });
      }
    }
  }

  private void forEachUnlisted(int parallel, Receiver receiver)
      throws IOException, InterruptedException {
    int[] shards = shardsWithUnlisted.stream().toArray();
    ParallelWork.forEach(
        shards.length, parallel, i -> read(shards[i], (_, some) -> receiver.accept(some.writes())));
  }

  @Override
  public void close() throws IOException {
    try (scratch) {
      ids.close();
    }
  }

  private void seek(int shard) throws IOException, InterruptedException {
    read(
        shard,
        (_, some) -> {
          for (Write write : some.writes()) {
            Receipt receipt = Receipt.parse(write.body());
            // A standby may lack one that got a 500, but none that says erased.
            boolean old = ofStandby ? receipt.erased() != null : receipt.time().isBefore(began);
            ids.addSought(write.id(), old ? BEFORE_THE_BACKUP : shard);
          }
        });
  }

  /** Gives only the takedowns of a shard's bundles. */
  private void read(int shard, Backup.Sink sink) throws IOException, InterruptedException {
    if (manifest.parts().get(shard).takedowns() == 0) {
      return;
    }
    backup.read(
        shard,
        (number, bundle) -> {
          List<Write> some =
              bundle.writes().stream().filter(write -> write.action() == Action.TAKEDOWN).toList();
          if (!some.isEmpty()) {
            sink.accept(number, new Bundle(some, bundle.last()));
          }
        });
  }

  private static void report(long count, String source) {
    System.out.printf(Locale.ROOT, "%,d takedowns from the %s are in place.%n", count, source);
  }
}
