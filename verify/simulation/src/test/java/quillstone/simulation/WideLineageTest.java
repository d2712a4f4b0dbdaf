package quillstone.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.simulation.Script.X;
import static quillstone.testkit.world.Delay.SECONDS;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import quillstone.model.document.Change;
import quillstone.model.document.Outcome;
import quillstone.model.document.Requester;
import quillstone.model.document.Version;
import quillstone.model.document.Write;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.schema.Mapping;
import quillstone.model.store.CollectionAdmin;
import quillstone.records.lineage.CollectionService;
import quillstone.simulation.cluster.Shape;
import quillstone.simulation.oracle.Filing;
import quillstone.simulation.records.ErasureWatch;

/** A coordinator has room for the takedowns of two members of a lineage, and there are more. */
class WideLineageTest {
  private static final CollectionAdmin.Terms TERMS =
      new CollectionAdmin.Terms(5 * SECONDS, Requester.INSIDE);
  private static final List<String> IDS = IntStream.range(0, 10).mapToObj(i -> "t" + i).toList();
  private static final long ROOM_BYTES = 8000;

  private final Script s =
      new Script(withLittleRoom(), cluster -> new ErasureWatch(cluster, Duration.ofSeconds(2)));
  private final CollectionService service = s.cluster.node(X).front().collections();

  @Test
  void aBulkOfTakedownsReachesEveryMember() {
    List<Integer> members = createJoined("day", 5);

    takeDownTogether(members.getFirst());

    assertThat(members.stream().map(this::storedIn))
        .allSatisfy(held -> assertThat(held).hasSameSizeAs(IDS).allMatch(Version::takenDown));
  }

  @Test
  void theirReceiptsComeToSayErased() {
    List<Integer> members = createJoined("day", 5);

    for (String id : IDS) {
      write(members.getFirst(), List.of(Filing.takedown(id, 1)));
    }

    s.await(() -> members.stream().allMatch(this::saysErased));
  }

  @Test
  void aDeletionIsSettledThoughTheReceiptsDoNotSpeakForIt() {
    int old = createJoined("old", 1).getFirst();
    takeDownTogether(old);
    s.await(() -> saysErased(old));
    List<Integer> members = createJoined("day", 4);
    s.world.await(service.join(List.of(old, members.getFirst()), TERMS));

    assertThat(s.world.await(service.delete(members, /* separate= */ true, TERMS))).isTrue();

    s.await(() -> service.catalog().unsettled().isEmpty());
  }

  private static Shape withLittleRoom() {
    Shape usual = Shape.withDefaults(3, 1);
    return new Shape(
        usual.members(),
        usual.founders(),
        usual.shards(),
        usual.replication().withCoordinatorBytes(ROOM_BYTES),
        usual.control(),
        usual.scatter());
  }

  private List<Integer> createJoined(String prefix, int count) {
    List<Integer> ids = IntStream.range(0, count).mapToObj(i -> create(prefix + i)).toList();
    assertThat(s.world.await(service.join(ids, TERMS))).isTrue();
    return ids;
  }

  private int create(String name) {
    var spec = new CollectionSpec(name, 1, Mapping.DEFAULT);
    s.world.await(service.create(spec, CollectionAdmin.Purpose.PLAIN, TERMS));
    return service.catalog().named(name).id();
  }

  private void takeDownTogether(int member) {
    write(member, IDS.stream().map(id -> Filing.takedown(id, 1)).toList());
  }

  private void write(int member, List<Write> takedowns) {
    CollectionEntry entry = service.catalog().ownerOf(member);
    assertThat(s.world.await(service.documentsOf(entry).write(takedowns, 2 * SECONDS)))
        .hasOnlyElementsOfType(Outcome.Written.class);
  }

  private boolean saysErased(int member) {
    return storedIn(member).stream().filter(Version::hasClosedReceipt).count() == IDS.size();
  }

  private List<Version> storedIn(int member) {
    return s.cluster.node(Script.A).boot().store().contents(member).stream()
        .map(Change::version)
        .toList();
  }
}
