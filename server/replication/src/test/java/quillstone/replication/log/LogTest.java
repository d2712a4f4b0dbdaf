package quillstone.replication.log;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static quillstone.replication.log.EarlierLogs.checksum;
import static quillstone.replication.log.EarlierLogs.unsealed;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Change;
import quillstone.model.document.Key;
import quillstone.model.document.Version;
import quillstone.model.freshness.LogPosition;
import quillstone.model.runtime.Disk;
import quillstone.replication.log.LogReader.Opened;
import quillstone.testkit.world.Boot;
import quillstone.testkit.world.Delay;
import quillstone.testkit.world.World;

class LogTest {
  private final World world = new World(1);
  private final Boot boot = world.machine("a").start();
  private final Disk disk = boot.disk();
  private final List<Long> replayed = new ArrayList<>();

  /** The strays that the index has committed. */
  private final List<Long> saved = new ArrayList<>();

  private static Frame frame(long offset, int bodyBytes) {
    return frame(offset, "d", bodyBytes);
  }

  private static Frame frame(long offset, String id, int bodyBytes) {
    var change = new Change(new Key(0, id), Version.NONE, new byte[bodyBytes]);
    return new Frame(
        offset == 1 ? LogPosition.START : new LogPosition(1, offset - 1),
        new LogPosition(1, offset),
        CopyClaims.NONE,
        ShardSet.EMPTY,
        List.of(new Frame.Batch(ShardSet.of(0), List.of(change))),
        null);
  }

  /** An id whose UTF-8 is a whole frame, with both its checksums. */
  private static String idThatIsAFrame() {
    for (int i = 0; ; i++) {
      byte[] bytes = unsealed(frame(60, "forged" + i, 0));
      String id = new String(bytes, UTF_8);
      if (Arrays.equals(id.getBytes(UTF_8), bytes)) {
        return id;
      }
    }
  }

  private Opened open() {
    replayed.clear();
    saved.clear();
    var opened = new CompletableFuture<Opened>();
    LogReader.open(
        boot.loop(),
        disk,
        new LogReader.Replay() {
          private final List<Long> taken = new ArrayList<>();

          @Override
          public void accept(List<Frame> frames, List<Frame> strays, Runnable next) {
            frames.forEach(frame -> replayed.add(frame.position().offset()));
            strays.forEach(frame -> taken.add(frame.position().offset()));
            next.run();
          }

          @Override
          public CompletableFuture<Void> commit() {
            saved.addAll(taken);
            return CompletableFuture.completedFuture(null);
          }
        },
        opened::complete);
    return world.await(opened);
  }

  private void write(LogWriter writer, Frame frame) {
    var durable = new CompletableFuture<Void>();
    writer.write(frame, () -> durable.complete(null));
    world.await(durable);
  }

  private List<String> segments() {
    return world.machine("a").drive().files().stream()
        .map(Disk.FileInfo::name)
        .filter(name -> name.endsWith(".log"))
        .toList();
  }

  private void trim(LogWriter writer) {
    var trimmed = new CompletableFuture<Void>();
    writer.deleteSealed(() -> trimmed.complete(null));
    world.await(trimmed);
  }

  private void append(long segment, byte[] bytes) {
    world.await(disk.append(LogFormat.segmentName(segment), bytes));
  }

  @Test
  void framesOfAnySizeComeBackAcrossSegments() {
    LogWriter writer = open().writer();
    write(writer, frame(1, 3 << 20));
    write(writer, frame(2, 9 << 20));
    writer.roll();
    write(writer, frame(3, 0));

    Opened opened = open();

    assertThat(replayed).containsExactly(1L, 2L, 3L);
    assertThat(opened.end()).isEqualTo(new LogPosition(1, 3));
    assertThat(opened.damaged()).isFalse();
  }

  @Test
  void aTailTornAtAnyByteIsDroppedAndTheLogGoesOn() {
    byte[] torn = LogFormat.encode(frame(2, 10));
    for (int kept = 1; kept < torn.length; kept++) {
      world.await(disk.list()).forEach(file -> world.await(disk.delete(file.name())));
      append(1, LogFormat.encode(frame(1, 10)));
      append(1, Arrays.copyOf(torn, kept));

      write(open().writer(), frame(2, 20));

      assertThat(open().damaged()).isFalse();
      assertThat(replayed).containsExactly(1L, 2L);
    }
  }

  @Test
  void anyFlippedBitEndsTheLogThere() {
    byte[] sound = LogFormat.encode(frame(2, 10));
    for (int bit = 0; bit < 8 * sound.length; bit++) {
      byte[] flipped = sound.clone();
      flipped[bit / 8] ^= (byte) (1 << (bit % 8));
      world.await(disk.delete(LogFormat.segmentName(1)));
      append(1, LogFormat.encode(frame(1, 10)));
      append(1, flipped);
      append(2, LogFormat.encode(frame(3, 10)));

      assertThat(open().damaged()).isTrue();
      assertThat(replayed).containsExactly(1L);
      assertThat(saved).containsExactly(3L);
      assertThat(segments()).hasSize(1);
    }
  }

