package quillstone.replication.coordinator;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import quillstone.control.shards.Group;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Key;
import quillstone.model.runtime.Loop;
import quillstone.replication.Placement;
import quillstone.replication.message.Exchanges;
import quillstone.replication.message.Request;
import quillstone.replication.message.Request.Claim;
import quillstone.replication.message.Scope;

/**
 * Tells replicas of claims that will not be used. It tells them once: a lease ends by itself too.
 */
final class ClaimReleases {
  private record Unused(Key key, Claim claim) {}

  private final Loop loop;
  private final Placement placement;
  private final Exchanges exchanges;
  private final List<Unused> waiting = new ArrayList<>();

  ClaimReleases(Loop loop, Placement placement, Exchanges exchanges) {
    this.loop = loop;
    this.placement = placement;
    this.exchanges = exchanges;
  }

  void add(Key key, Claim claim) {
    waiting.add(new Unused(key, claim));
    if (waiting.size() == 1) {
      loop.execute(this::flush);
    }
  }

  private void flush() {
    var byGroup = new TreeMap<Integer, Request.Release>();
    for (Unused unused : waiting) {
      int group = placement.indexOf(unused.key.shard());
      if (group >= 0) {
        Request.Release release =
            byGroup.computeIfAbsent(
                group, _ -> new Request.Release(new ArrayList<>(), new ArrayList<>()));
        release
            .claims()
            .add(
                new Claim(
                    release.keys().size(),
                    unused.claim.external(),
                    unused.claim.ballot(),
                    null,
                    false));
        release.keys().add(unused.key);
      }
    }
    waiting.clear();
    byGroup.forEach((group, release) -> send(placement.groups().list().get(group), release));
  }

  private void send(Group group, Request.Release release) {
    var scope = new Scope(group.view(), ShardSet.of(release.keys(), Key::shard));
    exchanges.tell(group.members(), scope, release);
  }
}
