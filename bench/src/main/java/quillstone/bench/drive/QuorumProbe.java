package quillstone.bench.drive;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import quillstone.bench.check.Violation;
import quillstone.bench.cluster.ShardMap;
import quillstone.bench.cluster.Target;
import quillstone.client.Response;
import quillstone.model.document.Key;

/** After two replicas were killed, checks that their shards refuse writes, and no others do. */
final class QuorumProbe {
  private static final int ABSENT = 404;
  private static final int NO_MAJORITY = 503;

  private QuorumProbe() {}

  /** Deletes an id in each shard. No document has it, but the delete is a full write. */
  static List<Violation> check(Target target) throws IOException {
    ShardMap map = target.shardMap();
    var ids = new TreeMap<Integer, String>();
    for (int i = 0; ids.size() < target.shards(); i++) {
      String id = "quorum-probe-" + i;
      ids.putIfAbsent(Key.of(id, target.shards()).shard(), id);
    }
    var found = new ArrayList<Violation>();
    ids.forEach(
        (shard, id) -> {
          int expected = map.needsVictims(shard) ? NO_MAJORITY : ABSENT;
          int status =
              target.client().delete(id).thenApply(Response::status).exceptionally(_ -> 0).join();
          if (status != expected) {
            String detail = "shard " + shard + " answered " + status + ", not " + expected;
            found.add(new Violation(Violation.Kind.WRONG_QUORUM, detail));
          }
        });
    return found;
  }
}
