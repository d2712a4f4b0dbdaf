package quillstone.records.jobs;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import quillstone.api.index.Indices;
import quillstone.model.cluster.NodeId;
import quillstone.model.document.Documents;
import quillstone.model.document.Levelling;
import quillstone.model.document.Outcome;
import quillstone.model.document.Requester;
import quillstone.model.document.Write;
import quillstone.model.document.WriteTerms;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Answer;
import quillstone.model.search.Coverage;
import quillstone.model.search.Finding;
import quillstone.model.search.Statistics;
import quillstone.model.store.SoleCollection;

class SettledWalkTest {
  private static final CollectionSpec SPEC = new CollectionSpec("filings", 1, Mapping.DEFAULT);

  private final List<String> steps = new ArrayList<>();
  private final Queue<Levelling> results = new ArrayDeque<>();
  private final Indices indices =
      new Indices(new SoleCollection(SPEC, new Replicas(), (_, _, _) -> findNothing()));
  private final Matches matches =
      Matches.allOf(
          IndexBinding.byIdentity(indices, indices.known().catalog().entries().getFirst()));
  private final JobProgress job =
      new JobProgress(
          new JobProgress.Limits(false, Long.MAX_VALUE, -1),
          new JobProgress.Means(
              new JobMandate(Requester.INSIDE, () -> false, () -> 0),
              List.of(),
              new PageRoom(1),
              new PageRoom(1)));

  @Test
  void aCopyWalksOnlyOnceTheReplicasAreLevel() {
    answer(false, "a");
    answer(true, "a", "b");

    matches.walk(10, job, _ -> {});

    assertThat(steps).containsExactly("level", "level", "search");
  }

  @Test
  void aRemovalWalksAgainIfAReplicaHasGoneBeforeItsWritesWereSettled() {
    answer(false, "a", "b", "c");
    answer(false, "a", "b", "c");
    answer(true, "b", "c");
    answer(true, "b", "c");

    matches.drain(10, job, _ -> {});

    assertThat(steps).containsExactly("level", "search", "level", "level", "search", "level");
  }

  private void answer(boolean complete, String... nodes) {
    results.add(
        new Levelling(
            Stream.of(nodes).map(node -> new Levelling.Source(new NodeId(node), 1)).toList(),
            complete));
  }

  private CompletableFuture<Answer> findNothing() {
    steps.add("search");
    return completedFuture(
        new Answer.Found(
            new Finding.Ranked(List.of(), 0, true, List.of()),
            new Coverage(1, SPEC.shards()),
            Statistics.NONE,
            0));
  }

  private final class Replicas implements Documents {
    @Override
    public CompletableFuture<Levelling> level(long timeoutNanos) {
      steps.add("level");
      return completedFuture(results.remove());
    }

    @Override
    public CompletableFuture<List<Outcome>> write(List<Write> writes, WriteTerms terms) {
      throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<List<Outcome>> get(List<String> ids, long timeoutNanos) {
      throw new UnsupportedOperationException();
    }
  }
}
