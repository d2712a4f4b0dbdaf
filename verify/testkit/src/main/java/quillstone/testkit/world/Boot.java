package quillstone.testkit.world;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import quillstone.model.cluster.NodeId;
import quillstone.model.runtime.Disk;
import quillstone.model.runtime.Loop;
import quillstone.model.runtime.Network;
import quillstone.model.runtime.Protocol;

/**
 * One run of a node's process. After it dies, its tasks never run, its futures never complete and
 * it sends nothing.
 */
public final class Boot {
  private final World world;
  private final Machine machine;
  private final SplittableRandom random;
  private final List<SimLoop> loops = new ArrayList<>();
  private final Map<Integer, Consumer<Fabric.Envelope>> receivers = new HashMap<>();
  private final Network network = new Endpoint();
  private final SimLoop loop;

  /** Stands for the threads on which the disk and the store complete their futures. */
  private final SimLoop background;

  private final MemoryStore store;
  private boolean paused;
  private boolean stopped;

  Boot(World world, Machine machine, SplittableRandom random) {
    this.world = world;
    this.machine = machine;
    this.random = random;
    this.loop = newLoop();
    this.background = newLoop();
    this.store = new MemoryStore(machine.drive(), background);
  }

  /** The process's first loop. */
  public SimLoop loop() {
    return loop;
  }

  public SimLoop newLoop() {
    var added = new SimLoop(world, machine, random.split());
    if (paused) {
      added.hold();
    }
    if (stopped) {
      added.stop();
    }
    loops.add(added);
    return added;
  }

  public List<SimLoop> loops() {
    return Collections.unmodifiableList(loops);
  }

  public Network network() {
    return network;
  }

  /** The folder called {@code log}. */
  public Disk disk() {
    return disk("log");
  }

  public Disk disk(String folder) {
    return new SimDisk(machine.drive(), folder + "/", background);
  }

  public MemoryStore store() {
    return store;
  }

  public boolean isStopped() {
    return stopped;
  }

  /** Whether no pause, starvation or death has held up any of its loops since the world's time. */
  public boolean ranFreelySince(long worldNanos) {
    return loops.stream().allMatch(each -> each.ranFreelySince(worldNanos));
  }

  boolean isPaused() {
    return paused;
  }

  void setPaused(boolean paused) {
    this.paused = paused;
    var order = new ArrayList<>(loops);
    Collections.shuffle(order, random);
    order.forEach(paused ? SimLoop::hold : SimLoop::release);
  }

  void stop() {
    stopped = true;
    loops.forEach(SimLoop::stop);
  }

  void deliver(Fabric.Envelope envelope) {
    Consumer<Fabric.Envelope> receiver = receivers.get(envelope.protocol().id());
    if (receiver != null) {
      receiver.accept(envelope);
    }
  }

  private final class Endpoint implements Network {
    @Override
    public NodeId self() {
      return machine.id();
    }

    @Override
    public <M> Port<M> port(Protocol<M> protocol) {
      return (to, message) -> {
        if (!stopped) {
          world.fabric().send(machine.id(), to, protocol, message);
        }
      };
    }

    @Override
    @SuppressWarnings("unchecked") // Only a port of this protocol sends under its id.
    public <M> void listen(Protocol<M> protocol, Loop owner, Receiver<M> receiver) {
      Consumer<Fabric.Envelope> handOver =
          envelope ->
              owner.execute(() -> receiver.receive(envelope.from(), (M) envelope.message()));
      if (receivers.putIfAbsent(protocol.id(), handOver) != null) {
        throw new IllegalStateException("protocol " + protocol.id() + " already has a receiver");
      }
    }
  }
}
