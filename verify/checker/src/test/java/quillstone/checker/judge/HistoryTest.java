package quillstone.checker.judge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static quillstone.checker.judge.Story.put;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quillstone.checker.history.Event;
import quillstone.checker.history.HistoryFile;
import quillstone.checker.history.Promise;
import quillstone.checker.history.Recorder;
import quillstone.checker.load.Remains;

class HistoryTest {
  private final Story story = new Story();
  private final Judge judge = new Judge(_ -> {});

  @Test
  void aRecordedHistoryIsReadBackAndPasses(@TempDir Path dir) throws IOException {
    for (int number = 1; number < 200; number++) {
      story.write(put(number), 200);
      story.find(put(number));
      story.get(put(number));
    }
    try (var file = new HistoryFile(dir.resolve("history"));
        var recorder = new Recorder(List.of(file, judge))) {
      story.events.forEach(recorder);
    }
    var read = new ArrayList<Event>();
    assertThat(HistoryFile.read(dir.resolve("history"), read::add)).isTrue();

    assertThat(read).isEqualTo(story.events);
    assertThat(judge.conclude()).isTrue();
  }

  @Test
  void aHistoryThatWasCutOffIsReadUpToThere(@TempDir Path dir) throws IOException {
    for (int number = 1; number < 2000; number++) {
      story.write(put(number), 200);
    }
    Path path = dir.resolve("history");
    try (var file = new HistoryFile(path)) {
      story.events.forEach(file);
    }
    byte[] whole = Files.readAllBytes(path);

    for (int length : List.of(0, 5, whole.length / 3, whole.length / 2, whole.length - 1)) {
      Files.write(path, Arrays.copyOf(whole, length));
      var read = new ArrayList<Event>();
      assertThat(HistoryFile.read(path, read::add)).isFalse();
      assertThat(read).isEqualTo(story.events.subList(0, read.size()));
      assertThat(read.isEmpty()).isEqualTo(length <= 5);
    }
  }

  @Test
  void aLogMayHaveAnIdButNoWord(@TempDir Path dir) throws IOException {
    Path log = Files.writeString(dir.resolve("log"), "a put of qtag-200000001 failed\n");
    Remains.searchLog(log, "qtag", story.events::add);
    var later = new ArrayList<Event>();
    Remains.searchLog(Files.writeString(log, "slow: body:qtag8x3\n"), "qtag", later::add);
    story.breaks(Promise.NO_TEXT_IN_LOGS, () -> story.events.addAll(later));
  }

  @Test
  void aHistoryWithoutAnswersDoesNotPass() {
    story.events.forEach(judge);
    assertThat(judge.conclude()).isFalse();
  }

  @Test
  void aJudgeThatFailsEndsTheRun() {
    var recorder = new Recorder(List.of(judge));
    recorder.accept(new Event.Header(Event.Header.FORMAT + 1, "q", 64, 2, 1, /* local= */ true));
    assertThatThrownBy(recorder::close).hasMessageContaining("format 3");
  }

  @Test
  void aStuckClusterBreaksAPromise() {
    story.breaks(Promise.PROGRESS, () -> story.events.add(new Event.Stuck("still red")));
  }

  @Test
  void aGarbledAnswerBreaksAPromise() {
    story.breaks(Promise.WELL_FORMED, () -> story.events.add(new Event.Garbled(1, "not JSON", "")));
  }

  @Test
  void aRequestMayHangOnlyAtANodeThatIsStruckMeanwhile() {
    long excused = story.send(put(1));
    story.events.add(new Event.Phase("pause", 0, List.of("n1"), List.of()));
    story.events.add(Event.Phase.of("healing"));
    story.events.add(new Event.Written(excused, 30_000_000, List.of(Event.NO_REPLY)));
    story.write(put(2), Event.NO_REPLY);
    long id = story.send(put(3));
    story.breaks(
        Promise.NO_REQUEST_HANGS,
        () -> story.events.add(new Event.Written(id, 30_000_000, List.of(Event.NO_REPLY))));
  }

  @Test
  void badInputMustGetA400() {
    story.events.add(new Event.Mistaken("BAD_DATE", 400, 1, "not a date"));
    story.events.add(new Event.Mistaken("BAD_DATE", 503, 1, "starting"));
    story.breaks(
        Promise.BAD_INPUT, () -> story.events.add(new Event.Mistaken("BAD_DATE", 500, 1, "oops")));
  }

  @Test
  void a400MustSayWhy() {
    story.breaks(
        Promise.BAD_INPUT, () -> story.events.add(new Event.Mistaken("BAD_DATE", 400, 1, "")));
  }
}
