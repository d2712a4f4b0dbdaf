package quillstone.microbench;

import java.util.List;
import java.util.concurrent.ForkJoinPool;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import quillstone.model.cluster.ShardSet;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Task;
import quillstone.postings.NodePostings;
import quillstone.postings.PostingsSettings;
import quillstone.postings.PostingsSnapshot;
import quillstone.postings.load.StoredDocuments;
import quillstone.postings.rank.Match;
import quillstone.postings.segment.Label;

/** The index in memory that the module postings derives, freshly loaded and with no tail. */
final class DerivedIndex implements Contender {
  private final PostingsSnapshot snapshot;

  DerivedIndex(Workload workload) {
    var pool = ForkJoinPool.commonPool();
    var postings =
        new NodePostings(Mapping.DEFAULT, PostingsSettings.standard(Long.MAX_VALUE), pool);
    List<StoredDocuments> shards =
        IntStream.range(0, workload.documents())
            .boxed()
            .collect(Collectors.groupingBy(number -> workload.key(number).shard()))
            .values()
            .stream()
            .<StoredDocuments>map(numbers -> new Shard(workload, numbers))
            .toList();
    postings.load(ShardSet.range(0, workload.shards()), List.of(), shards, pool).join();
    snapshot = postings.snapshot();
  }

  @Override
  public String name() {
    return "derived";
  }

  @Override
  public @Nullable Answer search(Task.Rank task, ShardSet shards) {
    List<Match> hits = task.search().ranksOnly() ? snapshot.rank(task, shards, () -> false) : null;
    return hits == null ? null : new Answer(hits.stream().map(Match::score).toList(), 0);
  }

  private record Shard(Workload workload, List<Integer> numbers) implements StoredDocuments {
    @Override
    public int size() {
      return numbers.size();
    }

    @Override
    public boolean isWanted(int document) {
      return true;
    }

    @Override
    public Label label(int document) {
      return Label.of(workload.key(numbers.get(document)), new byte[0]);
    }

    @Override
    public byte[] source(int document) {
      return workload.source(numbers.get(document));
    }
  }
}
