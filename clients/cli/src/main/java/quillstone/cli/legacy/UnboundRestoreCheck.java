package quillstone.cli.legacy;

import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import quillstone.cli.records.ParallelWork;
import quillstone.records.backup.Backup;
import quillstone.records.backup.Bundle;

/** Checks a restore that b975c48 began, which did not bind the cluster to its backup. */
public final class UnboundRestoreCheck {
  private UnboundRestoreCheck() {}

  /** A restored write yields to one that is there, so another backup's would stay for good. */
  public static void requireAllFromBackup(long[] digests, Backup backup, String path)
      throws IOException, InterruptedException {
    if (digests.length == 0) {
      return;
    }
    var found = new BitSet();
    ParallelWork.forEach(
        backup.manifest().shards(),
        ParallelWork.localParallel(),
        shard ->
            backup.read(
                shard,
                (_, bundle) -> {
                  int[] places =
                      bundle.writes().stream()
                          .mapToInt(write -> Arrays.binarySearch(digests, Bundle.digest(write)))
                          .filter(place -> place >= 0)
                          .toArray();
                  synchronized (found) {
                    Arrays.stream(places).forEach(found::set);
                  }
                }));
    if (found.cardinality() < digests.length) {
      throw new IOException(
          "this cluster has begun to restore another backup, since %s lacks %d of its restored documents and deletions: finish that one, or export its takedowns with `quillstone receipts --incomplete` and discard it"
              .formatted(path, digests.length - found.cardinality()));
    }
  }
}
