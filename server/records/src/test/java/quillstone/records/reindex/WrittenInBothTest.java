package quillstone.records.reindex;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quillstone.control.state.CollectionCommand.AdvanceCopy.Step;
import quillstone.model.document.Change;
import quillstone.model.schema.Alias;
import quillstone.model.schema.Copy;

/** Clients have written one id both in the source and in a copy that awaits its swap. */
class WrittenInBothTest {
  private final ModelCluster cluster = new ModelCluster();
  private final int a = cluster.create("a", "live");
  private final int b = cluster.create("b");

  /** No text is a delete. */
  @ParameterizedTest
  @CsvSource({"edited, redacted", "edited,", ", redacted"})
  void theSwapIsRefusedIfEitherMayBeTheLater(@Nullable String source, @Nullable String copy) {
    cluster.write(a, "x", "first");
    cluster.reindex(a, b);
    cluster.write(a, "x", source);
    cluster.write(b, "x", copy);

    assertThatThrownBy(this::catchUp).hasMessageContaining("written in both");
    assertThat(cluster.texts(b).get("x")).isEqualTo(copy);

    cluster.write(a, "x", copy);
    catchUp();
  }

  @Test
  void aNoopInTheCopyIsSuchAWrite() {
    cluster.write(a, "x", "redacted");
    cluster.reindex(a, b);
    cluster.write(a, "x", "secret");
    cluster.storeAgain(b, "x");

    assertThatThrownBy(this::catchUp).hasMessageContaining("written in both");
  }

  @Test
  void whatIsWrittenDuringTheSwapIsKnownToBeTheLater() {
    cluster.reindex(a, b);
    cluster.write(b, "x", "trial");
    Copy watched = catchUp();
    cluster.write(a, "x", "edited");

    cluster.vouch(watched, "x");

    assertThat(cluster.texts(b)).containsEntry("x", "edited");
  }

  @ParameterizedTest(name = "deleted: {0}")
  @CsvSource({"false", "true"})
  void aWriteWithNoVersionGetsNoneFromATrialBeforeTheReindex(boolean deleted) {
    cluster.feed(b, "x", "trial", 10);
    if (deleted) {
      cluster.write(b, "x", null);
    }
    cluster.reindex(a, b);
    cluster.write(a, "x", "draft");

    assertThatThrownBy(this::catchUp).hasMessageContaining("lower external version");
  }

  @Test
  void norDoesItsCopyByAReindex() {
    cluster.feed(b, "x", "trial", 10);
    cluster.write(a, "x", "draft");

    assertThatThrownBy(() -> cluster.reindex(a, b)).hasMessageContaining("version conflict");
  }

  @Test
  void aRivalOfEqualTextAfterTheSwapIsNoCopyOfTheWrite() {
    cluster.write(a, "x", "5");
    cluster.reindex(a, b);
    Change before = cluster.read(b, "x");
    Copy watched = catchUp();
    cluster.write(a, "x", "6");
    cluster.rename(
        List.of(new Alias.Remove(a, "live"), new Alias.Add(b, "live", "", null)),
        false,
        List.of(watched));
    cluster.write(b, "x", "6");
    CatchUpRule rule = CatchUpRule.of(cluster.catalog(), watched);
    var rival = new Comparison(rule.edge(), cluster.read(a, "x"), cluster.read(b, "x"));

    assertThat(rival.isCopiedSince(before.version().writeId())).isFalse();
    assertThatThrownBy(() -> cluster.vouch(watched, "x")).hasMessageContaining("came first");
  }

  private Copy catchUp() {
    return cluster.catchUp(cluster.edge(a, b), Step.FOLLOW);
  }
}
