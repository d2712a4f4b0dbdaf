package quillstone.node;

import io.micrometer.core.instrument.Gauge;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileStore;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quillstone.api.status.NodeUsage;
import quillstone.model.cluster.NodeId;
import quillstone.model.runtime.Disk;
import quillstone.model.runtime.HeapAccount;
import quillstone.model.runtime.Loop;
import quillstone.model.runtime.Network;
import quillstone.model.runtime.Protocol;
import quillstone.model.store.StoreSize;
import quillstone.model.wire.Codec;
import quillstone.model.wire.Tag;

/** Tells other nodes what this one holds, and asks them the same. Owned by the loop. */
final class UsageExchange implements NodeUsage.Source {
  private static final Logger LOG = LoggerFactory.getLogger(UsageExchange.class);
  private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final Protocol<Message> PROTOCOL =
      new Protocol<>(71, Protocol.Traffic.BULK, Codec.of(Message.class));

  sealed interface Message {
    @Tag(1)
    record Ask(long poll) implements Message {}

    @Tag(2)
    record Tell(long poll, NodeUsage usage) implements Message {}
  }

  private record Poll(
      int asked,
      Map<NodeId, NodeUsage> answers,
      CompletableFuture<Map<NodeId, NodeUsage>> result) {}

  private final Loop loop;
  private final Network.Port<Message> port;
  private final FileStore device;
  private final Map<Long, Poll> polls = new HashMap<>();

  UsageExchange(Machine machine, Loop loop) throws IOException {
    this.loop = loop;
    port = machine.network().port(PROTOCOL);
    device = machine.folder().device();
    Gauge.builder("quillstone.disk.free.bytes", () -> space().freeBytes())
        .register(machine.metrics());
    Gauge.builder("quillstone.disk.size.bytes", () -> space().totalBytes())
        .register(machine.metrics());
    Gauge.builder("quillstone.disk.reserve.bytes", () -> space().reserveBytes())
        .register(machine.metrics());
  }

  /** Call it once the stores are open, so that a node that is starting does not pass for empty. */
  void answerOn(Network network, Supplier<Map<Integer, StoreSize>> stores) {
    network.listen(
        PROTOCOL,
        loop,
        (from, message) -> {
          switch (message) {
            case Message.Ask(long poll) ->
                loop.when(
                    CompletableFuture.supplyAsync(
                        () -> measure(stores.get()), Thread::startVirtualThread),
                    usage -> port.send(from, new Message.Tell(poll, usage)),
                    failure -> LOG.warn("Cannot measure the data folder", failure));
            case Message.Tell(long poll, NodeUsage usage) -> note(poll, from, usage);
          }
        });
  }

  @Override
  public CompletableFuture<Map<NodeId, NodeUsage>> ask(List<NodeId> nodes) {
    var poll = new Poll(nodes.size(), new HashMap<>(), new CompletableFuture<>());
    loop.execute(
        () -> {
          long id = loop.random().nextLong();
          polls.put(id, poll);
          nodes.forEach(node -> port.send(node, new Message.Ask(id)));
          loop.schedule(nodes.isEmpty() ? 0 : PATIENCE_NANOS, () -> end(id));
        });
    return poll.result;
  }

  private void note(long id, NodeId from, NodeUsage usage) {
    Poll poll = polls.get(id);
    if (poll != null) {
      poll.answers.put(from, usage);
      if (poll.answers.size() == poll.asked) {
        end(id);
      }
    }
  }

  private void end(long id) {
    Poll poll = polls.remove(id);
    if (poll != null) {
      poll.result.complete(poll.answers);
    }
  }

  private NodeUsage measure(Map<Integer, StoreSize> sizes) {
    Runtime jvm = Runtime.getRuntime();
    return new NodeUsage(
        sizes, space(), jvm.totalMemory() - jvm.freeMemory(), HeapAccount.processBytes());
  }

  private Disk.Space space() {
    try {
      return Disk.Space.of(device);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
