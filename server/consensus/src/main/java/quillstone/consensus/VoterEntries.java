package quillstone.consensus;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.util.ProtoUtils;
import org.jspecify.annotations.Nullable;
import quillstone.model.cluster.NodeId;
import quillstone.model.runtime.DurableFiles;

/** The voters, as Ratis has them. */
final class VoterEntries {
  private VoterEntries() {}

  static List<RaftPeer> peersOf(List<NodeId> voters) {
    return voters.stream().map(node -> RaftPeer.newBuilder().setId(node.name()).build()).toList();
  }

  /** In the middle of a step they are still those from before it. */
  static List<NodeId> of(RaftConfiguration configuration) {
    Collection<RaftPeer> before = configuration.getPreviousPeers();
    return namesOf(before.isEmpty() ? configuration.getCurrentPeers() : before);
  }

  /** Null for the entry that only begins a step. */
  static @Nullable List<NodeId> of(RaftConfigurationProto entry) {
    return entry.getOldPeersCount() > 0
        ? null
        : namesOf(ProtoUtils.toRaftPeers(entry.getPeersList()));
  }

  /**
   * Ratis keeps the voters in a file that it does not sync, and goes on without a word if that
   * cannot be written or read. So it is removed before each start, and the voters come from the
   * snapshot and the log.
   */
  static void forget(LogFolder folder) throws IOException {
    Files.deleteIfExists(fileIn(folder));
  }

  /** Has the next server go by these until a leader gives it the entries from that index. */
  static void presume(LogFolder folder, List<NodeId> voters, long index) throws IOException {
    var entry =
        RaftConfigurationProto.newBuilder()
            .addAllPeers(ProtoUtils.toRaftPeerProtos(peersOf(voters)));
    DurableFiles.replace(
        fileIn(folder),
        LogEntryProto.newBuilder()
            .setIndex(index)
            .setConfigurationEntry(entry)
            .build()
            .toByteArray());
  }

  private static Path fileIn(LogFolder folder) {
    return folder.segmentFolder().resolve("raft-meta.conf");
  }

  private static List<NodeId> namesOf(Collection<RaftPeer> peers) {
    return peers.stream().map(peer -> new NodeId(peer.getId().toString())).sorted().toList();
  }
}
