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
 */
public record TableSearch(TableView view, @Nullable ShardSet shards, SearchAccount account) {
  YoungTable table() {
    return view.table;
  }

  IntMemory memory() {
    return view.table.memory;
  }

  void retainShards(Candidates candidates) {
    if (shards != null) {
      candidates.retainShards(view.table, shards);
    }
  }
}
