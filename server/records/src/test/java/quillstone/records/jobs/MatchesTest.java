package quillstone.records.jobs;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Iterator;
import java.util.List;
import org.junit.jupiter.api.Test;
import quillstone.api.index.Indices;
import quillstone.model.cluster.ShardSet;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Answer;
import quillstone.model.search.Coverage;
import quillstone.model.search.Finding;
import quillstone.model.search.Statistics;
import quillstone.model.store.SoleCollection;

class MatchesTest {
  private static final CollectionSpec SPEC = new CollectionSpec("filings", 2, Mapping.DEFAULT);

  @Test
  void aPartialAnswerIsNeverTheCount() {
    assertThat(
            answering(
                    found(3, ShardSet.of(0), 0),
                    new Answer.Overloaded("busy"),
                    found(7, SPEC.shards(), 0))
                .count())
        .isEqualTo(7);
  }

  @Test
  void aQueryWhoseTermsWouldChangeOnTheWayIsRefused() {
    assertThatThrownBy(answering(found(7, SPEC.shards(), 1))::count)
        .hasMessageContaining("max_expansions");
  }

  private static Answer found(long total, ShardSet covered, long cutTerms) {
    return new Answer.Found(
        new Finding.Ranked(List.of(), total, true, List.of()),
        new Coverage(2, covered),
        Statistics.NONE,
        cutTerms);
  }

  @SuppressWarnings("NullAway") // A count reads no document.
  private static Matches answering(Answer... answers) {
    Iterator<Answer> next = List.of(answers).iterator();
    var indices =
        new Indices(new SoleCollection(SPEC, null, (_, _, _) -> completedFuture(next.next())));
    return Matches.allOf(
        IndexBinding.byIdentity(indices, indices.known().catalog().entries().getFirst()));
  }
}