  @ParameterizedTest(name = "{0} bytes are left")
  @ValueSource(ints = {-1, 0, 20})
  void aLogThatHasLostItsOlderFileEndsBeforeItBegins(int left) {
    LogWriter writer = open().writer();
    for (int offset = 1; offset <= 3; offset++) {
      writer.roll();
      write(writer, frame(offset, 10));
      if (offset == 2) {
        trim(writer);
      }
    }
    assertThat(open().damaged()).as("a trim is no loss").isFalse();
    String older = LogFormat.segmentName(2);

    world.await(left < 0 ? disk.delete(older) : disk.truncate(older, left));

    Opened opened = open();
    assertThat(opened.damaged()).isTrue();
    assertThat(opened.end()).isEqualTo(LogPosition.START);
    assertThat(saved).containsExactly(3L);
  }

  @Test
  void aLogOfAnEarlierReleaseIsHeldToTheBeginningThatItHadAtItsFirstStart() {
    append(5, unsealed(frame(7, 10)));
    Opened first = open();
    assertThat(first.damaged()).isFalse();
    write(first.writer(), frame(8, 10));

    world.await(disk.delete(LogFormat.segmentName(5)));

    assertThat(open().damaged()).isTrue();
  }

  @Test
  void theSoundFramesAfterADamagedSectorAreSaved() {
    append(1, LogFormat.encode(frame(1, 10)));
    append(1, new byte[5000]);
    append(1, LogFormat.encode(frame(4, 5 << 20)));
    append(1, LogFormat.encode(frame(5, 10)));
    append(2, LogFormat.encode(frame(6, 10)));

    assertThat(open().end()).isEqualTo(new LogPosition(1, 1));
    assertThat(saved).containsExactly(4L, 5L, 6L);
  }

  @Test
  void anIdThatLooksLikeAFrameIsNotTakenForOneBehindADamagedHeader() {
    byte[] host = LogFormat.encode(frame(2, idThatIsAFrame(), 10));
    host[3] ^= 1;
    append(1, LogFormat.encode(frame(1, 10)));
    append(1, host);
    append(1, LogFormat.encode(frame(3, 10)));

    assertThat(open().damaged()).isTrue();
    assertThat(saved).containsExactly(3L);
  }

  @Test
  void aFileThatIsLostTogetherWithTheRecordOfTheBeginningIsMissed() {
    LogWriter writer = open().writer();
    write(writer, frame(1, 10));
    writer.roll();
    write(writer, frame(2, 10));

    for (Disk.FileInfo file : world.await(disk.list())) {
      if (!file.name().equals(LogFormat.segmentName(2))) {
        world.await(disk.delete(file.name()));
      }
    }

    assertThat(open().end()).isEqualTo(LogPosition.START);
    assertThat(saved).containsExactly(2L);
  }

  @Test
  void damageCountsOnlyUntilTheLogHasGoneOnFromBeforeIt() {
    append(1, LogFormat.encode(frame(1, 10)));
    append(1, new byte[100]);
    Opened first = open();
    assertThat(first.damaged()).isTrue();

    write(first.writer(), frame(2, 10));

    assertThat(open().damaged()).as("or peers would compare every shard at each start").isFalse();
    assertThat(replayed).containsExactly(1L, 2L);
  }

  @Test
  void aTrimThatIsCutShortLeavesNoSegmentOfZerosAtTheHead() {
    append(1, LogFormat.encode(frame(1, 10)));
    append(2, new byte[100]);
    LogWriter writer = open().writer();
    write(writer, frame(2, 10));

    writer.deleteSealed(() -> {});
    world.runUntil(() -> segments().size() == 2, Delay.SECONDS);

    assertThat(segments().getFirst()).endsWith("1.log");
  }

  @Test
  void aLogKeepsItsKnowledgeThroughDamageUnlessItEndsBeforeItsFence() {
    CopyClaims known = CopyClaims.NONE.withRecovered(ShardSet.of(0));
    var end = new LogPosition(1, 1);
    append(
        1,
        LogFormat.encode(
            new Frame(LogPosition.START, end, known, ShardSet.EMPTY, List.of(), null)));
    append(1, new byte[100]);

    world.await(new Fence(disk).moveTo(end));
    assertThat(open().knowledge()).isEqualTo(known);

    world.await(new Fence(disk).moveTo(new LogPosition(1, 2)));
    assertThat(open().knowledge()).isEqualTo(CopyClaims.NONE);
    assertThat(world.await(disk.list())).as("a segment, a beginning and one fence").hasSize(3);
  }

  @Test
  void anUnknownFormatIsRefusedAndLeftAlone() {
    var bytes = ByteBuffer.wrap(LogFormat.encode(frame(1, 10)));
    bytes.put(LogFormat.HEADER_BYTES, (byte) 4);
    bytes.putInt(4, checksum(bytes.array(), LogFormat.HEADER_BYTES, bytes.limit()));
    bytes.putInt(8, checksum(bytes.array(), 0, 8));
    append(1, bytes.array());

    assertThatThrownBy(this::open).hasMessageContaining("format version 2");
    assertThat(world.await(disk.list())).hasSize(1);
  }
}
