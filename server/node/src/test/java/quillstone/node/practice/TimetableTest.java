package quillstone.node.practice;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import quillstone.testkit.KnownBug;

class TimetableTest {
  private static final long SECOND = 1_000_000_000;

  private Timetable timetable = new Timetable(Timetable.MOST_REQUESTS, new StandingBack(false));
  private double searches;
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
  void besideALoadItActsOnlyIfThatIsSlowAndCoresAreIdle() {
    workingCores = 3;
    idleCores = 10;
    pass(600);
    assertThat(timetable.mayBegin()).isFalse();

    workingCores = 0.8;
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
  void aNodeThatStartsAmidSearchesStandsBackAndPractisesBesideATrickleAndTheWrites() {
    StandingBack back = startAmidSearches();

    searches = 50;
    pass(60);

    assertThat(back.isActive()).isTrue();
    assertThat(timetable.mayBegin()).isTrue();
    pass(120);
    assertThat(back.isActive()).as("no rolling restart waits for ever").isFalse();
  }

  @Test
  void itServesLikeAnyOtherIfItsFellowsCannotSpareIt() {
    StandingBack back = startAmidSearches();

    pass(4);

    assertThat(back.isActive()).isFalse();
    searches = 50;
    pass(10);
    assertThat(back.isActive()).isFalse();
    assertThat(timetable.isFree()).isFalse();
  }

  @Test
  void aNodeThatStartedIdleYieldsToALaterBurstAndToWhatFollowsIt() {
    var back = new StandingBack(true);
    timetable = new Timetable(Timetable.MOST_REQUESTS, back);
    pass(10);

    searchedShare = 1;
    searches = 1000;
    pass(3);
    searches = 50;
    pass(3);

    assertThat(back.isActive()).isFalse();
    assertThat(timetable.isFree()).isFalse();
  }

  /** Each node of a cluster that restarts as one sees this, so none is spared by a warm fellow. */
  @Test
  @KnownBug("a-burst-of-searches-makes-every-practising-node-stand-back")
  void soDoesOneThatStartedJustBeforeABurst() {
    var back = new StandingBack(true);
    timetable = new Timetable(Timetable.MOST_REQUESTS, back);
    pass(2);

    searchedShare = 1;
    searches = 1000;
    pass(2);
    searches = 50;
    pass(30);

    assertThat(back.isActive()).as("it stands back, though it gets all its searches").isFalse();
  }

  /** The bug shows as a rate. This is its cause: the searches meet code that has never run. */
  @Test
  @KnownBug("searches-meet-code-that-is-not-yet-compiled")
  void aNodePractisesBeforeTheSearchesThatFollowAFastLoad() {
    workingCores = 3;
    idleCores = 10;

    assertThat(mayBeginWithin(600)).as("it may practise during ten minutes of load").isTrue();
  }

  /** Only a data node can stand back, since its fellows then take its searches. */
  @Test
  @KnownBug("searches-meet-code-that-is-not-yet-compiled")
  void aCoordinatorThatStartsAmidClientsPractises() {
    searchedShare = 1;
    searches = 1000;
    workingCores = 1;

    assertThat(mayBeginWithin(35)).as("it may practise while it is cold").isTrue();
  }

  private boolean mayBeginWithin(int seconds) {
    for (int i = 0; i < seconds && !timetable.mayBegin(); i++) {
      pass(1);
    }
    return timetable.mayBegin();
  }

  private StandingBack startAmidSearches() {
    var back = new StandingBack(true);
    timetable = new Timetable(Timetable.MOST_REQUESTS, back);
    pass(1);
    assertThat(back.isActive()).as("with no searches there is nothing to be spared").isFalse();
    searchedShare = 1;
    searches = 1000;
    workingCores = 2;
    idleCores = 0;
    pass(1);
    assertThat(back.isActive()).isTrue();
    assertThat(timetable.isFree()).isFalse();
    return back;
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
    pass(14);
    assertThat(timetable.isOver()).isFalse();

    compilingShare = 0.1;
    pass(12);
    assertThat(timetable.isOver()).isTrue();
  }

  @Test
  void itEndsThoughTheCompilersNeverRest() {
    timetable.begin();
    requestsPerSecond = 3000;
    pass(24);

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
              searches,
              (long) (compilingShare * SECOND),
              requests));
    }
  }
}
