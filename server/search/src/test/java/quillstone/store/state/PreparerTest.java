package quillstone.store.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quillstone.index.analysis.AnalysisMeter;
import quillstone.index.analysis.BrokenDocuments;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Change;
import quillstone.model.document.Key;
import quillstone.model.document.Stamp;
import quillstone.model.document.Version;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Query;
import quillstone.search.TestSegments;
import quillstone.store.disk.VersionKey;

class PreparerTest {
  private static final CollectionSpec COLLECTION =
      new CollectionSpec("archive", 1, Mapping.DEFAULT);

  private long clock;

  @ParameterizedTest(name = "an empty buffer: {0}")
  @ValueSource(booleans = {false, true})
  void aDocumentOnWhichTheBufferThrowsHalfWayCostsNoOther(boolean empty)
      throws IOException, InterruptedException {
    var unindexed = new Unindexed();
    var budget = new BufferBudget(1 << 20);
    var preparer = new Preparer(COLLECTION::mapping, unindexed, budget);
    var held = new Catalog(ShardSet.of(0), List.of());
    var state =
        new IndexState(
            COLLECTION,
            held,
            FieldTotals.of(COLLECTION, List.of()),
            new BufferLimits(budget, 4, () -> false));
    if (!empty) {
      assertThat(preparer.addLight(List.of(put("odd"), put("earlier")), state::apply)).isEmpty();
    }
    PreparedChange sound = preparer.prepare(put("odd"), AnalysisMeter.unlimited());
    var odd =
        new PreparedChange(
            sound.key(),
            sound.version(),
            sound.content(),
            BrokenDocuments.failingAtThirdField(sound.document()));

    preparer.addPrepared(
        List.of(
            preparer.prepare(put("before"), AnalysisMeter.unlimited()),
            odd,
            preparer.prepare(put("after"), AnalysisMeter.unlimited())),
        state::apply);

    try (IndexSnapshot snapshot = state.pin()) {
      List<String> hits =
          TestSegments.rank(COLLECTION, new Query.Term("body", "sealed"), snapshot.views());
      assertThat(hits).hasSize(empty ? 2 : 3).noneMatch(hit -> hit.contains("odd"));
      assertThat(snapshot.catalog().versionOf(VersionKey.of(odd.key()))).isEqualTo(odd.version());
    }
    unindexed.review(state);
    assertThat(unindexed.problems().getFirst().description()).contains("among them [odd]:");
  }

  private Change put(String id) {
    var version = new Version(false, 0, new Stamp(1, ++clock, 0));
    return new Change(new Key(0, id), version, "{\"body\":\"sealed\"}".getBytes(UTF_8));
  }
}
