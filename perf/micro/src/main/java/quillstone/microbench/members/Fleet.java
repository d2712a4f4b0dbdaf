package quillstone.microbench.members;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.config.MeterFilter;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import quillstone.control.ControlClient;
import quillstone.control.ControlSettings;
import quillstone.control.client.MemoryFile;
import quillstone.model.cluster.Member;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.Role;
import quillstone.model.runtime.Loop;
import quillstone.transport.disk.FileDisk;
import quillstone.transport.net.Address;
import quillstone.transport.net.LinkSecurity;
import quillstone.transport.net.NodeIdentity;
import quillstone.transport.net.TcpNetwork;
import quillstone.transport.thread.SocketThreads;
import quillstone.transport.thread.ThreadLoop;

/** Members that share threads, each with a real client, folder and connections of its own. */
final class Fleet {
  private static final int RACKS = 10;

  /** One member. It must hang up and call again once it has joined, as a node does. */
  record Started(NodeId id, Loop loop, ControlClient client) {}

  private final Map<NodeId, Address> controllers;
  private final Path folder;
  private final SocketThreads sockets;
  private final List<ThreadLoop> loops;
  private final MeterRegistry meters = new SimpleMeterRegistry();

  Fleet(Map<NodeId, Address> controllers, Path folder, int threads) {
    this.controllers = controllers;
    this.folder = folder;
    sockets = new SocketThreads("sockets", threads);
    loops =
        IntStream.range(0, threads).mapToObj(_ -> new ThreadLoop("loop", Fleet::crash)).toList();
    meters.config().meterFilter(MeterFilter.deny());
  }

  /** It listens nowhere, since controllers answer on the connections that a member opens. */
  Started start(Role role, int number) throws IOException {
    var id = new NodeId(role == Role.DATA ? "data-" + number : "coordinator-" + number);
    String address = "127.0.0.1:" + (controllers.values().iterator().next().port() + 99);
    var member =
        new Member(id, "rack-" + number % RACKS, List.of(role), address, "http://" + address);
    Path own = folder.resolve(id.name());
    var identity =
        new NodeIdentity(id, Address.parse(address), MemoryFile.clusterIn(own), controllers);
    var network = new TcpNetwork(identity, new LinkSecurity.None(), sockets, meters);
    Loop loop = loops.get(number % loops.size());
    var client =
        ControlClient.start(
            loop,
            network,
            new FileDisk(own, () -> {}),
            member,
            controllers.keySet().stream().sorted().toList(),
            ControlSettings.DEFAULT,
            meters);
    var _ = client.joined().thenAcceptAsync(state -> network.belongTo(state.cluster()));
    return new Started(id, loop, client);
  }

  private static void crash(Throwable failure) {
    failure.printStackTrace(System.err);
    Runtime.getRuntime().halt(1);
  }
}
