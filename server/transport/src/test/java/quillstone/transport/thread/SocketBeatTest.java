package quillstone.transport.thread;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** An echo server whose bytes pass through a loop, on a beat that comes and goes. */
@Timeout(60)
class SocketBeatTest {
  /** More than a thread reads at one look. */
  private static final int CLIENTS = 4 * SocketThreads.SOCKETS_PER_ROUND;

  private final SocketThreads threads = SocketThreads.withBeat("test", 3);
  private final SocketBeat beat = threads.beat();
  private final ThreadLoop loop = new ThreadLoop("test-loop", Throwable::printStackTrace);
  private final AtomicInteger batches = new AtomicInteger();
  private final Executor toLoop = beat.to(loop, batches::incrementAndGet);
  private final Executor patiently = beat.patientlyTo(loop);
  private final List<Socket> clients = new ArrayList<>();
  private final Random random = new Random(1);

  @AfterEach
  void stop() throws IOException {
    for (Socket client : clients) {
      client.close();
    }
    threads.close();
    loop.close();
  }

  @Test
  void everyTaskRunsOnceAndInOrderWhileTheBeatStartsChangesAndStops() throws IOException {
    connect(() -> random.nextBoolean() ? toLoop : patiently);
    echo();
    assertThat(batches).hasValue(0);

    for (double load : new double[] {1, 0, 0.5}) {
      beat.noteMachineLoad(load);
      for (int enough = batches.get() + 5; batches.get() < enough; ) {
        seemBusy();
        echo();
      }
      while (load != 0 && beat.periodNanos() > 0) {
        echo();
      }
      echo();
    }
  }

  @Test
  void aSocketIsReadSeveralTimesInALongBeat() throws IOException {
    connect(() -> Runnable::run);

    awaitRoundTripsInOneBeat(5);
  }

  @Test
  void afterAShortTimeoutItIsReadAtOnce() throws IOException {
    connect(() -> Runnable::run);
    beat.noteTimeout(BeatPacer.LONGEST_NANOS / 4);

    awaitRoundTripsInOneBeat(12);
  }

  /** A slow machine only needs more tries. */
  private void awaitRoundTripsInOneBeat(int wanted) throws IOException {
    beat.noteMachineLoad(1);
    Socket client = clients.getFirst();
    int longBeats = 0;
    for (int trips = 0; trips < wanted || longBeats < 3; ) {
      seemBusy();
      long number = Math.floorDiv(System.nanoTime(), BeatPacer.LONGEST_NANOS);
      for (trips = 0;
          Math.floorDiv(System.nanoTime(), BeatPacer.LONGEST_NANOS) == number;
          trips++) {
        client.getOutputStream().write(1);
        assertThat(client.getInputStream().read()).isOne();
      }
      longBeats = beat.periodNanos() == BeatPacer.LONGEST_NANOS ? longBeats + 1 : 0;
    }
  }

  private void seemBusy() {
    beat.suggest(0, Long.MAX_VALUE);
    LongStream.generate(beat::noteRequest).limit(2_000).boxed().toList().forEach(beat::noteAnswer);
  }

  private void echo() throws IOException {
    var sent = new ArrayList<byte[]>();
    for (Socket client : clients) {
      byte[] bytes = new byte[1 + random.nextInt(20)];
      random.nextBytes(bytes);
      client.getOutputStream().write(bytes);
      sent.add(bytes);
    }
    for (int i = 0; i < CLIENTS; i++) {
      assertThat(clients.get(i).getInputStream().readNBytes(sent.get(i).length))
          .isEqualTo(sent.get(i));
    }
  }

  private void connect(Supplier<Executor> answering) throws IOException {
    var echoing =
        new ChannelInitializer<Channel>() {
          @Override
          protected void initChannel(Channel channel) {
            channel.pipeline().addLast(new Echo(answering.get()));
          }
        };
    InetAddress host = InetAddress.getLoopbackAddress();
    Channel listener =
        threads.server().childHandler(echoing).bind(host, 0).syncUninterruptibly().channel();
    for (int i = 0; i < CLIENTS; i++) {
      var client = new Socket(host, ((InetSocketAddress) listener.localAddress()).getPort());
      client.setSoTimeout(30_000);
      clients.add(client);
    }
  }

  private static final class Echo extends ChannelInboundHandlerAdapter {
    private final Executor toLoop;

    Echo(Executor toLoop) {
      this.toLoop = toLoop;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      var bytes = (ByteBuf) message;
      while (bytes.isReadable()) {
        byte next = bytes.readByte();
        toLoop.execute(
            () -> {
              var _ = context.writeAndFlush(context.alloc().buffer(1).writeByte(next));
            });
      }
      bytes.release();
    }
  }
}
