package quillstone.api.search;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import quillstone.model.cluster.NodeId;
import quillstone.model.runtime.Loop;
import quillstone.model.runtime.Network;
import quillstone.model.runtime.Protocol;
import quillstone.model.wire.Added;
import quillstone.model.wire.Codec;
import quillstone.model.wire.Tag;

/**
 * Spends a token at every coordinator, since a client's next request may go to any. A scroll must
 * outlive the loss of one, so silence counts as consent. Owned by the loop.
 */
public final class SharedScrollTokens implements ScrollTokens {
  private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final Protocol<Message> PROTOCOL =
      new Protocol<>(45, Protocol.Traffic.CONTROL, Codec.of(Message.class));

  /**
   * A call has a random number, so that a duplicated message, or another attempt of the call, is
   * not taken for a second use.
   */
  sealed interface Message {
    /** One that is undone needs no verdict. A node of 0.6 takes it for a duplicate. */
    @Tag(1)
    record Spend(long call, long token, @Added(1) boolean undone) implements Message {}

    @Tag(2)
    record Verdict(long call, boolean first) implements Message {}
  }

  private record Call(Set<NodeId> awaited, CompletableFuture<Boolean> result) {}

  private final Loop loop;
  private final Network.Port<Message> port;
  private final Supplier<List<NodeId>> coordinators;
  private final SpentTokens spent = new SpentTokens();
  private final Map<Long, Call> calls = new HashMap<>();

  private SharedScrollTokens(Loop loop, Network network, Supplier<List<NodeId>> coordinators) {
    this.loop = loop;
    this.port = network.port(PROTOCOL);
    this.coordinators = coordinators;
  }

  /** The coordinators include this one. */
  public static ScrollTokens start(
      Loop loop, Network network, Supplier<List<NodeId>> coordinators) {
    var tokens = new SharedScrollTokens(loop, network, coordinators);
    network.listen(PROTOCOL, loop, tokens::receive);
    return tokens;
  }

  @Override
  public CompletableFuture<Boolean> spend(long token, long callId, long timeoutNanos) {
    var result = new CompletableFuture<Boolean>();
    loop.execute(
        () -> {
          long number = callId ^ token;
          Call twin = calls.get(number);
          if (twin != null) {
            var _ = twin.result.thenAccept(result::complete);
            return;
          }
          List<NodeId> all = coordinators.get();
          calls.put(number, new Call(new HashSet<>(all), result));
          all.forEach(node -> port.send(node, new Message.Spend(number, token, false)));
          loop.schedule(Math.clamp(timeoutNanos, 0, PATIENCE_NANOS), () -> end(number, true));
        });
    return result;
  }

  @Override
  public void giveBack(long token, long callId) {
    var undo = new Message.Spend(callId ^ token, token, true);
    loop.execute(() -> coordinators.get().forEach(node -> port.send(node, undo)));
  }

  private void receive(NodeId from, Message message) {
    switch (message) {
      case Message.Spend(long call, long token, boolean undone) when undone ->
          spent.giveBack(token, call);
      case Message.Spend(long call, long token, _) ->
          port.send(from, new Message.Verdict(call, spent.spend(token, call)));
      case Message.Verdict(long number, boolean first) -> {
        Call call = calls.get(number);
        if (call != null && call.awaited.remove(from) && (!first || call.awaited.isEmpty())) {
          end(number, first);
        }
      }
    }
  }

  private void end(long number, boolean first) {
    Call call = calls.remove(number);
    if (call != null) {
      call.result.complete(first);
    }
  }
}
