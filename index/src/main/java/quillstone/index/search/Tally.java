package quillstone.index.search;

import java.io.IOException;
import java.util.function.BooleanSupplier;
import quillstone.model.cluster.ShardSet;
import quillstone.model.search.Finding;

/** What a task gathers from leaves. One thread uses it at a time. */
interface Tally {
  /** Tries to gather it all from the derived postings. If that works, no leaf need be visited. */
  boolean takeShortcut(ShardSet shards, BooleanSupplier stop) throws IOException;

  Steps visit(Leaf leaf) throws IOException;

  /** What remains once every leaf has been visited. */
  Steps conclude() throws IOException;

  Finding finding(ShardSet covered);
}
