package quillstone.control.state;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.control.Fleet.dataNodes;
import static quillstone.control.Fleet.member;
import static quillstone.control.Fleet.node;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import quillstone.control.log.Position;
import quillstone.control.placement.Layout;
import quillstone.control.shards.Group;
import quillstone.control.shards.ShardCommand;
import quillstone.control.shards.ShardOutcome;
import quillstone.model.cluster.Member;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.Role;
import quillstone.model.cluster.ShardSet;
import quillstone.model.freshness.LogPosition;
import quillstone.model.freshness.Mark;
import quillstone.model.schema.Alias;
import quillstone.model.schema.CollectionCatalog;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.schema.Mapping;
import quillstone.model.wire.Codec;

class HistoryTest {
  private static final int NODES = 7;
  private static final int SHARDS = 20;

  static LongStream seeds() {
    return LongStream.range(0, 50);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void deltasFromAnyEarlierPositionGiveEachNodeAllThatConcernsIt(long seed) {
    var random = new SplittableRandom(seed);
    List<Member> data = dataNodes(NODES, 3);
    var members = new ArrayList<>(data);
    members.add(member(0, 1, Role.COORDINATOR));
    var collection = new CollectionSpec("archive", SHARDS, Mapping.DEFAULT);
    Ledger ledger =
        Ledger.of(new Command.Found(1, collection, false, members, Layout.place(SHARDS, data, 1)));
    var history = new History(new Position(1, 1), ledger);
    Map<Member, ClusterState> copies = new LinkedHashMap<>();
    for (Member member : members) {
      copies.put(member, ClusterState.of(history.since(Position.START, member)));
    }

    for (int index = 2; index < 300; index++) {
      ledger = ledger.apply(anyCommand(ledger, random, index)).ledger();
      if (random.nextInt(50) == 0) {
        history = new History(new Position(1, index), ledger);
      } else {
        history.advance(new Position(1, index), ledger);
      }
      Member member = members.get(random.nextInt(members.size()));
      ClusterState before = copies.get(member);
      var _ = before.shardMap();
      long since = Math.max(1, before.position().index() - random.nextInt(3));
      ClusterState after = before.with(history.since(new Position(1, since), member));
      copies.put(member, after);
      check(after, ledger, member);
    }
  }

  @Test
  void aNewFieldCostsANodeNothingOfTheOtherIndicesMappingsAndAliases() {
    List<Member> data = dataNodes(NODES, 3);
    var small = new CollectionSpec("small", 1, Mapping.DEFAULT);
    Ledger ledger = Ledger.of(new Command.Found(1, small, false, data, Layout.place(1, data, 1)));
    var wide =
        new Mapping(List.of(Mapping.Field.of("x".repeat(10_000), Mapping.Type.LONG)), 1.2f, 0.75f);
    ledger = after(ledger, new Command.OnShards(new ShardCommand.TrackHolders()));
    ledger =
        after(
            ledger,
            new Command.OnCollections(
                new CollectionCommand.Create(
                    new CollectionSpec("large", 1, wide), Layout.place(1, data, 1), 0)));
    CollectionEntry large = ledger.catalog().entries().getLast();
    long revision = ledger.catalog().revisionOf(large.lineage());
    var opening = new CollectionCommand.Settle(large.lineage(), revision, false);
    ledger = after(ledger, new Command.OnCollections(opening));
    ledger = after(ledger, new Command.OnCollections(addingAlias(large, "y".repeat(10_000))));
    var history = new History(new Position(1, 1), ledger);
    Delta whole = history.since(Position.START, data.getFirst());

    CollectionEntry first = ledger.catalog().entries().getFirst();
    ledger = after(ledger, new Command.OnCollections(addingField(first)));
    history.advance(new Position(1, 2), ledger);

    Codec<Delta> codec = Codec.of(Delta.class);
    byte[] sent = codec.encode(history.since(whole.position(), data.getFirst()));
    assertThat(codec.encode(whole)).hasSizeGreaterThan(30_000);
    assertThat(sent).hasSizeLessThan(2_000);
    check(ClusterState.of(whole).with(codec.decode(sent)), ledger, data.getFirst());
  }

  private static Ledger after(Ledger ledger, Command command) {
    Ledger.Applied applied = ledger.apply(command);
    assertThat(applied.outcome()).isNotInstanceOf(ShardOutcome.Rejected.class);
    return applied.ledger();
  }

  private static void check(ClusterState copy, Ledger ledger, Member member) {
    assertThat(copy.shardMap().members())
        .isEqualTo(ledger.roster().values().stream().map(Ledger.Enrolment::member).toList());
    assertThat(copy.catalog()).isEqualTo(ledger.catalog());
    assertThat(copy.shardMap().allShards()).isEqualTo(ledger.catalog().shards());
    assertThat(copy.shardMap().revision()).isEqualTo(ledger.groups().revision());
    assertThat(copy.shardMap().copysets()).isEqualTo(ledger.groups().copysets());
    assertThat(needed(copy.groups().list(), member))
        .isEqualTo(needed(ledger.groups().list(), member));
  }

  private static List<Group> needed(List<Group> groups, Member member) {
    return groups.stream()
        .filter(group -> member.has(Role.COORDINATOR) || group.involved().contains(member.id()))
        .toList();
  }

  private static Command anyCommand(Ledger ledger, SplittableRandom random, int index) {
    List<Group> groups = ledger.groups().list();
    if (groups.isEmpty() || random.nextInt(8) == 0) {
      return new Command.OnCollections(anyChange(ledger.catalog(), random));
    }
    Group group = groups.get(random.nextInt(groups.size()));
    ShardSet some = group.shards().filter(shard -> shard % 3 != index % 4);
    List<NodeId> seated = group.members();
    NodeId member = seated.get(random.nextInt(3));
    NodeId anyNode = node(random.nextInt(NODES) + 1);
    var position = new LogPosition(1, index);
    return switch (random.nextInt(14)) {
      case 0 -> new Command.Register(member(100 + random.nextInt(3), index, Role.COORDINATOR));
      case 1 -> new Command.Forget(node(100 + random.nextInt(3)));
      case 2 -> on(new ShardCommand.Boot(anyNode, Long.MAX_VALUE, LogPosition.START, some));
      case 3, 4 -> on(new ShardCommand.BeginMove(some, member, anyNode));
      case 5 -> on(new ShardCommand.CancelMove(some));
      case 6, 7 -> {
        NodeId to = group.move() == null ? anyNode : group.move().to();
        var log = ledger.shards().logs().get(to);
        yield on(new ShardCommand.TakeSeat(to, log == null ? 0 : log.boot(), group.view(), some));
      }
      case 8 -> {
        var mark =
            new Mark(
                group.shards(), seated.get(0), seated.get(1), position, seated.get(2), position);
        yield on(
            new ShardCommand.AddMarks(List.of(new ShardCommand.MarkInView(group.view(), mark))));
      }
      case 12 -> on(new ShardCommand.Trust(some, member, 0, true));
      case 13 -> on(new ShardCommand.Pooled(anyNode, group.view(), some));
      default ->
          on(new ShardCommand.Recovered(member, group.view(), group.shards(), LogPosition.START));
    };
  }

  private static CollectionCommand anyChange(CollectionCatalog catalog, SplittableRandom random) {
    if (catalog.entries().isEmpty() || random.nextInt(4) == 0) {
      var spec =
          new CollectionSpec("c" + random.nextInt(3), 1 + random.nextInt(9), Mapping.DEFAULT);
      return new CollectionCommand.Create(
          spec, Layout.place(spec.shardCount(), dataNodes(NODES, 3), 1), 0);
    }
    CollectionEntry entry = catalog.entries().get(random.nextInt(catalog.entries().size()));
    return switch (random.nextInt(6)) {
      case 0 -> CollectionCommand.Rename.deleting(List.of(entry.id()));
      case 1, 2 -> addingField(entry);
      case 3 -> addingAlias(entry, "{}".repeat(random.nextInt(3)));
      default ->
          new CollectionCommand.Settle(
              entry.lineage(), catalog.revisionOf(entry.lineage()), random.nextBoolean());
    };
  }

  private static CollectionCommand addingField(CollectionEntry entry) {
    var fields = new ArrayList<>(entry.spec().mapping().fields());
    var added = new ArrayList<>(entry.spec().mapping().added());
    added.add("f" + fields.size());
    fields.add(Mapping.Field.of(added.getLast(), Mapping.Type.LONG));
    var grown =
        new Mapping(fields, 1.2f, 0.75f, List.of(), false, List.of(), "", added, null, List.of());
    return new CollectionCommand.Remap(entry.id(), entry.revision(), grown);
  }

  private static CollectionCommand addingAlias(CollectionEntry entry, String filter) {
    return new CollectionCommand.Rename(
        List.of(new Alias.Add(entry.id(), "of-" + entry.id(), filter, null)), false);
  }

  private static Command on(ShardCommand command) {
    return new Command.OnShards(command);
  }
}
