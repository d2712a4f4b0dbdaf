package quillstone.records.reindex;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import quillstone.control.state.CollectionCommand;
import quillstone.control.state.CollectionCommand.AdvanceCopy.Step;
import quillstone.model.document.Version;
import quillstone.model.schema.Alias;
import quillstone.model.schema.Copy;

/** A copy replaces a document of another routing only if its source has done so. */
class RoutedCopiesTest {
  private final ModelCluster cluster = new ModelCluster();
  private final int a = cluster.create("a", "live");
  private final int b = cluster.create("b");

  @Test
  void aSwapSparesWhatAnotherRoutingPutIntoTheCopy() {
    cluster.reindex(a, b);
    put(b, "theirs");
    put(a, "ours");

    assertThatThrownBy(() -> cluster.catchUp(cluster.edge(a, b), Step.FOLLOW))
        .hasMessageContaining("another routing");
    assertThat(cluster.texts(b)).containsEntry("x", "theirs");

    delete(b, "theirs");
    assertThatThrownBy(() -> cluster.catchUp(cluster.edge(a, b), Step.FOLLOW))
        .hasMessageContaining("written in both");

    put(b, "ours");
    cluster.catchUp(cluster.edge(a, b), Step.FOLLOW);
    cluster.write(a, "x", "ours, amended");
    route(a, "ours", "ours, amended");
    swap(a, b);
    assertThat(cluster.texts(b)).containsEntry("x", "ours, amended");
  }

  @Test
  void evenIfTheSourceHasDeletedItsOwnSince() {
    cluster.reindex(a, b);
    put(b, "theirs");
    put(a, "ours");
    delete(a, "ours");

    assertThatThrownBy(() -> cluster.catchUp(cluster.edge(a, b), Step.FOLLOW))
        .hasMessageContaining("another routing");
    assertThat(cluster.texts(b)).containsEntry("x", "theirs");
  }

  @Test
  void aSwapUndoesNoDeleteInTheCopyThatAnotherRoutingsHasFollowed() {
    cluster.reindex(a, b);
    put(a, "ours");
    delete(b, "ours");
    delete(b, "theirs");

    assertThatThrownBy(() -> cluster.catchUp(cluster.edge(a, b), Step.FOLLOW))
        .hasMessageContaining("written in both");
  }

  @Test
  void norOneThatAnotherRoutingsDocumentHasFollowed() {
    cluster.reindex(a, b);
    put(a, "ours");
    delete(b, "ours");
    put(b, "theirs");
    delete(b, "theirs");

    assertThatThrownBy(() -> cluster.catchUp(cluster.edge(a, b), Step.FOLLOW))
        .hasMessageContaining("written in both");
  }

  @Test
  void aDeleteOfTheSameRoutingIsCarried() {
    put(b, "ours");
    cluster.reindex(a, b);
    put(a, "ours");
    delete(a, "ours");

    swap(a, b);

    assertThat(cluster.texts(b)).isEmpty();
  }

  private void delete(int index, String routing) {
    cluster.write(index, "x", null);
    route(index, routing, "");
  }

  @Test
  void noSwapFollowsAReindexThatPassedOverAnotherRouting() {
    put(a, "ours");
    var begun = cluster.begin(List.of(a), b, Copy.Run.EVERYTHING);
    put(b, "theirs");
    cluster.finish(begun, ReindexRule.Mode.INTERNAL, /* pastConflicts= */ true);

    assertThatThrownBy(() -> swap(a, b)).hasMessageContaining("reindex");
  }

  @Test
  void aSecondReindexFollowsAnIdToItsNewRouting() {
    put(a, "first");
    cluster.reindex(a, b);
    route(b, "first");
    put(a, "second");

    cluster.reindex(a, b);
    assertThat(cluster.texts(b)).containsEntry("x", "second");
  }

  @Test
  void soDoesASwapBack() {
    put(a, "first");
    cluster.reindex(a, b);
    swap(a, b);
    put(b, "second");

    swap(b, a);
    assertThat(cluster.texts(a)).containsEntry("x", "second");
  }

  @Test
  void soDoesAReindexBack() {
    put(a, "first");
    cluster.reindex(a, b);
    swap(a, b);
    put(b, "second");

    cluster.reindex(b, a);
    swap(b, a);
    assertThat(cluster.texts(a)).containsEntry("x", "second");
  }

  @Test
  void aSwapSparesWhatAnotherRoutingHadInTheCopyBeforeTheReindex() {
    put(b, "theirs");
    cluster.reindex(a, b);
    put(a, "ours");

    assertThatThrownBy(() -> cluster.catchUp(cluster.edge(a, b), Step.FOLLOW))
        .hasMessageContaining("another routing");
  }

  @Test
  void orGotFromAThirdIndex() {
    int c = cluster.create("c");
    cluster.reindex(a, b);
    cluster.give(new CollectionCommand.Join(List.of(b, c)));
    put(c, "theirs");
    cluster.reindex(c, b);
    route(b, "theirs");
    delete(a, "ours");

    assertThatThrownBy(() -> cluster.catchUp(cluster.edge(a, b), Step.FOLLOW))
        .hasMessageContaining("another routing");
  }

  /** The routing is the text too. */
  private void put(int index, String routing) {
    cluster.write(index, "x", routing);
    route(index, routing);
  }

  private void route(int index, String routing) {
    route(index, routing, routing);
  }

  private void route(int index, String routing, String text) {
    Version bare = cluster.read(index, "x").version();
    cluster.plant(
        index, "x", text, new Version(false, 0, 0, bare.stamp(), bare.origin(), 0, routing));
  }

  private void swap(int from, int to) {
    cluster.change(new Alias.Remove(from, "live"), new Alias.Add(to, "live", "", null));
  }
}
