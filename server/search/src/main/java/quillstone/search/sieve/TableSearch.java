package quillstone.search.sieve;

import org.jspecify.annotations.Nullable;
import quillstone.model.cluster.ShardSet;
import quillstone.search.account.SearchAccount;
import quillstone.search.table.IntMemory;
import quillstone.search.table.TableView;
import quillstone.search.table.YoungTable;

/**
 * Where one ranking runs.
 *
 * @param shards null if every live document is wanted
 * @param wantsFew whether most live documents are of other shards
 */
public record TableSearch(
    TableView view, @Nullable ShardSet shards, boolean wantsFew, SearchAccount account) {
  YoungTable table() {
    return view.table;
  }

  IntMemory memory() {
    return view.table.memory;
  }

  /** Drops other shards' candidates from this one on, if those are most. */
  void screenNew(Candidates candidates, int from) {
    if (shards != null && wantsFew) {
      candidates.retainShards(view.table, shards, from);
    }
  }

  /** Drops what that has left of them. */
  void screenSurvivors(Candidates candidates) {
    if (shards != null && !wantsFew) {
      candidates.retainShards(view.table, shards, 0);
    }
  }
}
