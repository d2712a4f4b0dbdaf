package quillstone.records.reindex;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quillstone.http.ApiException;
import quillstone.model.schema.Alias;
import quillstone.records.reindex.ReindexRule.Mode;

/** A name rolls over from a copy, comes back to that copy's source, and then to the copy. */
class RolledOverCopiesTest {
  private final ModelCluster cluster = new ModelCluster();
  private final int source = cluster.create("source", "live");
  private final int copy = cluster.create("copy");
  private final int next = cluster.create("next");

  @ParameterizedTest(name = "selection {0}, deleted first: {1}, an old deletion record: {2}")
  @CsvSource({"1,false,false", "1,false,true", "1,true,true", "0,true,true"})
  void aDocumentThatWasDeletedMeanwhileDoesNotComeBack(
      long selection, boolean deletedFirst, boolean oldRecord) {
    if (oldRecord) {
      cluster.write(source, "d", null);
    }
    cluster.reindex(source, copy);
    swap(source, copy);
    cluster.write(copy, "d", "old");
    swap(copy, next);
    if (deletedFirst) {
      putAndDelete();
    }
    cluster.finish(cluster.begin(List.of(next), source, selection), Mode.INTERNAL, false);
    if (!deletedFirst) {
      putAndDelete();
    }
    swap(next, source);

    assertThatThrownBy(() -> swap(source, copy)).isInstanceOf(ApiException.class);

    cluster.write(copy, "d", null);
    swap(source, copy);
    assertThat(cluster.texts(copy)).isEmpty();
  }

  private void putAndDelete() {
    cluster.write(next, "d", "new");
    cluster.write(next, "d", null);
  }

  private void swap(int from, int to) {
    cluster.change(new Alias.Remove(from, "live"), new Alias.Add(to, "live", "", null));
  }
}
