package quillstone.replication.coordinator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import quillstone.control.Controllers;
import quillstone.control.Controllers.Receipt;
import quillstone.control.shards.ShardCommand.AddMarks;
import quillstone.control.shards.ShardCommand.MarkInView;
import quillstone.control.shards.ShardOutcome;
import quillstone.model.runtime.Loop;

/** Commits marks at the controllers. Those that find it busy share the next command. */
final class Marker {
  /** A command is repeated until it is answered, and is withdrawn once nobody waits for it. */
  private static final long ATTEMPT_NANOS = SECONDS.toNanos(30);

  /**
   * The controllers commit one entry at a time. A command that waits there joins the next entry,
   * while one that waits here for an answer has just missed it.
   */
  private static final int USUAL_COMMANDS = 3;

  /** So while they are slow, one more goes after each such period, up to the limit. */
  private static final long PERIOD_NANOS = MILLISECONDS.toNanos(100);

  private static final int MAX_COMMANDS = 32;

  private record Wanted(MarkInView mark, BooleanSupplier stillWanted, Runnable onCommitted) {
    boolean isWanted() {
      return stillWanted.getAsBoolean();
    }
  }

  private record Command(List<Wanted> batch, CompletableFuture<Receipt> answer) {}

  private final Loop loop;
  private final Controllers controllers;
  private final Counter committed;
  private final List<Command> commands = new ArrayList<>();
  private List<Wanted> waiting = new ArrayList<>();
  private boolean reviewing;

  Marker(Loop loop, Controllers controllers, MeterRegistry meters) {
    this.loop = loop;
    this.controllers = controllers;
    this.committed = meters.counter("quillstone.marks");
  }

  /** Tries for as long as the mark is wanted, unless its view turns out to be over. */
  void commit(MarkInView mark, BooleanSupplier stillWanted, Runnable onCommitted) {
    waiting.add(new Wanted(mark, stillWanted, onCommitted));
    submitIfFewerThan(USUAL_COMMANDS);
  }

  private void submitIfFewerThan(int limit) {
    if (commands.size() >= limit) {
      return;
    }
    List<Wanted> batch = waiting.stream().filter(Wanted::isWanted).toList();
    waiting = new ArrayList<>();
    if (batch.isEmpty()) {
      return;
    }
    var answer =
        controllers.submit(new AddMarks(batch.stream().map(Wanted::mark).toList()), ATTEMPT_NANOS);
    var command = new Command(batch, answer);
    commands.add(command);
    loop.when(
        answer,
        receipt -> {
          List<Boolean> results = ((ShardOutcome.Marked) receipt.outcome()).committed();
          for (int i = 0; i < batch.size(); i++) {
            if (results.get(i)) {
              committed.increment();
              batch.get(i).onCommitted.run();
            }
          }
          ended(command);
        },
        _ -> {
          waiting.addAll(0, batch);
          ended(command);
        });
    reviewLater();
  }

  private void ended(Command command) {
    commands.remove(command);
    submitIfFewerThan(USUAL_COMMANDS);
  }

  private void reviewLater() {
    if (!reviewing && !commands.isEmpty()) {
      reviewing = true;
      loop.schedule(PERIOD_NANOS, this::review);
    }
  }

  private void review() {
    reviewing = false;
    for (Command command : commands) {
      if (command.batch.stream().noneMatch(Wanted::isWanted)) {
        command.answer.cancel(false);
      }
    }
    waiting.removeIf(wanted -> !wanted.isWanted());
    submitIfFewerThan(MAX_COMMANDS);
    reviewLater();
  }
}
