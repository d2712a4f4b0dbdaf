package quillstone.records.jobs;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import quillstone.http.ApiException;
import quillstone.model.cluster.NodeId;
import quillstone.model.runtime.Loop;
import quillstone.model.runtime.Network;
import quillstone.model.runtime.Protocol;
import quillstone.model.wire.Codec;
import quillstone.model.wire.Tag;

/**
 * Asks coordinators about their jobs, since a client's next request may go to any. Owned by the
 * loop.
 */
public final class JobInquiries {
  private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(3);
  private static final long NO_JOB = Long.MAX_VALUE;

  private static final Protocol<Message> PROTOCOL =
      new Protocol<>(66, Protocol.Traffic.CONTROL, Codec.of(Message.class));

  sealed interface Message {
    /** See {@link LocalJobs#describe}. */
    @Tag(1)
    record Ask(long call, long number, boolean cancel) implements Message {}

    @Tag(2)
    record Tell(long call, List<String> descriptions) implements Message {}
  }

  private final Loop loop;
  private final Network.Port<Message> port;
  private final LocalJobs own;
  private final Map<Long, CompletableFuture<List<String>>> calls = new HashMap<>();

  private JobInquiries(Loop loop, Network network, LocalJobs own) {
    this.loop = loop;
    this.port = network.port(PROTOCOL);
    this.own = own;
  }

  public static JobInquiries start(Loop loop, Network network, LocalJobs own) {
    var inquiries = new JobInquiries(loop, network, own);
    network.listen(PROTOCOL, loop, inquiries::receive);
    return inquiries;
  }

  /** Any thread may call it. */
  public CompletableFuture<List<NodeId>> silentAmong(List<NodeId> nodes) {
    List<CompletableFuture<Boolean>> heard =
        nodes.stream()
            .map(node -> ask(node, NO_JOB, false).handle((_, failure) -> failure == null))
            .toList();
    return CompletableFuture.allOf(heard.toArray(CompletableFuture<?>[]::new))
        .thenApply(
            _ ->
                IntStream.range(0, nodes.size())
                    .filter(i -> !heard.get(i).join())
                    .mapToObj(nodes::get)
                    .toList());
  }

  /** Any thread may call it. It fails with an {@link ApiException} if the node is silent. */
  CompletableFuture<List<String>> ask(NodeId node, long number, boolean cancel) {
    var answer = new CompletableFuture<List<String>>();
    loop.execute(
        () -> {
          long call = loop.random().nextLong();
          calls.put(call, answer);
          port.send(node, new Message.Ask(call, number, cancel));
          loop.schedule(
              PATIENCE_NANOS,
              () -> {
                if (calls.remove(call) != null) {
                  answer.completeExceptionally(
                      new ApiException(
                          503,
                          "failed_node_exception",
                          node + " does not answer, and its tasks end if it has stopped"));
                }
              });
        });
    return answer;
  }

  private void receive(NodeId from, Message message) {
    switch (message) {
      case Message.Ask(long call, long number, boolean cancel) -> {
        if (cancel) {
          own.cancel(number);
        }
        port.send(
            from,
            new Message.Tell(call, own.describe(number).stream().map(JsonNode::toString).toList()));
      }
      case Message.Tell(long call, List<String> descriptions) -> {
        CompletableFuture<List<String>> answer = calls.remove(call);
        if (answer != null) {
          answer.complete(descriptions);
        }
      }
    }
  }
}
