package quillstone.scatter.load;

import java.util.function.LongConsumer;
import quillstone.model.cluster.NodeId;
import quillstone.model.runtime.Loop;
import quillstone.model.runtime.Network;
import quillstone.model.runtime.Protocol;
import quillstone.scatter.message.ShardReply;
import quillstone.scatter.message.ShardRequest;

/** A node's network, on which one thread pays for each message sent and received, in turn. */
final class CostlyNetwork implements Network {
  private final Network network;
  private final Loop thread;
  private final LongConsumer processor;
  private final Hosts.Cost cost;
  private long freeAtNanos;
  private long messages;

  /**
   * The processor is told of all the time that messages take from it. On a {@link BusyLoop} they
   * take turns with its other tasks, and otherwise only with one another.
   */
  CostlyNetwork(Network network, Loop thread, Hosts.Cost cost, LongConsumer processor) {
    this.cost = cost;
    this.network = network;
    this.thread = thread;
    this.processor = processor;
    this.freeAtNanos = thread.nanos();
  }

  long messagesSent() {
    return messages;
  }

  @Override
  public NodeId self() {
    return network.self();
  }

  @Override
  public <M> Port<M> port(Protocol<M> protocol) {
    Port<M> port = network.port(protocol);
    return (to, message) -> {
      messages++;
      Runnable send = () -> port.send(to, message);
      inTurn(message, thread instanceof BusyLoop busy ? () -> busy.afterCharges(send) : send);
    };
  }

  @Override
  public <M> void listen(Protocol<M> protocol, Loop loop, Receiver<M> receiver) {
    network.listen(
        protocol, loop, (from, message) -> inTurn(message, () -> receiver.receive(from, message)));
  }

  private void inTurn(Object message, Runnable action) {
    long costNanos = cost.messageNanos() + cost.itemNanos() * items(message);
    processor.accept(costNanos);
    if (thread instanceof BusyLoop) {
      action.run();
    } else {
      freeAtNanos = Math.max(freeAtNanos, thread.nanos()) + costNanos;
      thread.schedule(freeAtNanos - thread.nanos(), action);
    }
  }

  private static int items(Object message) {
    if (message instanceof ShardReply reply) {
      return reply.results().size();
    }
    return message instanceof ShardRequest request
        ? request.batches().stream().mapToInt(batch -> batch.items().size()).sum()
        : 1;
  }
}
