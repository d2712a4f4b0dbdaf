package quillstone.control.client;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import quillstone.control.ControlSettings;
import quillstone.control.Controllers.Receipt;
import quillstone.control.log.Position;
import quillstone.control.shards.ShardCommand;
import quillstone.control.shards.ShardOutcome;
import quillstone.control.state.Command;
import quillstone.control.wire.Order;
import quillstone.control.wire.Reply;
import quillstone.control.wire.Request;
import quillstone.model.cluster.FeatureVersion;
import quillstone.model.runtime.Loop;
import quillstone.model.wire.Codec;

/** Commands on their way: sent to the leader, and to every controller once it seems slow. */
public final class Submissions {
  private record Pending(Order order, CompletableFuture<Receipt> result) {}

  private static final Codec<Command> COMMAND = Codec.of(Command.class);

  /** An entry of 256 KiB then has 26 ms. */
  private static final long SPLIT_NANOS_PER_BYTE = 100;

  private final Loop loop;
  private final Link link;
  private final LocalCopy copy;
  private final Backoff backoff;
  private final long marksNanos;
  private final Map<Long, Pending> pending = new LinkedHashMap<>();
  private long boot;

  public Submissions(Loop loop, Link link, LocalCopy copy, ControlSettings settings) {
    this.loop = loop;
    this.link = link;
    this.copy = copy;
    this.backoff = new Backoff(loop, settings.retryNanos(), settings.longestRetryNanos());
    this.marksNanos = settings.retryNanos() / 4;
  }

  public void begin(
      Command command,
      @Nullable Position basis,
      CompletableFuture<Receipt> result,
      long timeoutNanos) {
    int bytes = COMMAND.encode(command).length;
    boolean maySplit =
        bytes > Order.MAX_COMMAND_BYTES
            && copy.state().featureVersion() >= FeatureVersion.PROVENANCE;
    int mostBytes = maySplit ? Order.MAX_SPLIT_COMMAND_BYTES : Order.MAX_COMMAND_BYTES;
    if (bytes > mostBytes) {
      result.complete(new Receipt(tooLarge(bytes, mostBytes), copy.state()));
      return;
    }
    long number = link.nextNumber();
    var submission =
        new Pending(new Order(new Order.Ticket(link.self(), number), command, basis), result);
    pending.put(number, submission);
    link.expire(result, timeoutNanos, () -> pending.remove(number));
    send(submission);
    if (maySplit) {
      // To send it to every controller meanwhile would only make it slower.
      loop.schedule(bytes * SPLIT_NANOS_PER_BYTE, () -> resendUntilAnswered(submission));
    } else {
      resendUntilAnswered(submission);
    }
    if (command instanceof Command.OnShards(ShardCommand.AddMarks _)) {
      // A client's write waits for it, and the followers look into a leader that keeps one waiting.
      loop.schedule(marksNanos, () -> sendToAll(submission));
    }
  }

  public void answered(Reply.Outcome reply) {
    Pending submission = pending.get(reply.number());
    if (submission == null) {
      return;
    }
    copy.take(reply.delta());
    if (!copy.memory().position().reaches(reply.delta().position())) {
      return;
    }
    pending.remove(reply.number());
    backoff.answered();
    if (reply.outcome() instanceof ShardOutcome.Booted booted) {
      boot = booted.boot();
    }
    submission.result.complete(new Receipt(reply.outcome(), copy.state()));
  }

  public void resendAll() {
    pending.values().forEach(this::send);
  }

  /** The boot number that this process was given, or 0. */
  public long boot() {
    return boot;
  }

  private static ShardOutcome tooLarge(int bytes, int mostBytes) {
    return new ShardOutcome.Rejected(
        "the change takes %d bytes, and the controllers record at most %d at once%s: shorten it. A mapping counts whole, and an analyzer's lists count again for each field that uses it"
            .formatted(
                bytes,
                mostBytes,
                mostBytes == Order.MAX_COMMAND_BYTES ? " until every node is upgraded" : ""));
  }

  private void resendUntilAnswered(Pending submission) {
    backoff.retryIf(
        () -> !submission.result.isDone(),
        () -> {
          link.doubtLeader();
          send(submission);
          resendUntilAnswered(submission);
        });
  }

  private void send(Pending submission) {
    link.toLeader(requestFor(submission));
  }

  private void sendToAll(Pending submission) {
    if (!submission.result.isDone()) {
      link.toAll(requestFor(submission));
    }
  }

  private Request requestFor(Pending submission) {
    return new Request.Submit(submission.order, copy.memory().cluster(), copy.memory().position());
  }
}
