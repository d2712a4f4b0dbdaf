package quillstone.records.reindex;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import quillstone.control.state.CollectionCommand.AnnounceCopy;
import quillstone.control.state.CollectionCommand.WithdrawCopy;
import quillstone.model.schema.Alias;
import quillstone.model.schema.Copy.Run;
import quillstone.records.reindex.ReindexRule.Mode;

/** A reindex that got no further than its checks holds a swap back like any other that failed. */
class AnnouncedCopiesTest {
  private final ModelCluster cluster = new ModelCluster();
  private final int a = cluster.create("a", "live");
  private final int b = cluster.create("b");
  private final int c = cluster.create("c");

  @Test
  void noNameGoesToItsTargetUntilItIsRunAgain() {
    announce(a, b, 1, Run.EVERYTHING);
    assertRefused(move(b));
    assertRefused(new Alias.RemoveIndex(a), new Alias.Add(b, "a", "", null));
    assertRefused(new Alias.Add(b, "live", "", true));

    cluster.reindex(a, b);
    assertMoves(b);
  }

  @Test
  void norOnceItsSourceIsDeleted() {
    announce(a, b, 1, Run.EVERYTHING);
    cluster.delete(a);
    assertRefused(new Alias.Add(b, "live", "", null));
    assertRefused(new Alias.Add(b, "a", "", null));
  }

  @Test
  void norToACopyOfItsTarget() {
    announce(a, b, 1, Run.EVERYTHING);
    announce(b, c, 2, Run.EVERYTHING);
    assertRefused(move(c));
  }

  @Test
  void norToOneThatHasBeenMade() {
    announce(a, b, 1, Run.EVERYTHING);
    cluster.reindex(b, c);
    assertRefused(move(c));
  }

  @Test
  void anotherPartDoesNotMakeUpForIt() {
    announce(a, b, 1, 7);
    cluster.finish(cluster.begin(List.of(a), b, 8), Mode.INTERNAL, false);
    assertRefused(move(b));
    cluster.finish(cluster.begin(List.of(a), b, 7), Mode.INTERNAL, false);
    assertMoves(b);
  }

  @Test
  void aWholeCopyNeedsNoLaterReindex() {
    cluster.reindex(a, b);
    announce(a, b, 1, Run.EVERYTHING);
    assertMoves(b);
  }

  @Test
  void aReindexWithdrawsOnlyItself() {
    announce(a, b, 1, Run.EVERYTHING);
    announce(a, b, 2, Run.EVERYTHING);
    announce(a, c, 3, Run.EVERYTHING);
    cluster.give(new WithdrawCopy(b, 2));
    cluster.give(new WithdrawCopy(c, 3));
    assertRefused(move(b));
    assertMoves(c);
  }

  @Test
  void aWaiverEndsItAndSoDoesDeletingItsTarget() {
    announce(a, b, 1, Run.EVERYTHING);
    announce(a, c, 2, Run.EVERYTHING);
    cluster.force(move(b));
    cluster.delete(c);
    assertThat(cluster.catalog().copies().announced()).isEmpty();
  }

  private void announce(int source, int target, long token, long selection) {
    cluster.give(new AnnounceCopy(List.of(source), target, new Run(token, selection)));
  }

  private Alias.Action[] move(int to) {
    return new Alias.Action[] {new Alias.Remove(a, "live"), new Alias.Add(to, "live", "", null)};
  }

  private void assertMoves(int to) {
    cluster.change(move(to));
    assertThat(cluster.catalog().withAlias("live")).containsExactly(cluster.catalog().ownerOf(to));
  }

  private void assertRefused(Alias.Action... actions) {
    assertThatThrownBy(() -> cluster.change(actions)).hasMessageContaining("has not ended well");
  }
}
