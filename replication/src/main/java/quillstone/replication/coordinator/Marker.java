package quillstone.replication.coordinator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import quillstone.control.Controllers;
import quillstone.control.shards.ShardCommand.AddMarks;
import quillstone.control.shards.ShardCommand.MarkInView;
import quillstone.control.shards.ShardOutcome;
import quillstone.model.runtime.Loop;

/** Commits marks at the controllers. Those that find it busy share the next command. */
final class Marker {
  private static final long ATTEMPT_NANOS = MILLISECONDS.toNanos(500);

  /**
   * The controllers commit one entry at a time. A command that waits there joins the next entry,
   * while one that waits here for an answer has just missed it.
   */
  private static final int MAX_COMMANDS = 3;

  private record Wanted(MarkInView mark, BooleanSupplier stillWanted, Runnable onCommitted) {}

  private final Loop loop;
  private final Controllers controllers;
  private final Counter committed;
  private List<Wanted> waiting = new ArrayList<>();
  private int commands;

  Marker(Loop loop, Controllers controllers, MeterRegistry meters) {
    this.loop = loop;
    this.controllers = controllers;
    this.committed = meters.counter("quillstone.marks");
  }

  /** Tries for as long as the mark is wanted, unless its view turns out to be over. */
  void commit(MarkInView mark, BooleanSupplier stillWanted, Runnable onCommitted) {
    waiting.add(new Wanted(mark, stillWanted, onCommitted));
    if (commands < MAX_COMMANDS) {
      submit();
    }
  }

  private void submit() {
    List<Wanted> batch = waiting.stream().filter(w -> w.stillWanted.getAsBoolean()).toList();
    waiting = new ArrayList<>();
    if (!batch.isEmpty()) {
      commands++;
      var command = new AddMarks(batch.stream().map(Wanted::mark).toList());
      loop.when(
          controllers.submit(command, ATTEMPT_NANOS),
          receipt -> {
            List<Boolean> results = ((ShardOutcome.Marked) receipt.outcome()).committed();
            for (int i = 0; i < batch.size(); i++) {
              if (results.get(i)) {
                committed.increment();
                batch.get(i).onCommitted.run();
              }
            }
            commands--;
            submit();
          },
          _ -> {
            waiting.addAll(0, batch);
            commands--;
            submit();
          });
    }
  }
}
