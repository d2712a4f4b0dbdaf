package quillstone.node;

import static java.util.concurrent.TimeUnit.HOURS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quillstone.model.document.Action;
import quillstone.model.document.Write;
import quillstone.records.api.HeldStandbyApi;
import quillstone.records.lineage.StandbyLinks;

class StandbyOutboxTest {
  private record Call(List<Write> takedowns, CompletableFuture<Optional<String>> obstacle) {
    List<String> ids() {
      return takedowns.stream().map(Write::id).toList();
    }
  }

  private final List<Call> out = new ArrayList<>();
  private final StandbyOutbox outbox =
      new StandbyOutbox(
          takedowns -> {
            out.add(new Call(takedowns, new CompletableFuture<>()));
            return out.getLast().obstacle;
          });
  private int serial;

  @ParameterizedTest(name = "seed {0}")
  @ValueSource(longs = {1, 2, 3, 4})
  void aCallSucceedsJustIfTheStandbyHasConfirmedAllOfIt(long seed) {
    var random = new SplittableRandom(seed);
    var confirmed = new HashSet<String>();
    var calls = new ArrayList<Call>();
    for (int step = 0; step < 500 || !out.isEmpty(); step++) {
      if (step < 500 && (out.isEmpty() || random.nextInt(4) > 0)) {
        List<Write> some = takedowns(random.nextInt(20) == 0 ? 100 : 1, random.nextInt(10_000));
        calls.add(new Call(some, outbox.give(some, HOURS.toNanos(1))));
      } else {
        Call request = out.remove(random.nextInt(out.size()));
        assertThat(request.takedowns.stream().mapToInt(each -> each.body().length).sum())
            .isLessThan(3 * HeldStandbyApi.ENOUGH_BYTES);
        boolean fails = random.nextInt(5) == 0;
        confirmed.addAll(fails ? List.of() : request.ids());
        request.obstacle.complete(fails ? Optional.of("cut") : Optional.empty());
      }
      assertThat(out).hasSizeLessThanOrEqualTo(StandbyOutbox.MAX_REQUESTS);
    }

    for (Call call : calls) {
      assertThat(call.obstacle.resultNow().isEmpty()).isEqualTo(confirmed.containsAll(call.ids()));
    }
  }

  @Test
  void aCallThatWaitsBehindASilentSiteEndsInItsOwnTimeAndIsNotSent() {
    for (int i = 0; i < StandbyOutbox.MAX_REQUESTS; i++) {
      var _ = outbox.give(takedowns(1, 1), HOURS.toNanos(1));
    }

    assertThat(outbox.give(takedowns(1, 1), 1).join()).contains(StandbyLinks.LATE);
    out.getFirst().obstacle.complete(Optional.empty());
    assertThat(out).hasSize(StandbyOutbox.MAX_REQUESTS);
  }

  private List<Write> takedowns(int count, int bytes) {
    return IntStream.range(0, count)
        .mapToObj(_ -> new Write(Action.TAKEDOWN, "d" + serial++, 0, new byte[1 + bytes]))
        .toList();
  }
}
