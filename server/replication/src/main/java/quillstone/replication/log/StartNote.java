package quillstone.replication.log;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import quillstone.model.cluster.ShardSet;
import quillstone.model.freshness.LogPosition;
import quillstone.model.runtime.Disk;
import quillstone.model.wire.Codec;
import quillstone.model.wire.WireReader;
import quillstone.model.wire.WireWriter;

/**
 * What a start knows of its seats before it reports a loss to the controllers, who then forget it.
 * No frame can be written until they have answered, so a file keeps it for that long.
 *
 * @param logEnd the note is void beside a log that ends anywhere else
 * @param reliedOn the shards on which their seats relied until this start
 * @param lost those of them that it found damaged
 * @param files the log's, beside which alone the note holds. A first frame begins a new one, which
 *     shows even if it cannot be read
 */
public record StartNote(LogPosition logEnd, ShardSet reliedOn, ShardSet lost, List<String> files) {
  private static final String NAME = "0.start.v1";
  private static final Codec<StartNote> CODEC = Codec.of(StartNote.class);

  /** A note to go on from, and whether any is on the disk. */
  public record Found(StartNote note, boolean hasFile) {}

  public static StartNote blank(LogPosition logEnd, List<Disk.FileInfo> listed) {
    List<String> files =
        listed.stream()
            .filter(
                file ->
                    LogFormat.isKeptSegment(file.name())
                        || (LogFormat.isSegment(file.name()) && file.bytes() > 0))
            .map(Disk.FileInfo::name)
            .sorted()
            .toList();
    return new StartNote(logEnd, ShardSet.EMPTY, ShardSet.EMPTY, files);
  }

  /** Adds the shards on which seats rely now, of which only some may be intact. */
  public StartNote with(ShardSet reliedOnNow, ShardSet intact) {
    ShardSet all = reliedOn.union(reliedOnNow);
    return new StartNote(logEnd, all, lost.union(all.minus(intact)), files);
  }

  /** What an unfinished start has left, if any has. One that is void or damaged is blank. */
  public static CompletableFuture<Found> read(Disk disk, LogPosition logEnd) {
    return disk.list()
        .thenCompose(
            files ->
                files.stream()
                    .filter(file -> file.name().equals(NAME))
                    .findAny()
                    .map(
                        file ->
                            read(disk, file, blank(logEnd, files))
                                .thenApply(note -> new Found(note, true)))
                    .orElse(completedFuture(new Found(blank(logEnd, files), false))));
  }

  private static CompletableFuture<StartNote> read(Disk disk, Disk.FileInfo file, StartNote blank) {
    return disk.read(NAME, 0, (int) file.bytes())
        .thenApply(StartNote::decode)
        .exceptionally(_ -> Optional.empty())
        .thenApply(found -> found.filter(blank::isOfSameLog).orElse(blank));
  }

  private boolean isOfSameLog(StartNote other) {
    return logEnd.equals(other.logEnd) && files.equals(other.files);
  }

  public CompletableFuture<Void> write(Disk disk) {
    var out = new WireWriter();
    CODEC.write(out, this);
    ByteBuffer payload = out.asBuffer();
    var bytes = ByteBuffer.allocate(Integer.BYTES + payload.remaining());
    return disk.replace(
        NAME, bytes.putInt(LogFormat.checksum(payload.duplicate())).put(payload).array());
  }

  public static CompletableFuture<Void> delete(Disk disk) {
    return disk.delete(NAME);
  }

  private static Optional<StartNote> decode(byte[] file) {
    var bytes = ByteBuffer.wrap(file);
    return bytes.getInt() == LogFormat.checksum(bytes.slice())
        ? Optional.of(CODEC.read(new WireReader(bytes.slice())))
        : Optional.empty();
  }
}
