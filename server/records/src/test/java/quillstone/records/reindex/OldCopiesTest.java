package quillstone.records.reindex;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import quillstone.control.state.CollectionCommand.AdvanceCopy.Step;
import quillstone.http.ApiException;
import quillstone.model.cluster.FeatureVersion;
import quillstone.model.schema.Alias;

/**
 * An index from before the record of copies may be a copy of a backup, and have a document whose
 * delete the index in service has no trace of.
 */
class OldCopiesTest {
  private final ModelCluster cluster = new ModelCluster(FeatureVersion.COLLECTIONS);
  private final int served = cluster.create("served", "live");
  private final int stale = cluster.create("stale");

  @BeforeEach
  void fill() {
    cluster.write(served, "kept", "text");
    cluster.write(stale, "gone", "text");
    cluster.upgrade(FeatureVersion.HOLDS);
  }

  @Test
  void noSwapToItRevivesThatDocument() {
    cluster.upgrade();
    cluster.reindex(served, stale);
    assertLeftoverIn(stale);

    cluster.write(stale, "gone", null);
    swapTo(stale);
    assertThat(cluster.texts(stale)).containsOnlyKeys("kept");
  }

  @Test
  void norOneWhoseReindexRanBeforeTheUpgrade() {
    cluster.reindex(served, stale);
    cluster.upgrade();
    assertLeftoverIn(stale);
  }

  @Test
  void norOneToItsCopy() {
    int copy = cluster.create("copy");
    cluster.reindex(stale, copy);
    cluster.delete(stale);
    cluster.upgrade();
    cluster.reindex(served, copy);
    assertLeftoverIn(copy);
  }

  @Test
  void aNewIndexKeepsADocumentOfItsOwn() {
    cluster.upgrade();
    int merged = cluster.create("merged");
    cluster.write(merged, "own", "text");
    cluster.reindex(served, merged);
    swapTo(merged);
    assertThat(cluster.texts(merged)).containsOnlyKeys("kept", "own");
  }

  private void assertLeftoverIn(int index) {
    assertThatThrownBy(() -> swapTo(index)).isInstanceOf(ApiException.class);
    assertThatThrownBy(() -> cluster.catchUp(cluster.edge(served, index), Step.FOLLOW))
        .hasMessageContaining("still has [gone]");
  }

  private void swapTo(int index) {
    cluster.change(new Alias.Remove(served, "live"), new Alias.Add(index, "live", "", null));
  }
}
