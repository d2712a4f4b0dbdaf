package quillstone.consensus;

import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.nio.file.Path;
import java.util.List;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.RaftServerConfigKeys.LeaderElection;
import org.apache.ratis.server.RaftServerConfigKeys.Log;
import org.apache.ratis.server.RaftServerConfigKeys.RetryCache;
import org.apache.ratis.server.RaftServerConfigKeys.Rpc;
import org.apache.ratis.server.RaftServerConfigKeys.Snapshot;
import org.apache.ratis.server.RaftServerConfigKeys.ThreadPool;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;

/** Where we depart from Ratis's defaults, and why. */
final class RatisSettings {
  /** With a quarter of this kept behind it, the log holds 5,120 entries and a segment at most. */
  static final int ENTRIES_PER_SNAPSHOT = 4096;

  /** The least time that a follower waits for its leader, and a candidate for its votes. */
  static final long TIMEOUT_MILLIS = 150;

  private RatisSettings() {}

  static RaftProperties properties(Path root) {
    var properties = new RaftProperties();
    RaftConfigKeys.Rpc.setType(properties, new NetworkRpcType());
    RaftServerConfigKeys.setStorageDir(properties, List.of(root.toFile()));
    setTimes(properties);
    setLog(properties);
    ThreadPool.setProxySize(properties, 1);
    ThreadPool.setServerSize(properties, 2);
    ThreadPool.setClientSize(properties, 1);
    return properties;
  }

  /** Has a running server wait at least so long in what it takes for its first election. */
  static void setFirstTimeout(RaftProperties properties, long millis) {
    // Ratis may be reading the least and then the most, so the most must never fall.
    long most = Math.max(millis, Rpc.firstElectionTimeoutMax(properties).toLong(MILLISECONDS));
    Rpc.setFirstElectionTimeoutMax(properties, millis(most));
    Rpc.setFirstElectionTimeoutMin(properties, millis(millis));
  }

  private static void setTimes(RaftProperties properties) {
    // A follower looks once a timeout, so it notices a silent leader after one to two of them.
    // Heartbeats come every half of the least. Writes that need a mark wait meanwhile.
    Rpc.setTimeoutMin(properties, millis(TIMEOUT_MILLIS));
    Rpc.setTimeoutMax(properties, millis(250));
    Rpc.setFirstElectionTimeoutMin(properties, millis(50));
    Rpc.setFirstElectionTimeoutMax(properties, millis(200));
    // By default a leader that lost its majority stays out of elections for 10 s, though it may
    // have the only log that can win.
    LeaderElection.setLeaderStepDownWaitTime(properties, millis(700));
    // By default a pause of a minute closes the server for good.
    RaftServerConfigKeys.setCloseThreshold(properties, TimeDuration.valueOf(3650, DAYS));
    // No call is ever repeated under the same id.
    RetryCache.setExpiryTime(properties, millis(1000));
  }

  private static void setLog(RaftProperties properties) {
    // By default each commit is itself logged, which doubles the fsyncs.
    Log.setLogMetadataEnabled(properties, false);
    // StoredLog has dealt with damage. The other policy cuts or deletes a file at any failed read.
    Log.setCorruptionPolicy(properties, Log.CorruptionPolicy.EXCEPTION);
    Log.setSegmentSizeMax(properties, SizeInBytes.valueOf("128KB"));
    Log.setPreallocatedSize(properties, SizeInBytes.valueOf("128KB"));
    // A leader steps down if it is offered a larger entry. See Consensus.MAX_ENTRY_BYTES.
    Log.Appender.setBufferByteLimit(properties, SizeInBytes.valueOf("2MB"));
    Log.setWriteBufferSize(properties, SizeInBytes.valueOf("3MB"));
    Log.Appender.setSnapshotChunkSizeMax(properties, SizeInBytes.valueOf("256KB"));
    Log.setSegmentCacheSizeMax(properties, SizeInBytes.valueOf(LogBudget.KEPT_BYTES));
    // Ratis counts only entries, so RatisMachine takes the snapshots and says what to purge.
    Snapshot.setAutoTriggerEnabled(properties, false);
    Log.setPurgeGap(properties, 1);
  }

  private static TimeDuration millis(long millis) {
    return TimeDuration.valueOf(millis, MILLISECONDS);
  }
}
