package quillstone.index.search;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import quillstone.index.disk.Held;
import quillstone.index.state.Snapshot;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Key;
import quillstone.model.schema.Archive;
import quillstone.model.search.Finding;
import quillstone.model.search.Hit;
import quillstone.model.search.Search;
import quillstone.model.search.Task;
import quillstone.postings.rank.Match;

/**
 * Finds the best hits and fetches their text. The derived postings rank a plain search by score,
 * and Lucene collects any other.
 */
final class Ranking implements Tally {
  private final Archive archive;
  private final Task.Rank task;
  private final Snapshot snapshot;
  private final BooleanSupplier abandoned;
  private final List<Hit> hits = new ArrayList<>();
  private @Nullable List<Match> matches;
  private @Nullable Collecting collecting;

  Ranking(Archive archive, Task.Rank task, Snapshot snapshot, BooleanSupplier abandoned) {
    this.archive = archive;
    this.task = task;
    this.snapshot = snapshot;
    this.abandoned = abandoned;
  }

  @Override
  public boolean takeShortcut(ShardSet shards, BooleanSupplier stop) {
    Search search = task.search();
    if (search.sort().isEmpty() && search.facets().isEmpty() && search.countUpTo() == 0) {
      matches = snapshot.derived().rank(task, shards, stop);
    }
    return matches != null;
  }

  @Override
  public Steps visit(Leaf leaf) throws IOException {
    return collecting().visit(leaf);
  }

  @Override
  public Steps conclude() {
    var fetcher = new Fetcher(archive.mapping(), task.search());
    List<Match> ranked = matches;
    if (ranked != null) {
      return fetchEach(
          ranked,
          match -> fetcher.hit(match.shard(), match.id(), held(match), match.score(), List.of()));
    }
    return fetchEach(
        collecting().winners(),
        winner ->
            fetcher.hit(
                winner.shard(),
                winner.id().utf8ToString(),
                winner.held(),
                winner.score(),
                winner.sortValues()));
  }

  @Override
  public Finding finding(ShardSet covered) {
    if (matches == null) {
      return collecting().finding(hits);
    }
    boolean all = hits.size() < task.search().limit() && task.floor() == 0;
    return new Finding.Ranked(hits, hits.size(), all, List.of());
  }

  private interface Fetching<T> {
    Hit hit(T winner) throws IOException;
  }

  private <T> Steps fetchEach(List<T> winners, Fetching<T> fetching) {
    return () -> {
      if (hits.size() < winners.size()) {
        hits.add(fetching.hit(winners.get(hits.size())));
      }
      return hits.size() < winners.size();
    };
  }

  private Held held(Match match) throws IOException {
    return requireNonNull(snapshot.locate(new Key(match.shard(), match.id()))).held();
  }

  private Collecting collecting() {
    if (collecting == null) {
      collecting = new Collecting(archive, task, abandoned);
    }
    return collecting;
  }
}
