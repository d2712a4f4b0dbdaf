package quillstone.http;

import io.micrometer.core.instrument.MeterRegistry;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.timeout.IdleStateHandler;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import quillstone.model.runtime.HeapShare;
import quillstone.transport.net.Address;
import quillstone.transport.thread.SocketThreads;

/** Serves routes on one port. Until {@link #ready} it answers 503 to all but the early ones. */
public final class HttpServer implements AutoCloseable {
  /** Longer than a write's default timeout, so that none that began is left unanswered. */
  private static final Duration DRAIN = Duration.ofSeconds(3);

  /**
   * How long idle connections outlive the listener. A write sent just as one closes has an unknown
   * outcome, while one that gets a 503 can safely go elsewhere.
   */
  private static final Duration LINGER = Duration.ofSeconds(1);

  /** How long a client then gets to close its side, with any request that was on its way. */
  private static final Duration FAREWELL = Duration.ofMillis(250);

  private final Settings settings;
  private final RouteTable routeTable;
  private final HeadCheck headCheck;
  private final Resources resources;
  private final ChannelGroup connections;
  private final Channel listener;
  private final Future<?> reviews;

  /**
   * How to serve.
   *
   * @param tls is asked for each connection, and null for plain HTTP
   * @param bytesInFlight the most that large bulks may hold, from which each other budget follows
   * @param stall a client that stops in mid-request, or stops reading, is dropped after this long
   */
  public record Settings(
      Address address,
      @Nullable Supplier<SslContext> tls,
      Authenticator authenticator,
      int connections,
      long bytesInFlight,
      Duration stall) {
    /** Plain HTTP, open to whoever can reach the address. */
    public static Settings open(Address address) {
      // Bulks may hold this and one more body as large, and the other lanes have parts of it.
      long forRequests = HeapShare.UPLOADS.bytes() * 2 / 5;
      long bytesInFlight =
          Math.min(Math.min(forRequests, HeapShare.RESPONSES.bytes() / 2), 1 << 30);
      return new Settings(
          address, null, Authenticator.NONE, 10_000, bytesInFlight, Duration.ofSeconds(30));
    }

    public Settings secured(@Nullable Supplier<SslContext> tls, Authenticator authenticator) {
      return new Settings(address, tls, authenticator, connections, bytesInFlight, stall);
    }
  }

  /** Starts to listen. */
  public HttpServer(Settings settings, SocketThreads threads, MeterRegistry meters)
      throws IOException {
    this.settings = settings;
    this.routeTable = new RouteTable(meters);
    InetAddress host = settings.address().resolve().getAddress();
    boolean guardedByLoopback = settings.tls() == null && host != null && host.isLoopbackAddress();
    this.headCheck = new HeadCheck(routeTable, settings.authenticator(), guardedByLoopback);
    this.resources = new Resources(settings.bytesInFlight(), threads, meters);
    this.connections = new DefaultChannelGroup(threads.group().next(), true);
    meters.gauge("quillstone.http.connections", connections, ChannelGroup::size);
    meters.gauge("quillstone.http.round.seconds", threads.beat(), beat -> beat.periodNanos() / 1e9);
    ChannelFuture bound =
        threads
            .server()
            .childOption(ChannelOption.SO_KEEPALIVE, true)
            .childHandler(new Initializer())
            .bind(settings.address().resolve())
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      throw new IOException(
          "cannot listen on " + settings.address() + ": " + bound.cause().getMessage(),
          bound.cause());
    }
    this.listener = bound.channel();
    long stallNanos = settings.stall().toNanos();
    this.reviews =
        threads
            .group()
            .scheduleWithFixedDelay(
                () -> tellAll(new Connection.Review()),
                stallNanos,
                stallNanos,
                TimeUnit.NANOSECONDS);
  }

  public int port() {
    return ((InetSocketAddress) listener.localAddress()).getPort();
  }

  /**
   * Adds routes. One for a fixed path replaces an earlier one. Any thread may call it, at any time.
   */
  public void serve(List<Route> routes) {
    routes.forEach(routeTable::add);
  }

  /** From now on, refuses a request whose header {@code Quillstone-Cluster} names another. */
  public void belongTo(String clusterUuid) {
    headCheck.belongTo(clusterUuid);
  }

  /** It asks for them anew whenever a request has an {@code Origin}. */
  public void showAnswersTo(Supplier<AllowedOrigins> origins) {
    headCheck.showAnswersTo(origins);
  }

  /** Says what one request about indices or nodes may gather. It is asked for each. */
  public void weighReportsBy(LongSupplier bytes) {
    resources.reports.weighBy(bytes);
  }

  /** Opens every route to clients. */
  public void ready() {
    headCheck.enter(HeadCheck.Phase.READY);
  }

  /** Refuses new requests with 503, lets those that began finish, and closes every connection. */
  @Override
  public void close() {
    headCheck.enter(HeadCheck.Phase.STOPPING);
    listener.close().awaitUninterruptibly(DRAIN.toMillis());
    long start = resources.clock.nanos();
    while (worthWaiting(resources.clock.nanos() - start)) {
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(5));
    }
    reviews.cancel(false);
    tellAll(new Connection.Farewell());
    connections.newCloseFuture().awaitUninterruptibly(FAREWELL.toMillis());
    connections.close().awaitUninterruptibly(DRAIN.toMillis());
    resources.close();
  }

  private void tellAll(Object event) {
    connections.forEach(each -> each.pipeline().fireUserEventTriggered(event));
  }

  private boolean worthWaiting(long waitedNanos) {
    return (resources.running.get() > 0 && waitedNanos < DRAIN.toNanos())
        || (!connections.isEmpty() && waitedNanos < LINGER.toNanos());
  }

  private final class Initializer extends ChannelInitializer<Channel> {
    @Override
    protected void initChannel(Channel channel) {
      if (connections.size() >= settings.connections()) {
        resources.turnedAway.increment();
        var _ = channel.close();
        return;
      }
      connections.add(channel);
      var holdups =
          new Holdups(
              resources.pausesOf(channel.eventLoop()),
              resources.clock::nanos,
              new ArrivalClock(channel, resources.clock)::nanos);
      channel
          .pipeline()
          .addLast(
              new IdleStateHandler(0, 0, settings.stall().toNanos(), TimeUnit.NANOSECONDS),
              holdups,
              new ResponseSlicer());
      if (settings.tls() != null) {
        channel.pipeline().addLast(settings.tls().get().newHandler(channel.alloc()));
      }
      var decoding =
          new HttpDecoderConfig()
              .setMaxInitialLineLength(Limits.URL_BYTES)
              .setMaxHeaderSize(Limits.HEADER_BYTES)
              .setMaxChunkSize(64 << 10);
      channel
          .pipeline()
          .addLast(
              holdups.emptyLineWatch(),
              new StatusLineAhead(),
              new HttpRequestDecoder(decoding),
              new HttpResponseEncoder(),
              new Connection(channel, headCheck, resources, settings.stall(), holdups));
    }
  }
}
