package quillstone.consensus;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.util.Comparator.comparing;
import static java.util.Comparator.comparingLong;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.util.MD5FileUtil;
import org.jspecify.annotations.Nullable;
import quillstone.control.log.Consensus;
import quillstone.model.runtime.DurableFiles;
import quillstone.model.wire.MalformedException;

/**
 * A controller's snapshots and segments, checked before Ratis sees them.
 *
 * <p>Only bytes that were read and are wrong count as damage, so an I/O error ends the attempt and
 * gives up nothing. Of a damaged log, the latest sound snapshot stays, with the run of entries that
 * follows from it. The rest is set aside, and the result is an old disk like any other.
 */
final class StoredLog {
  private record Snapshot(Path path, long index, byte[] state) {}

  private final LogFolder folder;
  private final List<Path> olderSnapshots = new ArrayList<>();
  private final List<SegmentFile> segments = new ArrayList<>();
  private final List<Path> unusable = new ArrayList<>();
  private @Nullable Snapshot snapshot;

  private StoredLog(LogFolder folder) {
    this.folder = folder;
  }

  /** Changes no file. The machine judges the snapshots. */
  static StoredLog read(LogFolder folder, Consensus.Machine machine) throws IOException {
    var log = new StoredLog(folder);
    log.readSnapshots(machine);
    log.readSegments();
    return log;
  }

  /** The last entry that the snapshot covers, or -1. */
  long snapshotIndex() {
    return snapshot == null ? -1 : snapshot.index;
  }

  /** The last entry that stays, or -1. */
  long lastIndex() {
    return segments.stream().mapToLong(SegmentFile::end).reduce(snapshotIndex(), Math::max);
  }

  /** The term of the last entry that stays, or 0. */
  long lastTerm() {
    long ofSnapshot = snapshot == null ? 0 : positionOf(snapshot.path).getTerm();
    return segments.stream().mapToLong(SegmentFile::term).reduce(ofSnapshot, Math::max);
  }

  /**
   * Leaves only what Ratis can open without cutting anything. It also writes anew the files whose
   * fsync may have failed: Linux goes on serving such pages from memory, and reports a second fsync
   * as a success though it writes nothing.
   */
  void mend() throws IOException {
    folder.passGate();
    for (Path file : LogFolder.list(folder.segmentFolder())) {
      // Ratis would take the copy that an interrupted seal left for an open segment.
      if (DurableFiles.isScratch(file)) {
        Files.deleteIfExists(file);
      }
    }
    SegmentFile last = segments.isEmpty() ? null : segments.getLast();
    List<Path> cut = last != null && last.damaged() ? List.of(last.path()) : List.of();
    if (!unusable.isEmpty() || !cut.isEmpty()) {
      folder.setAsideDamage(unusable, cut);
    }
    if (last != null && last.toSeal() != null) {
      seal(last, last.toSeal());
    }
    for (Path older : olderSnapshots) {
      // If Ratis cannot parse one digest, it finds no snapshot at all.
      Files.deleteIfExists(MD5FileUtil.getDigestFileForFile(older.toFile()).toPath());
    }
    if (snapshot != null) {
      var _ = RatisMachine.writeSnapshot(snapshot.path, snapshot.state);
    }
  }

  /** Ratis deletes an open file whose length it cannot learn, and never a closed one. */
  private static void seal(SegmentFile segment, byte[] sound) throws IOException {
    if (segment.end() < segment.start()) {
      Files.delete(segment.path());
    } else {
      DurableFiles.replace(segment.path(), sound);
      Files.move(segment.path(), segment.sealedPath(), ATOMIC_MOVE);
    }
  }

  private void readSnapshots(Consensus.Machine machine) throws IOException {
    List<Path> latestFirst =
        LogFolder.list(folder.snapshotFolder()).stream()
            .filter(
                path ->
                    SimpleStateMachineStorage.SNAPSHOT_REGEX
                        .matcher(path.getFileName().toString())
                        .matches())
            .sorted(comparing(StoredLog::positionOf).reversed())
            .toList();
    for (Path path : latestFirst) {
      if (snapshot != null) {
        olderSnapshots.add(path);
        continue;
      }
      byte[] state = Files.readAllBytes(path);
      try {
        machine.restore(state);
        snapshot = new Snapshot(path, positionOf(path).getIndex(), state);
      } catch (MalformedException damage) {
        unusable.add(path);
      }
    }
  }

  private void readSegments() throws IOException {
    var all = new ArrayList<SegmentFile>();
    for (Path path : LogFolder.list(folder.segmentFolder())) {
      SegmentFile segment = SegmentFile.read(path);
      if (segment != null) {
        all.add(segment);
      }
    }
    all.sort(comparingLong(SegmentFile::start));
    segments.addAll(runAfterSnapshot(all));
    all.stream().filter(each -> !segments.contains(each)).forEach(s -> unusable.add(s.path()));
  }

  /** The unbroken run of files around the first entry that the snapshot lacks. */
  private List<SegmentFile> runAfterSnapshot(List<SegmentFile> all) {
    int last = (int) all.stream().filter(each -> each.start() <= snapshotIndex() + 1).count() - 1;
    if (last < 0 || all.get(last).end() < snapshotIndex()) {
      return List.of();
    }
    int first = last;
    while (first > 0 && all.get(first - 1).leadsTo(all.get(first))) {
      first--;
    }
    while (last + 1 < all.size() && all.get(last).leadsTo(all.get(last + 1))) {
      last++;
    }
    return all.subList(first, last + 1);
  }

  private static TermIndex positionOf(Path snapshot) {
    return SimpleStateMachineStorage.getTermIndexFromSnapshotFile(snapshot.toFile());
  }
}
