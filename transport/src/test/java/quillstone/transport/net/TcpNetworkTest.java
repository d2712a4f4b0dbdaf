package quillstone.transport.net;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import quillstone.model.cluster.NodeId;
import quillstone.model.runtime.Protocol;
import quillstone.model.wire.Codec;
import quillstone.testkit.net.Loopback;
import quillstone.transport.fault.Fault;
import quillstone.transport.fault.Faults;
import quillstone.transport.fault.FaultyNetwork;
import quillstone.transport.thread.SocketThreads;
import quillstone.transport.thread.ThreadLoop;

@Timeout(120)
class TcpNetworkTest {
  record Note(int number, byte[] payload) {}

  private static final Protocol<Note> NOTES =
      new Protocol<>(99, Protocol.Traffic.CHANGES, Codec.of(Note.class));

  private final SocketThreads threads = new SocketThreads("test", 2);
  private final List<Throwable> failures = new ArrayList<>();
  private final ThreadLoop loop = new ThreadLoop("test", failures::add);
  private final List<Peer> peers = new ArrayList<>();

  private final class Peer {
    final NodeId id;
    final Address address;
    final TcpNetwork tcp;
    final Faults faults = new Faults();
    final FaultyNetwork network;
    final BlockingQueue<Note> received = new LinkedBlockingQueue<>();

    Peer(String name, Address address) throws IOException {
      this.id = new NodeId(name);
      this.address = address;
      tcp =
          new TcpNetwork(id, address, new LinkSecurity.None(), threads, new SimpleMeterRegistry());
      network = new FaultyNetwork(tcp, faults);
      network.listen(NOTES, loop, (_, note) -> received.add(note));
      tcp.bind(address);
      peers.add(this);
    }

    void send(Peer to, int number) {
      network.port(NOTES).send(to.id, new Note(number, new byte[0]));
    }

    int next() throws InterruptedException {
      return received.take().number();
    }
  }

  @AfterEach
  void stop() {
    peers.forEach(peer -> peer.tcp.close());
    loop.close();
    threads.close();
    assertThat(failures).isEmpty();
  }

  @Test
  void carriesSmallAndLargeMessagesAndRepliesWithoutKnowingTheCaller() throws Exception {
    Peer b = new Peer("b", new Address(Loopback.HOST, Loopback.freePort()));
    Peer a = knowing(b);
    byte[] large = new byte[20 << 20];
    new Random(1).nextBytes(large);

    for (int i = 0; i < 1000; i++) {
      a.network.port(NOTES).send(b.id, new Note(i, i == 500 ? large : new byte[i]));
    }
    for (int i = 0; i < 1000; i++) {
      Note note = b.received.take();
      assertThat(note.number()).isEqualTo(i);
      assertThat(ByteBuffer.wrap(note.payload()))
          .isEqualTo(ByteBuffer.wrap(i == 500 ? large : new byte[i]));
    }
    b.send(a, -1);
    assertThat(a.next()).isEqualTo(-1);
  }

  @Test
  void reachesAPeerAgainAfterItRestarts() throws Exception {
    Peer b = new Peer("b", new Address(Loopback.HOST, Loopback.freePort()));
    Peer a = knowing(b);
    a.send(b, 1);
    assertThat(b.next()).isEqualTo(1);

    b.tcp.close();
    Peer restarted = new Peer("b", b.address);
    Note note = null;
    while (note == null) {
      a.send(restarted, 2);
      note = restarted.received.poll(20, MILLISECONDS);
    }
    assertThat(note.number()).isEqualTo(2);
  }

  @Test
  void aCutDropsOneDirectionUntilItIsCleared() throws Exception {
    Peer b = new Peer("b", new Address(Loopback.HOST, Loopback.freePort()));
    Peer a = knowing(b);
    a.send(b, 0);
    assertThat(b.next()).isZero();

    a.faults.add(new Fault.Cut(Set.of(b.id), false, true), Long.MAX_VALUE);
    a.send(b, 1);
    b.send(a, 2);
    assertThat(a.next()).isEqualTo(2);
    a.faults.clear();
    a.send(b, 3);
    assertThat(b.next()).isEqualTo(3);
  }

  @Test
  void hangsUpOnAnotherWireVersionAWrongNameOrNoiseAndServesOthers() throws Exception {
    Peer b = new Peer("b", new Address(Loopback.HOST, Loopback.freePort()));
    var stranger = new NodeId("x");
    var frames = new ArrayList<ByteBuffer>();
    frames.add(
        Frames.encode(
            Hello.WIRE_VERSION + 1,
            Codec.of(Hello.class),
            new Hello(stranger, b.id, b.address, Lane.BULK)));
    frames.add(new Hello(stranger, new NodeId("c"), b.address, Lane.BULK).toFrame());
    var random = new Random(1);
    for (int i = 0; i < 50; i++) {
      byte[] noise = new byte[random.nextInt(100)];
      random.nextBytes(noise);
      frames.add(ByteBuffer.wrap(noise));
    }

    for (ByteBuffer frame : frames) {
      try (var socket = new Socket(InetAddress.getLoopbackAddress(), b.address.port())) {
        socket.setSoTimeout((int) SECONDS.toMillis(20));
        var out = new DataOutputStream(socket.getOutputStream());
        out.writeInt(frame.remaining());
        out.write(frame.array(), frame.arrayOffset(), frame.remaining());
        assertThat(socket.getInputStream().read()).isEqualTo(-1);
      }
    }
    knowing(b).send(b, 7);
    assertThat(b.next()).isEqualTo(7);
  }

  private Peer knowing(Peer other) throws IOException {
    Peer peer = new Peer("a", new Address(Loopback.HOST, Loopback.freePort()));
    peer.tcp.learn(other.id, other.address);
    return peer;
  }
}
