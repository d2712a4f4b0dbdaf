package quillstone.control.state;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.control.Fleet.dataNodes;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import quillstone.control.placement.Layout;
import quillstone.control.shards.ShardCommand;
import quillstone.model.cluster.Member;
import quillstone.model.schema.Alias;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.schema.Mapping;

class EarlyNamesTest {
  private static final List<Member> NODES = dataNodes(3, 3);

  private Ledger ledger =
      Ledger.of(
              new Command.Found(
                  1,
                  new CollectionSpec("archive", 4, Mapping.DEFAULT),
                  false,
                  NODES.stream().map(EarlyNamesTest::ofEarlierRelease).toList(),
                  Layout.place(4, NODES, 1)))
          .apply(new Command.OnShards(new ShardCommand.TrackHolders()))
          .ledger();

  @Test
  void theyAreThoseOfTheMomentWhenTheUpgradeEnded() {
    rename(new Alias.Add(0, "early", "", null));
    assertThat(ledger.catalog().earlyRecord()).isNull();
    NODES.forEach(node -> ledger = ledger.apply(new Command.Register(node)).ledger());

    rename(new Alias.Remove(0, "early"));
    rename(new Alias.Add(0, "late", "", null));

    assertThat(ledger.catalog().withAlias("late")).hasSize(1);
    assertThat(ledger.catalog().earlyNames().shardCounts())
        .isEqualTo(Map.of("archive", 4, "early", 4));
  }

  private void rename(Alias.Action action) {
    var change = new CollectionCommand.Rename(List.of(action), false, false, List.of());
    ledger = ledger.apply(new Command.OnCollections(change)).ledger();
  }

  private static Member ofEarlierRelease(Member node) {
    return new Member(node.id(), node.rack(), node.roles(), node.address(), node.http(), 8);
  }
}
