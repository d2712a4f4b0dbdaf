package quillstone.bench.drive;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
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
    // A refusal takes seconds, so they are all sent at once.
    var statuses = new TreeMap<Integer, CompletableFuture<Integer>>();
    ids.forEach(
        (shard, id) ->
            statuses.put(
                shard,
                target.client().delete(id).thenApply(Response::status).exceptionally(_ -> 0)));
    var found = new ArrayList<Violation>();
    statuses.forEach(
        (shard, status) -> {
          int expected = map.needsVictims(shard) ? NO_MAJORITY : ABSENT;
          if (status.join() != expected) {
            String detail = "shard " + shard + " answered " + status.join() + ", not " + expected;
            found.add(new Violation(Violation.Kind.WRONG_QUORUM, detail));
          }
        });
    return found;
  }
}
