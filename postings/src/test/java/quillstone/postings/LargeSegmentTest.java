package quillstone.postings;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.postings.Node.ALL;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Change;
import quillstone.model.document.Key;
import quillstone.model.document.Stamp;
import quillstone.model.document.Version;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Query;

/** The limits of the packed formats, which small corpora never reach. */
class LargeSegmentTest {
  private static final PostingsSettings SETTINGS =
      new PostingsSettings(2048, 4096, 0, Long.MAX_VALUE, Duration.ofMinutes(1));

  private final Random random = new Random(3);

  @Test
  void aSegmentWith17BitDocumentsLongListsAndTwoUnitTerms() {
    var bodies = new ArrayList<List<String>>();
    int tail = 33_000;
    var settings =
        new PostingsSettings(tail, 2 * tail, 1 << 30, Long.MAX_VALUE, Duration.ofMinutes(1));
    try (var node = new Node(Mapping.DEFAULT, settings)) {
      for (int number = 0; number < 2 * tail; number++) {
        bodies.add(IntStream.range(0, random.nextInt(3, 12)).mapToObj(_ -> word()).toList());
        node.apply(List.of(put(number, String.join(" ", bodies.getLast()))));
      }
      node.runBackground(Integer.MAX_VALUE);
      assertThat(node.postings.segmentCount()).isOne();

      for (int i = 0; i < 9; i++) {
        List<String> words = bodies.get(random.nextInt(bodies.size())).subList(0, 2 + i % 2);
        List<Query> terms =
            words.stream().<Query>map(text -> new Query.Term("body", text)).toList();
        Query query =
            switch (i % 3) {
              case 0 -> phrase(words);
              case 1 -> new Query.Bool(terms, List.of(), List.of(), List.of(), 0);
              default -> new Query.Bool(List.of(), terms, List.of(), List.of(), 0);
            };
        assertThat(node.check(node.task(query, 20), i < 6 ? ALL : ShardSet.of(2, 6))).isNotNull();
      }
    }
  }

  @Test
  void aTermThatOccursMoreOftenThanAPostingCanCount() {
    try (var node = new Node(Mapping.DEFAULT, SETTINGS)) {
      node.apply(
          List.of(put(0, "echo ".repeat(70_000) + "end"), put(1, "echo ".repeat(66_000) + "end")));
      assertEchoesAreRanked(node);

      node.apply(List.of(put(2, "filler ".repeat(700_000))));
      node.runBackground(Integer.MAX_VALUE);
      assertThat(node.postings.segmentCount()).as("packed because of its tokens").isOne();
      assertEchoesAreRanked(node);
    }
  }

  private static void assertEchoesAreRanked(Node node) {
    assertThat(node.check(node.task(new Query.Term("body", "echo"), 5), ALL)).hasSize(2);
    assertThat(node.check(node.task(phrase(List.of("echo", "end")), 5), ALL)).hasSize(2);
  }

  private static Query phrase(List<String> words) {
    return new Query.Phrase("body", words, IntStream.range(0, words.size()).boxed().toList(), 0);
  }

  private String word() {
    return "w" + (int) Math.pow(1e6, random.nextDouble());
  }

  private static Change put(int number, String body) {
    return new Change(
        Key.of("d" + number, Node.SHARDS),
        new Version(false, 0, new Stamp(1, 1, number)),
        ("{\"body\":\"" + body + "\"}").getBytes(UTF_8));
  }
}
