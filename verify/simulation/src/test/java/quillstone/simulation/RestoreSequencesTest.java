package quillstone.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.simulation.Script.Y;
import static quillstone.testkit.world.Delay.MILLIS;
import static quillstone.testkit.world.Delay.SECONDS;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import quillstone.model.cluster.NodeId;
import quillstone.model.document.Action;
import quillstone.model.document.Outcome;
import quillstone.model.schema.CollectionEntry;
import quillstone.replication.message.Request;
import quillstone.testkit.world.Delay;

/**
 * Restores that are cut short, resumed, overlapped and given up, between puts to a relative. The
 * model is three sets of ids: what the relative acknowledged, what any list had, and what a restore
 * said was in place.
 */
class RestoreSequencesTest {
  private static final int STEPS = 30;
  private static final List<String> IDS = IntStream.range(0, 24).mapToObj(i -> "d" + i).toList();
  private static final Delay PAUSE = Delay.anyScale(MILLIS / 10, 200 * MILLIS);

  static LongStream seeds() {
    long first = Long.getLong("seed", 0);
    return LongStream.range(first, first + Long.getLong("seeds", 40));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void noRelativeLosesADocumentAndNoTakedownThatIsInPlaceIsLost(long seed) {
    var run = new Run(new Dice(new SplittableRandom(seed)));
    for (int step = 0; step < STEPS; step++) {
      run.step();
    }
    run.check();
  }

  private static final class Run {
    private final Dice dice;
    private final RestoreScript restore;
    private final Script script;
    private final Set<String> acknowledged = new TreeSet<>();
    private final Set<String> listed = new TreeSet<>();
    private final Set<String> inPlace = new TreeSet<>();
    private final List<String> steps = new ArrayList<>();
    private List<String> list = List.of();
    private long listMillis;
    private String copyOf;

    Run(Dice dice) {
      this.dice = dice;
      restore = new RestoreScript(dice.oneIn(2));
      script = restore.script;
      copyOf = dice.oneOf("", "other");
      exportList();
    }

    void step() {
      switch (dice.below(12)) {
        case 0, 1, 2 -> put(dice.among(list));
        case 3 -> put(dice.among(IDS));
        case 4, 5, 6 -> resume();
        case 7, 8 -> exportList();
        case 9 -> strand();
        case 10 -> restartCoordinator();
        default -> giveUp();
      }
      script.world.runFor(dice.nanos(PAUSE));
    }

    /** A later list need not have all of an earlier one, which may have been a drill's. */
    private void exportList() {
      listMillis++;
      list = List.of(dice.among(IDS), dice.among(IDS));
      listed.addAll(list);
      steps.add("list " + list);
    }

    private void put(String id) {
      steps.add("put " + id);
      var _ =
          restore
              .beginPut("real", id)
              .thenAccept(
                  outcome -> {
                    if (outcome instanceof Outcome.Written) {
                      acknowledged.add(id);
                    }
                  });
    }

    private CompletableFuture<Boolean> beginRestore() {
      steps.add("restore " + copyOf);
      List<String> given = list;
      return restore
          .restore(listMillis, given, copyOf)
          .thenApply(
              done -> {
                if (done) {
                  inPlace.addAll(given);
                }
                return done;
              });
    }

    private void resume() {
      var _ = beginRestore();
    }

    /** Only one replica gets the takedowns, and is away while their ids are put. */
    private void strand() {
      NodeId holder = dice.among(restore.holders());
      steps.add("strand on " + holder);
      script.fabric.drop(Script.any(Request.Fetch.class));
      script.fabric.drop(Script.any(Request.Store.class).and(Script.to(holder).negate()));
      resume();
      script.world.runFor(SECONDS);
      script.crash(holder);
      script.fabric.heal();
      restartCoordinator();
      script.world.runFor(dice.oneOf(1, 12) * SECONDS);
      list.forEach(this::put);
      script.world.runFor(SECONDS);
      script.healAndRecover();
    }

    private void restartCoordinator() {
      steps.add("restart");
      script.crash(Y);
      script.cluster.start(Y);
      script.world.runFor(SECONDS);
    }

    /** By now "other" may be in one lineage with "real". */
    private void giveUp() {
      steps.add("give up");
      restartCoordinator();
      restore.delete("copy");
      restore.create("copy", true);
      copyOf = dice.oneOf("", "other");
    }

    void check() {
      script.world.runFor(30 * SECONDS);
      CompletableFuture<Boolean> last = beginRestore();
      script.await(last::isDone);
      if (last.isCompletedExceptionally()) {
        assertThat(last.exceptionNow()).as("%s", steps).hasMessageContaining("--copy-of real");
        assertThat(list).anyMatch(id -> restore.actionIn("real", id) == Action.PUT);
      } else {
        assertThat(last.resultNow()).as("%s", steps).isTrue();
      }
      for (String id : IDS) {
        Action action = restore.actionIn("real", id);
        String story = id + " after " + steps;
        if (acknowledged.contains(id)) {
          assertThat(action).as(story).isEqualTo(Action.PUT);
        }
        if (inPlace.contains(id)) {
          assertThat(List.of(action, restore.actionIn("copy", id)))
              .as(story)
              .containsOnly(Action.TAKEDOWN);
        }
        if (!listed.contains(id)) {
          assertThat(action).as(story).isNotEqualTo(Action.TAKEDOWN);
        }
      }
      restore.delete("copy");
      script.await(() -> restore.catalog().entries().stream().allMatch(CollectionEntry::isListed));
    }
  }
}
