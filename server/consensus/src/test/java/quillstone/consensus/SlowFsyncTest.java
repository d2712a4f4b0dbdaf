package quillstone.consensus;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.apache.ratis.thirdparty.com.google.common.util.concurrent.Uninterruptibles;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quillstone.model.cluster.NodeId;

/** Elections while every controller's fsyncs take longer than an election usually may. */
class SlowFsyncTest {
  @ParameterizedTest(name = "{0} ms")
  @ValueSource(ints = {100, 500, 2500})
  void aLostLeaderIsReplaced(int fsyncMillis, @TempDir Path root) {
    try (var cluster = new LiveCluster(root).startAll()) {
      long before = cluster.change();
      NodeId old = cluster.leader();

      try (var _ = slow(root, fsyncMillis)) {
        cluster.isolate(old);

        long patienceNanos = SECONDS.toNanos(20) + MILLISECONDS.toNanos(80L * fsyncMillis);
        long after = cluster.change(patienceNanos).join().state().groups().revision();

        assertThat(after).isGreaterThan(before);
        assertThat(cluster.leader()).isNotEqualTo(old);
      }
    }
  }

  private static FailingFiles slow(Path root, int fsyncMillis) {
    return new FailingFiles(
        root,
        FailingFiles.Call.FSYNC,
        _ -> {
          Uninterruptibles.sleepUninterruptibly(fsyncMillis, MILLISECONDS);
          return false;
        });
  }
}
