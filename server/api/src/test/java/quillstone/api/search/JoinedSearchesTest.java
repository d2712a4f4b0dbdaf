package quillstone.api.search;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import quillstone.api.index.Index;
import quillstone.model.cluster.ShardSet;
import quillstone.model.runtime.HeapShare;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Answer;
import quillstone.model.search.Coverage;
import quillstone.model.search.Facet;
import quillstone.model.search.FacetCounts;
import quillstone.model.search.Fetch;
import quillstone.model.search.Finding;
import quillstone.model.search.Gate;
import quillstone.model.search.Query;
import quillstone.model.search.Search;
import quillstone.model.search.Searches;

class JoinedSearchesTest {
  private static final int KEY_BYTES = 8 << 20;
  private static final Search COUNTING =
      new Search(
          new Query.MatchAll(),
          0,
          List.of(),
          null,
          0,
          List.of(new Facet.ByValue("kind")),
          Fetch.NOTHING);

  /** Every search shares its bytes, so the test needs little of the heap that it seems to fill. */
  private final Answer large =
      found(new FacetCounts(false, new byte[KEY_BYTES], new int[] {KEY_BYTES}, new long[] {1}));

  @Test
  void bucketsThatWaitForASlowIndexAreBoundedAndTheirRoomComesBack() {
    long fitting = HeapShare.GATHERED_FINDINGS.bytes() / (KEY_BYTES + FacetCounts.BUCKET_BYTES);
    for (int round = 0; round < 2; round++) {
      var slow = new CompletableFuture<Answer>();
      var joined =
          new JoinedSearches(
              List.of(partOf((_, _, _) -> completedFuture(large)), partOf((_, _, _) -> slow)),
              Gate.OPEN);
      var answers =
          Stream.generate(() -> joined.search(COUNTING, false, 0)).limit(fitting + 3).toList();

      slow.complete(found(FacetCounts.EMPTY));

      assertThat(answers.stream().map(CompletableFuture::join))
          .filteredOn(Answer.Overloaded.class::isInstance)
          .hasSize(3);
    }
  }

  private static JoinedSearches.Part partOf(Searches searches) {
    var entry = CollectionEntry.opening(new CollectionSpec("archive", 1, Mapping.DEFAULT), 0, 0);
    return new JoinedSearches.Part(new Index(entry, "", null, searches, null, false), COUNTING);
  }

  private static Answer found(FacetCounts counts) {
    return new Answer.Found(
        new Finding.Ranked(List.of(), 1, true, List.of(counts)), new Coverage(1, ShardSet.of(0)));
  }
}
