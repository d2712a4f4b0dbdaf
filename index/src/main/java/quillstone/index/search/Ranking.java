package quillstone.index.search;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import quillstone.index.disk.Held;
import quillstone.index.search.Fetcher.Winner;
import quillstone.index.state.Snapshot;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Key;
import quillstone.model.schema.Archive;
import quillstone.model.search.Finding;
import quillstone.model.search.Hit;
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
  private final HeldMemory memory;
  private final BooleanSupplier abandoned;
  private final List<Hit> hits = new ArrayList<>();
  private @Nullable List<Match> matches;
  private @Nullable Collecting collecting;

  Ranking(
      Archive archive,
      Task.Rank task,
      Snapshot snapshot,
      HeldMemory memory,
      BooleanSupplier abandoned) {
    this.archive = archive;
    this.task = task;
    this.snapshot = snapshot;
    this.memory = memory;
    this.abandoned = abandoned;
    memory.add(task.search().limit() * Finding.ITEM_BYTES);
  }

  @Override
  public boolean takeShortcut(ShardSet shards, BooleanSupplier stop) {
    if (task.search().ranksOnly()) {
      matches = snapshot.derived().rank(task, shards, stop);
    }
    return matches != null;
  }

  @Override
  public Steps visit(Leaf leaf) throws IOException {
    return collecting().visit(leaf);
  }

  @Override
  public Steps conclude() throws IOException {
    var fetcher = new Fetcher(archive.mapping(), task.search(), memory);
    List<Winner> winners = matches == null ? collecting().winners() : winners(matches);
    // Unpacking or highlighting a long filing takes milliseconds, and a title takes no time.
    return () -> {
      while (hits.size() < winners.size()) {
        hits.add(fetcher.hit(winners.get(hits.size())));
        if (fetcher.readsBodies()) {
          break;
        }
      }
      return hits.size() < winners.size();
    };
  }

  @Override
  public Finding finding(ShardSet covered) {
    if (matches == null) {
      return collecting().finding(hits);
    }
    boolean all = hits.size() < task.search().limit() && task.floor().score() == 0;
    return new Finding.Ranked(hits, hits.size(), all, List.of());
  }

  private List<Winner> winners(List<Match> ranked) {
    var winners = new ArrayList<Winner>(ranked.size());
    for (Match match : ranked) {
      winners.add(
          new Winner(
              match.shard(),
              match.id(),
              match.score(),
              List.of(),
              match.payload(),
              () -> held(match)));
    }
    return winners;
  }

  private Held held(Match match) throws IOException {
    return requireNonNull(snapshot.locate(new Key(match.shard(), match.id()))).held();
  }

  private Collecting collecting() {
    if (collecting == null) {
      collecting = new Collecting(archive, task, memory, abandoned);
    }
    return collecting;
  }
}
