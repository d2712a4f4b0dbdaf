package quillstone.scatter.message;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import quillstone.model.search.Fetch;
import quillstone.model.search.Query;
import quillstone.model.search.ScoreFloor;
import quillstone.model.search.Search;
import quillstone.model.search.Statistics;
import quillstone.model.search.Task;
import quillstone.model.wire.Codec;

/** Nodes of two releases exchange these bytes during an upgrade, so a recording never changes. */
class RecordedTasksTest {
  record Tasks(List<EncodedTask> list) {}

  private static final Codec<Tasks> CODEC = Codec.of(Tasks.class);
  private static final Query.Term IN_BODY = new Query.Term("body", "seal");
  private static final Query.Term IN_TITLE = new Query.Term("title", "seal");
  private static final Statistics STATISTICS =
      new Statistics(
          Map.of("body", new Statistics.Field(9, 2_250), "title", new Statistics.Field(8, 40)),
          Map.of(IN_BODY, 3L));

  @Test
  void everyKindOfScoredClause() {
    var query =
        new Query.Bool(
            List.of(new Query.DisMax(List.of(IN_BODY, new Query.Boost(IN_TITLE, 2)), 0.3f)),
            List.of(new Query.Phrase("body", List.of("under", "seal"), List.of(0, 2), 1)),
            List.of(new Query.Term("kind", "news")),
            List.of(new Query.Range("published", -5, 5)),
            1);
    expect(
        "02004e1c280000000002020a7469746c650000feffffff0f000408626f64791294230a7469746c65"
            + "105094017e02040401087365616c06060b0104f8e5cc990b020204010a756e646572010009060402"
            + "0207086b696e64086e65777301020010127075626c6973686564090a02808080fc0702046437",
        rank(query, new ScoreFloor(1.5f, "d7")));
  }

  @Test
  void rankingsThatShareAFrame() {
    expect(
        "04004e1c280000000002020a7469746c650000feffffff0f000408626f64791294230a7469746c65"
            + "10501201087365616c060000021a01087365616c06808080880800",
        rank(IN_BODY, ScoreFloor.NONE),
        rank(IN_BODY, ScoreFloor.of(4)));
  }

  @Test
  void anotherTaskWithItsSharedStrings() {
    expect(
        "020126040408626f6479087365616c0a7469746c6503",
        new Task.Measure(List.of(IN_BODY, IN_TITLE)));
  }

  private static Task rank(Query query, ScoreFloor floor) {
    return new Task.Rank(Search.top(query, 20, Fetch.only("title")), STATISTICS, floor);
  }

  private static void expect(String recorded, Task... tasks) {
    var sent = new Tasks(Stream.of(tasks).map(EncodedTask::new).toList());
    assertThat(HexFormat.of().formatHex(CODEC.encode(sent))).isEqualTo(recorded);
    assertThat(CODEC.decode(HexFormat.of().parseHex(recorded)).list())
        .map(EncodedTask::task)
        .containsExactly(tasks);
  }
}
