package quillstone.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import quillstone.api.index.Indices;
import quillstone.client.Client;
import quillstone.client.ClientOptions;
import quillstone.client.Request;
import quillstone.client.Response;
import quillstone.control.state.Batons;
import quillstone.control.state.Batons.Baton;
import quillstone.model.document.Write;
import quillstone.model.schema.LineageIdentity;
import quillstone.model.schema.Standby;
import quillstone.records.api.HeldStandbyApi;
import quillstone.records.backup.Bundle;
import quillstone.records.lineage.StandbyLinks;

/**
 * Calls other clusters' {@link HeldStandbyApi} as any client would. It has no thread and no
 * connection until there is a standby. Thread-safe.
 */
final class HttpStandbyLinks implements StandbyLinks {
  /** To each coordinator, for all of its cluster's standbys. */
  private static final int CONNECTIONS = 128;

  /** A request outlasts its callers' patience, since giving it up would cost its connection. */
  private static final Duration LONGEST_CALL = Duration.ofSeconds(10);

  private static final int MAX_REASON_CHARS = 300;

  private static final String UNKNOWN_TO_0_6 = "status 400: no handler found";

  /** The standbys of one cluster share a client. */
  private record Site(List<String> urls, String certificate, String key, String cluster) {
    Site(Standby.Link link) {
      this(link.urls(), link.certificate(), link.key(), link.cluster());
    }

    Client open() {
      try {
        ClientOptions options =
            ClientOptions.of(urls.stream().map(URI::create).toList())
                .withCluster(cluster)
                .withApiKey(key.isEmpty() ? null : key)
                .withThrottling(false)
                .withConnections(CONNECTIONS);
        return new Client(certificate.isEmpty() ? options : options.trusting(certificate));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    @Override
    public String toString() {
      return urls.toString();
    }
  }

  private final Map<Site, CompletableFuture<Client>> clients = new ConcurrentHashMap<>();
  private final Map<Standby.Link, StandbyOutbox> outboxes = new ConcurrentHashMap<>();

  @Override
  public CompletableFuture<Optional<String>> give(
      Standby.Link link, List<Write> takedowns, long timeoutNanos) {
    return outboxes
        .computeIfAbsent(link, _ -> new StandbyOutbox(some -> send(link, some)))
        .give(takedowns, timeoutNanos);
  }

  /** It is safe to repeat, so like a read it goes round a coordinator that is slow or gone. */
  private CompletableFuture<Optional<String>> send(Standby.Link link, List<Write> takedowns) {
    String target = target(link, "") + "&timeout=" + (LONGEST_CALL.toSeconds() - 1) + "s";
    var request = Request.read(target, new Bundle(takedowns, true).encode());
    return call(link, request, LONGEST_CALL.toNanos());
  }

  @Override
  public CompletableFuture<Optional<String>> greet(
      Standby.Link link, LineageIdentity covered, long timeoutNanos) {
    var body = JsonNodeFactory.instance.objectNode();
    covered.marks().forEach(body.putArray("lineage")::add);
    return call(
        link,
        Request.read(target(link, "/greeting"), body.toString().getBytes(UTF_8)),
        timeoutNanos);
  }

  @Override
  public CompletableFuture<Optional<String>> release(Standby.Link link, long timeoutNanos) {
    return call(link, Request.write("DELETE", target(link, ""), new byte[0]), timeoutNanos);
  }

  @Override
  public CompletableFuture<Holding> offer(Standby.Link link, Baton baton, long timeoutNanos) {
    String target =
        target(link, "/baton") + "&token=" + baton.token() + "&previous=" + baton.previous();
    return answerTo(link, Request.read(target, "{}".getBytes(UTF_8)), timeoutNanos)
        .handle(
            (response, failure) -> {
              Optional<String> obstacle = obstacleIn(response, failure);
              if (obstacle.isEmpty()) {
                return Holding.of(response.json().path("token").asLong());
              }
              return obstacle.get().startsWith(UNKNOWN_TO_0_6)
                  ? Holding.of(Batons.NO_TOKEN)
                  : Holding.unknown(obstacle.get());
            });
  }

  @Override
  public void keepOnly(List<Standby.Link> links) {
    outboxes.keySet().retainAll(Set.copyOf(links));
    Set<Site> wanted = links.stream().map(Site::new).collect(Collectors.toSet());
    for (Site site : List.copyOf(clients.keySet())) {
      CompletableFuture<Client> unused = wanted.contains(site) ? null : clients.remove(site);
      if (unused != null) {
        // A link that is being tried out is in no catalog yet.
        var _ = unused.thenAcceptAsync(Client::close, afterItsCalls());
      }
    }
  }

  private static Executor afterItsCalls() {
    return CompletableFuture.delayedExecutor(LONGEST_CALL.toNanos(), NANOSECONDS, Indices.OFF_LOOP);
  }

  private static String target(Standby.Link link, String endpoint) {
    return "/%s/_held%s?cluster_uuid=%s&index_uuid=%s"
        .formatted(link.index(), endpoint, link.cluster(), link.indexUuid());
  }

  private CompletableFuture<Optional<String>> call(
      Standby.Link link, Request request, long timeoutNanos) {
    return answerTo(link, request, timeoutNanos).handle(HttpStandbyLinks::obstacleIn);
  }

  private CompletableFuture<Response> answerTo(
      Standby.Link link, Request request, long timeoutNanos) {
    long nanos = Math.min(timeoutNanos, LONGEST_CALL.toNanos());
    // Setting up TLS takes too long for a loop.
    return clients
        .computeIfAbsent(
            new Site(link), site -> CompletableFuture.supplyAsync(site::open, Indices.OFF_LOOP))
        .thenCompose(client -> client.send(request.withTimeout(Duration.ofNanos(nanos))))
        .orTimeout(nanos, NANOSECONDS);
  }

  /** A 200 from anything but the cluster, such as a proxy's page, confirms nothing. */
  private static Optional<String> obstacleIn(
      @Nullable Response response, @Nullable Throwable failure) {
    if (response == null) {
      Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
      return Optional.of(
          cause == null || cause instanceof TimeoutException
              ? LATE
              : shortened(String.valueOf(cause.getMessage())));
    }
    try {
      return response.ok() && response.json().path("acknowledged").asBoolean()
          ? Optional.empty()
          : Optional.of(
              "status %d: %s"
                  .formatted(
                      response.status(), shortened(response.json().at("/error/reason").asText())));
    } catch (UncheckedIOException _) {
      return Optional.of("status %d, and not from a cluster".formatted(response.status()));
    }
  }

  private static String shortened(String reason) {
    return reason.substring(0, Math.min(reason.length(), MAX_REASON_CHARS));
  }
}
