package quillstone.transport.net;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.InstanceOfAssertFactories.STRING;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quillstone.model.cluster.NodeId;
import quillstone.model.runtime.HeapShare;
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

  private static final Protocol<Note> CALLS =
      new Protocol<>(97, Protocol.Traffic.SEARCH, Codec.of(Note.class));
  private static final Protocol<Note> ECHOES =
      new Protocol<>(98, Protocol.Traffic.SEARCH, Codec.of(Note.class));

  private static final long OURS = 1;
  private static final long THEIRS = 2;
  private static final long NONE = 0;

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

    final MeterRegistry meters = new SimpleMeterRegistry();

    Peer(String name, Address address) throws IOException {
      this(name, address, OURS, Map.of());
    }

    Peer(String name, Address address, long cluster, Map<NodeId, Address> controllers)
        throws IOException {
      this.id = new NodeId(name);
      this.address = address;
      tcp =
          new TcpNetwork(
              new NodeIdentity(id, address, cluster, controllers),
              new LinkSecurity.None(),
              threads,
              meters);
      network = new FaultyNetwork(tcp, faults);
      network.listen(NOTES, loop, (_, note) -> received.add(note));
      tcp.bind(address);
      peers.add(this);
    }

    void send(Peer to, int number) {
      network.port(NOTES).send(to.id, new Note(number, new byte[0]));
    }

    /** Sends until it arrives, as a protocol would. */
    void reach(Peer to, int number) throws InterruptedException {
      Note note;
      do {
        send(to, number);
        note = to.received.poll(20, MILLISECONDS);
      } while (note == null || note.number() != number);
    }

    /** Sends until the other end has refused a connection, and checks that nothing arrived. */
    void failToReach(Peer to) throws InterruptedException {
      double before = to.refusals();
      while (to.refusals() == before) {
        send(to, -1);
        assertThat(to.received.poll(20, MILLISECONDS)).isNull();
      }
    }

    double refusals() {
      return meters.counter("quillstone.network.refused").count();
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
    Peer b = new Peer("b", freeAddress());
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
  void largeMessagesThatWaitForALoopAreBounded() throws Exception {
    Peer b = new Peer("b", freeAddress());
    Peer a = knowing(b);
    a.reach(b, 0);
    var payload = new byte[1 << 20];
    long fitting = Math.ceilDiv(HeapShare.RECEIVED.bytes(), payload.length);
    var stall = new CompletableFuture<Void>();
    loop.execute(stall::join);
    try {
      for (int i = 0; i < fitting + 3; i++) {
        a.network.port(NOTES).send(b.id, new Note(1, payload));
        while (a.meters.get("quillstone.network.queued.bytes").tag("lane", "bulk").gauge().value()
            > 0) {
          Thread.sleep(1);
        }
      }
      var dropped = b.meters.counter("quillstone.network.dropped");
      while (dropped.count() < 3) {
        Thread.sleep(1);
      }
      a.send(b, 2);
    } finally {
      stall.complete(null);
    }

    int large = 0;
    for (int number = b.next(); number != 2; number = b.next()) {
      large += number;
    }
    assertThat(large).isEqualTo(fitting);
    a.network.port(NOTES).send(b.id, new Note(3, payload));
    assertThat(b.next()).isEqualTo(3);
  }

  @Test
  void aNumericAddressTakesNoThreadToLookUp() throws Exception {
    Set<Thread> before = Thread.getAllStackTraces().keySet();
    Peer b = new Peer("b", freeAddress());

    knowing(b).reach(b, 1);

    assertThat(Thread.getAllStackTraces().keySet())
        .filteredOn(thread -> !before.contains(thread))
        .extracting(Thread::getName)
        .doesNotContain("resolver");
  }

  @Test
  void twoLoopsTalkInOrderOnTheCallersConnectionAndNeedNoSocketThread() throws Exception {
    try (var asking = new ThreadLoop("asking", failures::add)) {
      Peer b = new Peer("b", freeAddress());
      echo(b);
      // It listens nowhere, so it cannot be called back.
      var a =
          new TcpNetwork(
              new NodeIdentity(new NodeId("a"), freeAddress(), OURS, Map.of()),
              new LinkSecurity.None(),
              threads,
              new SimpleMeterRegistry());
      a.learn(b.id, b.address);
      var echoes = new LinkedBlockingQueue<Note>();
      a.listen(ECHOES, asking, (_, note) -> echoes.add(note));
      var stuck = new CompletableFuture<Void>();
      try {
        for (int round = 0; round < 2; round++) {
          for (int i = 0; i < 1000; i++) {
            var note = new Note(i, new byte[i == 500 ? 4 << 20 : i]);
            asking.execute(() -> a.port(CALLS).send(b.id, note));
          }
          for (int i = 0; i < 1000; i++) {
            assertThat(echoes.take().number()).isEqualTo(i);
          }
          threads.group().forEach(thread -> thread.execute(stuck::join));
        }
      } finally {
        stuck.complete(null);
        a.close();
      }
    }
  }

  @Test
  void aLargeControlMessageThatItsLoopHasYetToReadShutsOutNoOther() throws Exception {
    var news = new Protocol<>(96, Protocol.Traffic.CONTROL, Codec.of(Note.class));
    var stuck = new CompletableFuture<Void>();
    try (var paused = new ThreadLoop("paused", failures::add)) {
      Peer b = new Peer("b", freeAddress());
      Peer c = new Peer("c", freeAddress());
      Peer a = knowing(b);
      a.tcp.learn(c.id, c.address);
      b.network.listen(news, paused, (_, note) -> b.received.add(note));
      c.network.listen(news, loop, (_, note) -> c.received.add(note));
      var port = a.network.port(news);
      loop.execute(() -> port.send(b.id, new Note(1, new byte[0])));
      assertThat(b.next()).isEqualTo(1);

      paused.execute(stuck::join);
      try {
        var catalog = new Note(2, new byte[(int) Lane.CONTROL.share.bytes()]);
        loop.execute(
            () -> {
              port.send(b.id, catalog);
              port.send(c.id, new Note(3, new byte[0]));
            });
        assertThat(c.next()).isEqualTo(3);
      } finally {
        stuck.complete(null);
      }
      assertThat(b.next()).isEqualTo(2);
    }
  }

  @Test
  void aLoopReachesOneThatListensLateOrHasRestarted() throws Exception {
    Peer b = new Peer("b", freeAddress());
    Peer a = knowing(b);
    a.network.listen(ECHOES, loop, (_, note) -> a.received.add(note));
    for (int life = 0; life < 3; life++) {
      var call = new Note(life, new byte[0]);
      NodeId callee = b.id;
      Runnable ask = () -> a.network.port(CALLS).send(callee, call);
      while (b.meters.counter("quillstone.network.dropped").count() == 0) {
        loop.execute(ask);
        var _ = a.received.poll(20, MILLISECONDS);
      }
      echo(b);
      Note note;
      do {
        loop.execute(ask);
        note = a.received.poll(20, MILLISECONDS);
      } while (note == null || note.number() != life);
      b.tcp.close();
      b = new Peer("b", b.address);
    }
  }

  private void echo(Peer peer) {
    var port = peer.network.port(ECHOES);
    peer.network.listen(CALLS, loop, port::send);
  }

  @Test
  void reachesAPeerAgainAfterItRestarts() throws Exception {
    Peer b = new Peer("b", freeAddress());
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
    Peer b = new Peer("b", freeAddress());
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
    Peer b = new Peer("b", freeAddress());
    var stranger = new Introduction(new NodeId("x"), b.address, 1, OURS, Map.of());
    var frames = new ArrayList<ByteBuffer>();
    frames.add(
        Frames.encode(
            Hello.WIRE_VERSION + 1, Codec.of(Hello.class), new Hello(stranger, b.id, Lane.BULK)));
    frames.add(new Hello(stranger, new NodeId("c"), Lane.BULK).toFrame());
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

  @ParameterizedTest
  @CsvSource({"1, 2", "0, 2", "1, 0", "0, 0"})
  void aNodeOfAnotherClusterIsNotHeardWhetherOrNotEitherHasJoined(long callers, long listeners)
      throws Exception {
    // Both lists have the same names, and one address has passed from one cluster to the other.
    Address reused = freeAddress();
    Peer b = new Peer("b", reused, listeners, controllers(reused, freeAddress(), freeAddress()));
    Peer a =
        new Peer("a", freeAddress(), callers, controllers(reused, freeAddress(), freeAddress()));

    a.failToReach(b);

    b.send(a, 1);
    assertThat(a.received.poll(200, MILLISECONDS)).as("b has learnt no address").isNull();
  }

  @Test
  void aNewNodeIsHeardThoughControllersHaveMovedUntilItJoinsAnotherCluster() throws Exception {
    Address ofB = freeAddress();
    Address movedC = freeAddress();
    Peer b = new Peer("b", ofB, OURS, controllers(ofB, freeAddress(), freeAddress()));
    b.tcp.learn(new NodeId("c"), movedC);
    Peer a = new Peer("a", freeAddress(), NONE, controllers(ofB, movedC, freeAddress()));
    a.send(b, 1);
    assertThat(b.next()).isEqualTo(1);

    a.tcp.belongTo(THEIRS);

    a.failToReach(b);
    b.failToReach(a);
  }

  @Test
  void onlyMostOfItsOwnControllersCanExpelANodeFromAnotherCluster() throws Exception {
    Address ofB = freeAddress();
    Address ofC = freeAddress();
    Address ofD = freeAddress();
    Peer a = new Peer("a", freeAddress(), OURS, controllers(ofB, ofC, ofD));
    Peer b = new Peer("b", ofB, THEIRS, controllers(ofB, ofC, ofD));
    Peer c = new Peer("c", ofC, THEIRS, controllers(freeAddress(), ofC, freeAddress()));
    for (int round = 0; round < 3; round++) {
      a.failToReach(b);
      a.failToReach(c);
    }
    assertThat(a.tcp.expelled()).isNotDone();

    Peer d = new Peer("d", ofD, THEIRS, controllers(ofB, ofC, ofD));
    while (!a.tcp.expelled().isDone()) {
      a.failToReach(b);
      a.failToReach(d);
    }
    assertThat(a.tcp.expelled().join()).contains("belongs to cluster 1", "hold cluster 2");
  }

  @Test
  void theControllersThatANodeHasComeToKnowCanExpelIt() throws Exception {
    Address ofE = freeAddress();
    var founders = controllers(freeAddress(), freeAddress(), freeAddress());
    Peer a = new Peer("a", freeAddress(), OURS, founders);
    Peer e = new Peer("e", ofE, THEIRS, founders);
    List<NodeId> present = List.of(new NodeId("e"));
    a.tcp.learn(present.getFirst(), ofE);

    a.tcp.followControllers(() -> present, () -> present);

    for (int round = 0; round < 200 && !a.tcp.expelled().isDone(); round++) {
      a.failToReach(e);
    }
    assertThat(a.tcp.expelled()).isDone();
  }

  @Test
  void aNameStaysWithItsLiveProcessAndPassesOnOnceThatFallsSilent() throws Exception {
    Peer b = new Peer("b", freeAddress());
    Peer first = knowing(b);
    Peer second = knowing(b);
    first.send(b, 1);
    assertThat(b.next()).isEqualTo(1);

    second.failToReach(b);
    assertThat(b.tcp.nameClashes())
        .singleElement(STRING)
        .contains(first.address.toString(), second.address.toString());
    b.send(first, 2);
    assertThat(first.next()).isEqualTo(2);

    second.reach(b, 3);
    b.reach(second, 4);
    assertThat(first.received).isEmpty();
  }

  @Test
  void aPeerIsFollowedToItsNewAddressThoughItsOldProcessLingers() throws Exception {
    Peer lingering = new Peer("b", freeAddress());
    Peer a = knowing(lingering);
    a.reach(lingering, 1);

    Peer moved = new Peer("b", freeAddress());
    a.tcp.learn(moved.id, moved.address);

    a.reach(moved, 2);
  }

  private static Address freeAddress() throws IOException {
    return new Address(Loopback.HOST, Loopback.freePort());
  }

  private static Map<NodeId, Address> controllers(Address b, Address c, Address d) {
    return Map.of(new NodeId("b"), b, new NodeId("c"), c, new NodeId("d"), d);
  }

  private Peer knowing(Peer other) throws IOException {
    Peer peer = new Peer("a", freeAddress());
    peer.tcp.learn(other.id, other.address);
    return peer;
  }
}
