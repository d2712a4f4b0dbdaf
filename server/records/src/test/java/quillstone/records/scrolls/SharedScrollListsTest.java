package quillstone.records.scrolls;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.api.search.ScrollLists.PIECE_IDS;

import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import quillstone.api.search.ScrollLists;
import quillstone.api.search.ScrollLists.Handle;
import quillstone.api.search.ScrollLists.Piece;
import quillstone.http.ApiException;
import quillstone.model.cluster.Member;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.Role;
import quillstone.model.runtime.Disk;
import quillstone.testkit.world.Boot;
import quillstone.testkit.world.World;

class SharedScrollListsTest {
  private static final List<String> KEEPERS = List.of("a", "b", "c");
  private static final List<Member> MEMBERS =
      KEEPERS.stream()
          .map(name -> new Member(new NodeId(name), name, List.of(Role.DATA), "", ""))
          .toList();
  private static final List<String> IDS =
      IntStream.range(0, PIECE_IDS + 50).mapToObj(i -> "d" + i).toList();
  private static final long TIMEOUT_NANOS = SECONDS.toNanos(9);

  private World world;
  private Boot coordinator;
  private ScrollLists lists;
  private int closes;
  private boolean failsReads;
  private long tokens;
  private long maxBytes = 1 << 20;

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 20));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void aListOutlastsTheLossOfAnyNodeAtATime(int seed) {
    start(seed);
    var random = new Random(seed);
    world.fabric().setDuplication(0.3);
    world.fabric().setThroughCodecs(true);
    String down = KEEPERS.get(seed % 3);
    world.machine(down).kill();
    Handle list = world.await(keep(IDS));
    world.fabric().setLoss(0.1);

    for (int step = 0; step < 12; step++) {
      startKeeper(down);
      down = KEEPERS.get(random.nextInt(3));
      world.machine(down).crash();
      world.machine("coordinator").kill();
      startCoordinator();
      int from = PIECE_IDS + random.nextInt(-40, 40);
      assertThat(world.await(lists.read(list, from, 10, TIMEOUT_NANOS)))
          .isEqualTo(
              IDS.subList(from, from < PIECE_IDS ? Math.min(from + 10, PIECE_IDS) : from + 10));
    }
  }

  @Test
  void storingTakesAsLongAsItMakesProgress() {
    start(1);
    List<String> ids = IntStream.range(0, 5 * PIECE_IDS).mapToObj(i -> "d" + i).toList();
    Handle list = world.await(keep(ids, TIMEOUT_NANOS / 2));
    world.runFor(TIMEOUT_NANOS);

    assertThat(world.await(lists.read(list, ids.size() - 1, 1, TIMEOUT_NANOS)))
        .containsExactly(ids.getLast());
    assertThat(closes).isOne();
  }

  @Test
  void aListIsLostOnlyOnceEveryKeeperSaysSo() {
    start(1);
    Handle list = world.await(keep(IDS));
    world.runFor(SECONDS.toNanos(5));
    world.machine("a").kill();
    lists.drop(list);
    world.runFor(SECONDS.toNanos(5));
    assertThat(statusOfRead(list)).isEqualTo(503);

    startKeeper("a");
    assertThat(statusOfRead(list)).isEqualTo(200);
    world.runFor(HOURS.toNanos(23));
    assertThat(statusOfRead(list)).isEqualTo(200);
    world.runFor(HOURS.toNanos(25));
    assertThat(statusOfRead(list)).isEqualTo(404);
  }

  @Test
  void aListThatNoKeeperCanReadForNowIsNotLost() {
    start(1);
    Handle list = world.await(keep(IDS));
    world.runFor(SECONDS.toNanos(5));

    failsReads = true;
    assertThat(statusOfRead(list)).isEqualTo(503);
    failsReads = false;
    assertThat(statusOfRead(list)).isEqualTo(200);
  }

  @Test
  void aFullKeeperGivesUpOnlyListsThatAreNotInUse() {
    maxBytes = 32 << 10;
    start(1);
    Handle idle = world.await(keep(List.of("1")));
    Handle busy = world.await(keep(List.of("2")));
    world.runFor(SECONDS.toNanos(5));
    assertThat(statusOf(keep(List.of("3")))).isEqualTo(503);

    world.runFor(MINUTES.toNanos(11));
    assertThat(statusOfRead(busy)).isEqualTo(200);
    Handle latest = world.await(keep(List.of("3")));
    world.runFor(SECONDS.toNanos(5));
    assertThat(Stream.of(idle, busy, latest).map(this::statusOfRead))
        .containsExactly(404, 200, 200);
  }

  private void start(int seed) {
    world = new World(seed);
    KEEPERS.forEach(this::startKeeper);
    startCoordinator();
    world.runFor(SECONDS.toNanos(1));
  }

  private void startKeeper(String name) {
    Boot boot = world.machine(name).start();
    InvocationHandler faulty =
        (_, method, arguments) ->
            failsReads && method.getName().equals("read")
                ? CompletableFuture.failedFuture(new IOException("input/output error"))
                : method.invoke(boot.disk(), arguments);
    var disk =
        (Disk)
            Proxy.newProxyInstance(
                Disk.class.getClassLoader(), new Class<?>[] {Disk.class}, faulty);
    ListKeeper.start(boot.loop(), boot.network(), disk, maxBytes);
  }

  private void startCoordinator() {
    coordinator = world.machine("coordinator").start();
    lists =
        SharedScrollLists.start(
            coordinator.loop(), coordinator.network(), () -> MEMBERS, Path.of("unused"));
  }

  private CompletableFuture<Handle> keep(List<String> ids) {
    return keep(ids, 0);
  }

  private CompletableFuture<Handle> keep(List<String> ids, long nanosEach) {
    List<Piece> all = ids.stream().gather(Gatherers.windowFixed(PIECE_IDS)).map(Piece::of).toList();
    var pieces =
        new ScrollLists.Pieces() {
          @Override
          public int count() {
            return all.size();
          }

          @Override
          public CompletableFuture<Piece> get(int number) {
            var piece = new CompletableFuture<Piece>();
            coordinator.loop().schedule(nanosEach, () -> piece.complete(all.get(number)));
            return piece;
          }

          @Override
          public void close() {
            closes++;
          }
        };
    return lists.keep(++tokens, pieces, TIMEOUT_NANOS);
  }

  private int statusOfRead(Handle list) {
    return statusOf(lists.read(list, 0, 1, TIMEOUT_NANOS));
  }

  private int statusOf(CompletableFuture<?> call) {
    return world.await(
        call.handle((_, failure) -> failure == null ? 200 : ApiException.of(failure).status()));
  }
}
