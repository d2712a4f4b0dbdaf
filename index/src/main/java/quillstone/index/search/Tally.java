package quillstone.index.search;

import java.io.IOException;
import quillstone.model.cluster.ShardSet;
import quillstone.model.search.Finding;

/** What a task gathers from leaves. One thread uses it at a time. */
interface Tally {
  Steps visit(Leaf leaf) throws IOException;

  /** What remains once every leaf has been visited. */
  Steps conclude() throws IOException;

  Finding finding(ShardSet covered);
}
