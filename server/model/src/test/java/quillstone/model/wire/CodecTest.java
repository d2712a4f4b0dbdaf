package quillstone.model.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import quillstone.model.document.Change;
import quillstone.model.document.Key;
import quillstone.model.document.Stamp;
import quillstone.model.document.Version;
import quillstone.model.search.Facet;
import quillstone.model.search.Fetch;
import quillstone.model.search.Query;
import quillstone.model.search.Search;
import quillstone.model.search.SortKey;
import quillstone.model.search.Statistics;
import quillstone.model.search.Task;
import quillstone.model.search.Value;

class CodecTest {
  private static final Codec<Task> TASKS = Codec.of(Task.class);
  private static final Query.Term TERM = new Query.Term("body", "sealed");
  private static final Task TASK =
      new Task.Rank(
          new Search(
              new Query.DisMax(
                  List.of(
                      TERM,
                      new Query.Range("published", Long.MIN_VALUE, Long.MAX_VALUE),
                      new Query.MatchAll()),
                  0.3f),
              20,
              List.of(new SortKey("kind", true)),
              List.of(new Value.Text("dépôt 𝄞")),
              10_000,
              List.of(new Facet.ByCalendar("published", Facet.Unit.YEAR)),
              Fetch.only("title")),
          new Statistics(Map.of("body", new Statistics.Field(9, 2_250)), Map.of(TERM, 3L)),
          -1.5f);

  @Test
  void readsBackWhatItWrote() {
    Task withNull = new Task.Rank(Search.top(TERM, 5, Fetch.NOTHING), Statistics.NONE, 0);

    assertThat(TASKS.decode(TASKS.encode(TASK))).isEqualTo(TASK);
    assertThat(TASKS.decode(TASKS.encode(withNull))).isEqualTo(withNull);
  }

  @Test
  void aChangeKeepsItsStoredForm() {
    var change =
        new Change(new Key(7, "d"), new Version(true, 64, new Stamp(1, 2, -3)), new byte[] {9});

    assertThat(HexFormat.of().formatHex(Codec.of(Change.class).encode(change)))
        .isEqualTo("0e02640280010204050209");
  }

  @Test
  void refusesEveryTruncationAndTrailingBytes() {
    byte[] whole = TASKS.encode(TASK);
    for (int length = 0; length <= whole.length + 1; length++) {
      byte[] resized = Arrays.copyOf(whole, length);
      if (length != whole.length) {
        assertThatThrownBy(() -> TASKS.decode(resized)).isInstanceOf(MalformedException.class);
      }
    }
  }

  @Test
  void damagedBytesDecodeOrAreRefusedAndNothingElse() {
    var random = new Random(1);
    int refused = 0;
    for (int round = 0; round < 50_000; round++) {
      byte[] bytes = TASKS.encode(TASK);
      for (int flips = 1 + random.nextInt(4); flips > 0; flips--) {
        bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
      }
      try {
        assertThat(TASKS.decode(bytes)).isNotNull();
      } catch (MalformedException _) {
        refused++;
      }
    }
    assertThat(refused).isPositive();
  }

  @Test
  void refusesDeepNestingBeforeTheStackRunsOut() {
    Query query = TERM;
    for (int i = 0; i < 300; i++) {
      query = new Query.ConstantScore(query);
    }
    Codec<Query> codec = Codec.of(Query.class);
    byte[] bytes = codec.encode(query);

    assertThatThrownBy(() -> codec.decode(bytes)).hasMessageContaining("nest deeper");
  }
}
