package quillstone.node.practice;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TimetableTest {
  private static final long SECOND = 1_000_000_000;

  private final Timetable timetable = new Timetable(Timetable.MOST_REQUESTS);
  private double workingCores;
  private double idleCores = 4;
  private double searchedShare;
  private double compilingShare = 1;
  private double practisingCores;
  private long requestsPerSecond;
  private long requests;

  @Test
  void anIdleNodeBeginsEvenOnABusyMachine() {
    idleCores = 0;
    pass(3);

    assertThat(timetable.mayBegin()).isTrue();
  }

  @Test
  void besideALoadItTakesOnlyCoresThatAreIdle() {
    workingCores = 3;
    idleCores = 1;
    pass(600);
    assertThat(timetable.mayBegin()).isFalse();

    idleCores = 2;
    pass(3);
    assertThat(timetable.mayBegin()).isTrue();

    idleCores = 1;
    pass(1);
    assertThat(timetable.isFree()).isFalse();
  }

  @Test
  void clientsHoldItUpHoweverManyCoresAreIdleAndThenEndIt() {
    timetable.begin();
    searchedShare = 1;
    workingCores = 1;
    pass(1);
    assertThat(timetable.isFree()).isFalse();
    assertThat(timetable.mustEnd()).isFalse();

    pass(10);
    assertThat(timetable.mustEnd()).as("its memory is given back").isTrue();
    timetable.end();
    assertThat(timetable.isOver()).as("they may go again while it is cold").isFalse();

    pass(110);
    assertThat(timetable.isOver()).isTrue();
  }

  @Test
  void aLoadBalancersChecksDoNotHoldItUp() {
    searchedShare = 0.2;
    pass(3);

    assertThat(timetable.mayBegin()).isTrue();
  }

  @Test
  void itEndsWhenTheCompilersRestButNotBeforeTheyHaveSeenEnough() {
    timetable.begin();
    requestsPerSecond = 1000;
    compilingShare = 0;
    pass(40);
    assertThat(timetable.isOver()).isFalse();

    compilingShare = 1;
    pass(32);
    assertThat(timetable.isOver()).isFalse();

    compilingShare = 0.1;
    pass(12);
    assertThat(timetable.isOver()).isTrue();
  }

  @Test
  void itEndsThoughTheCompilersNeverRest() {
    timetable.begin();
    requestsPerSecond = 3000;
    pass(34);

    assertThat(timetable.isOver()).isTrue();
  }

  @Test
  void itEndsThoughNoRequestIsAnswered() {
    timetable.begin();
    pass(300);

    assertThat(timetable.isOver()).isTrue();
  }

  @Test
  void itEndsThoughEverySessionIsCutShort() {
    for (int i = 0; i < 6; i++) {
      timetable.begin();
      timetable.end();
    }

    assertThat(timetable.isOver()).isTrue();
  }

  @Test
  void itSlowsDownOnlyWhileItStarvesTheCompilers() {
    practisingCores = 2;
    pass(10);
    assertThat(timetable.gapNanos()).isZero();

    idleCores = 0;
    pass(10);
    assertThat(timetable.gapNanos()).isGreaterThan(1_000_000);

    compilingShare = 0.2;
    pass(60);
    assertThat(timetable.gapNanos()).isZero();
  }

  private void pass(int seconds) {
    for (int i = 0; i < seconds; i++) {
      requests += requestsPerSecond;
      timetable.note(
          new Timetable.Reading(
              SECOND,
              workingCores,
              practisingCores,
              /* compilingCores= */ compilingShare,
              idleCores,
              searchedShare,
              (long) (compilingShare * SECOND),
              requests));
    }
  }
}
