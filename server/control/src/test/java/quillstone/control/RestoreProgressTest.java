package quillstone.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import quillstone.control.state.Command;
import quillstone.control.state.Restoration;
import quillstone.model.schema.CollectionSpec;

/** A restore's takedowns count as written only when those of its latest list are. */
class RestoreProgressTest extends SoloCluster {
  private static final long MONDAY = 1_000;
  private static final long TUESDAY = 2_000;
  private static final long NO_LIST = 0;

  @Override
  Founding founding(CollectionSpec collection, int dataNodes) {
    return new Founding(collection, dataNodes, Founding.AUTOMATIC, true);
  }

  @Test
  void aRestoreDoesNotEndWithAHalfWrittenList() {
    found(3, 1);
    begin(MONDAY, false);
    settleAll();

    assertThatThrownBy(this::end).hasMessageContaining("not finished");

    begin(MONDAY, true);
    end();
    assertThat(read().running()).isFalse();
  }

  @Test
  void aHalfWrittenListGivesWayOnlyToALaterOne() {
    found(3, 1);
    begin(MONDAY, false);
    begin(TUESDAY, false);

    for (long older : List.of(MONDAY, NO_LIST)) {
      assertThatThrownBy(() -> begin(older, true)).hasMessageContaining("or a later one");
    }
    assertThat(read().mayLackTakedowns()).isTrue();

    begin(TUESDAY, true);
    assertThat(read().mayLackTakedowns()).isFalse();
  }

  @Test
  void aLaterListIsAwaitedThoughTheFirstWasWrittenAndAnOlderOneIsNot() {
    found(3, 1);
    begin(MONDAY, true);
    settleAll();
    begin(MONDAY, false);
    begin(NO_LIST, false);
    assertThat(read().mayLackTakedowns()).isFalse();

    begin(TUESDAY, false);

    assertThat(read().mayLackTakedowns()).isTrue();
    assertThatThrownBy(this::end).hasMessageContaining("not finished");
  }

  @Test
  void aMemberThatIsListedWithAnOlderReleaseDoesNotHoldTheRecordBack() {
    startController(3, 1);
    start(speaking(FRONT, 1));
    Fleet.dataNodes(3, 3).forEach(this::start);
    clients.values().forEach(client -> world.await(client.joined()));
    world.runFor(SECOND);

    begin(MONDAY, false);
    assertThat(read().mayLackTakedowns()).isTrue();

    begin(MONDAY, true);
    assertThat(read().mayLackTakedowns()).isFalse();
  }

  /** So f9b1651 began every restore. */
  @Test
  void withNoWordOfAListTakedownsCountAsMissingUntilTheEnd() {
    found(3, 1);
    begin(NO_LIST, false);
    settleAll();
    assertThat(read().mayLackTakedowns()).isTrue();

    end();
    assertThat(read().mayLackTakedowns()).isFalse();
  }

  private void begin(long listMillis, boolean inPlace) {
    world.await(
        progress().begin(new Command.BeginRestore("backup", 1, List.of(), listMillis, inPlace, 0)));
  }

  private void settleAll() {
    world.await(progress().settle(0, 0, true));
  }

  private void end() {
    world.await(progress().end());
  }

  private Restoration read() {
    return world.await(client(1).read(SECOND)).restorationOf(0);
  }

  private RestoreProgress progress() {
    return new RestoreProgress(client(1), 0);
  }
}
