package quillstone.consensus;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.consensus.LiveCluster.eventually;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import quillstone.control.log.Consensus;
import quillstone.control.log.Memory;
import quillstone.control.log.Position;
import quillstone.control.log.Standing;
import quillstone.control.log.StoredFormat;
import quillstone.model.cluster.NodeId;
import quillstone.model.runtime.DiskGate;
import quillstone.model.runtime.Loop;
import quillstone.model.runtime.Network;
import quillstone.model.runtime.Protocol;
import quillstone.model.wire.Codec;
import quillstone.transport.thread.ThreadLoop;

/** The log of a controller that has no peer to copy from. Its state is a set of numbers. */
final class LoneLog implements Consensus.Machine, Network, AutoCloseable {
  private record State(long index, byte[] numbers) {}

  private static final NodeId SELF = new NodeId("c1");
  private static final StoredFormat<State> FORMAT =
      new StoredFormat<>("the state", 1, Codec.of(State.class));
  private static final long REPEAT_MILLIS = 500;

  private final Queue<Throwable> failures = new ConcurrentLinkedQueue<>();
  private final Map<Integer, Receiver<byte[]>> receivers = new ConcurrentHashMap<>();
  private final ThreadLoop loop = new ThreadLoop("lone", failures::add);
  private final RatisConsensus consensus;
  private BitSet numbers = new BitSet();
  private long index = -1;

  LoneLog(Path folder) throws IOException {
    try {
      consensus = RatisConsensus.open(folder, this, loop, loop, List.of(SELF), DiskGate.OPEN);
    } catch (IOException e) {
      loop.close();
      throw e;
    }
    consensus.belongTo(1);
    loop.execute(() -> consensus.start(this));
  }

  /** Returns once the number is committed. */
  void add(int number, int entryBytes) {
    byte[] entry = ByteBuffer.allocate(entryBytes).putInt(number).array();
    if (!offer(number, entry)) {
      eventually(number + " is committed", () -> offer(number, entry));
    }
  }

  /** All that is committed. */
  BitSet numbers() {
    var found = new BitSet();
    eventually(
        "it leads",
        () -> {
          Standing standing = CompletableFuture.supplyAsync(consensus::standing, loop).join();
          synchronized (this) {
            found.clear();
            found.or(numbers);
            return standing.rank() == Standing.Rank.LEADER && index >= standing.bound();
          }
        });
    return found;
  }

  /** Call it at once, while the controller still waits to hear what the nodes remember. */
  void acceptLossOf(Position remembered) {
    loop.execute(() -> consensus.witness(new NodeId("n1"), new Memory(1, remembered)));
    eventually(
        "the loss is accepted",
        () -> CompletableFuture.supplyAsync(() -> consensus.acceptLoss(0), loop).join());
  }

  long era() {
    return Position.eraOf(CompletableFuture.supplyAsync(consensus::standing, loop).join().term());
  }

  synchronized long index() {
    return index;
  }

  private synchronized boolean offer(int number, byte[] entry) {
    consensus.propose(entry);
    long endMillis = NANOSECONDS.toMillis(System.nanoTime()) + REPEAT_MILLIS;
    long leftMillis = REPEAT_MILLIS;
    while (!numbers.get(number) && leftMillis > 0) {
      try {
        wait(leftMillis);
      } catch (InterruptedException e) {
        throw new AssertionError(e);
      }
      leftMillis = endMillis - NANOSECONDS.toMillis(System.nanoTime());
    }
    return numbers.get(number);
  }

  @Override
  public synchronized void apply(Position position, byte[] entry) {
    index = position.index();
    if (entry.length > 0) {
      numbers.set(ByteBuffer.wrap(entry).getInt());
    }
    notifyAll();
  }

  @Override
  public synchronized byte[] snapshot() {
    return FORMAT.encode(new State(index, numbers.toByteArray()));
  }

  @Override
  public synchronized void restore(byte[] snapshot) {
    State state = FORMAT.decode(snapshot);
    index = state.index();
    numbers = BitSet.valueOf(state.numbers());
  }

  @Override
  public NodeId self() {
    return SELF;
  }

  @Override
  public <M> Port<M> port(Protocol<M> protocol) {
    return (_, message) ->
        receivers.get(protocol.id()).receive(SELF, protocol.codec().encode(message));
  }

  @Override
  public <M> void listen(Protocol<M> protocol, Loop on, Receiver<M> receiver) {
    receivers.put(
        protocol.id(),
        (from, bytes) -> on.execute(() -> receiver.receive(from, protocol.codec().decode(bytes))));
  }

  @Override
  public void close() {
    consensus.close();
    loop.close();
    assertThat(failures).isEmpty();
  }
}
