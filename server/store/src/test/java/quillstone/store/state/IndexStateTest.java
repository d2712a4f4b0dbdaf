package quillstone.store.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import quillstone.index.analysis.DocumentAnalyzer;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Change;
import quillstone.model.document.Key;
import quillstone.model.document.Stamp;
import quillstone.model.document.Version;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.schema.Mapping;

class IndexStateTest {
  private static final CollectionSpec COLLECTION =
      new CollectionSpec("archive", 1, Mapping.DEFAULT);
  private static final Key KEY = new Key(0, "filing-7");

  @Test
  void aChangeThatFailsHalfWayIsNeverShownAndIsFatal() throws IOException, InterruptedException {
    var held = new Catalog(ShardSet.of(0), List.of());
    var state =
        new IndexState(
            COLLECTION,
            held,
            FieldTotals.of(COLLECTION, List.of()),
            new BufferLimits(new BufferBudget(1 << 20), 1, () -> false));
    var put = new Change(KEY, version(false, 1), "{\"body\":\"sealed\"}".getBytes(UTF_8));
    state.apply(List.of(PreparedChange.of(put, new DocumentAnalyzer(Mapping.DEFAULT))));
    Catalog before = state.peek();

    // With no summary it fails once it is recorded, and the document masked.
    var takedown = List.of(new PreparedChange(KEY, version(true, 2), null, null));

    assertThat(catchThrowable(() -> state.apply(takedown))).isInstanceOf(Error.class);
    assertThat(catchThrowable(() -> state.apply(takedown)))
        .as("a retry would find the takedown there, and confirm it")
        .isInstanceOf(Error.class);
    assertThat(catchThrowable(state::freezeAndPin)).isInstanceOf(Error.class);
    assertThat(state.peek()).isSameAs(before);
  }

  private static Version version(boolean takenDown, long clock) {
    return new Version(takenDown, 0, new Stamp(1, clock, 0));
  }
}
