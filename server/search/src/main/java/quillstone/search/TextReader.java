package quillstone.search;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quillstone.index.segment.SegmentView;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Key;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Finding;
import quillstone.model.search.Task;
import quillstone.search.HitCollector.Candidate;
import quillstone.search.account.SearchAccount;
import quillstone.store.Snapshot;

/** Finds the live documents of some ids, and then fetches their text. */
final class TextReader implements SteppedTask {
  private static final int KEYS_PER_STEP = 256;

  private final List<Key> keys;
  private final Snapshot snapshot;
  private final ShardSet shards;
  private final List<Candidate> found = new ArrayList<>();
  private final HitFetcher fetcher;
  private int sought;

  TextReader(
      Mapping mapping, Task.Read task, Snapshot snapshot, ShardSet shards, SearchAccount account) {
    this.snapshot = snapshot;
    this.shards = shards;
    keys = task.keys();
    account.charge(keys.size() * Finding.ITEM_BYTES);
    fetcher = new HitFetcher(mapping, task.query(), task.fetch(), true, found, snapshot, account);
  }

  @Override
  public @Nullable Finding step() {
    for (int end = Math.min(keys.size(), sought + KEYS_PER_STEP); sought < end; sought++) {
      if (shards.contains(keys.get(sought).shard())) {
        find(keys.get(sought));
      }
    }
    return sought < keys.size() || fetcher.fetchSome() ? null : Finding.Ranked.of(fetcher.hits());
  }

  /** Most documents are in the oldest segments, which come first. */
  private void find(Key key) {
    byte[] id = key.id().getBytes(UTF_8);
    for (SegmentView view : snapshot.views()) {
      int doc = view.segment().find(key.shard(), id);
      if (doc >= 0 && !view.deletions().contains(doc)) {
        found.add(new Candidate(view.segment(), doc, Float.NaN, List.of()));
        return;
      }
    }
  }
}
