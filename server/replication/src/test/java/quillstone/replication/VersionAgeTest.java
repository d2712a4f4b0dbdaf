package quillstone.replication;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.replication.Trio.put;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import quillstone.model.document.Head;

/** A version is never said to be older than it is. */
class VersionAgeTest {
  private final Trio trio = new Trio();
  private final Trio.Front asking = trio.coordinator("asking");

  @Test
  void aVersionAgesFromItsWriteOnAndHasNoAgeOnceReplaced() {
    trio.mustWrite(put("1", "first"));
    trio.world.runFor(SECONDS.toNanos(30));
    trio.mustWrite(put("2", "another id"));
    Head first = trio.get("1").head();
    assertThat(ageOf(first)).isBetween(SECONDS.toNanos(29), SECONDS.toNanos(32));

    trio.mustWrite(put("1", "second"));

    assertThat(ageOf(trio.get("1").head())).isBetween(1L, SECONDS.toNanos(1));
    assertThat(ageOf(first)).isZero();
  }

  private long ageOf(Head head) {
    CompletableFuture<Long> age = asking.documents().ageOf(head, SECONDS.toNanos(2));
    trio.await("the age", age::isDone);
    return age.join();
  }
}
