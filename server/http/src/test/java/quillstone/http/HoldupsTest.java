package quillstone.http;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import org.junit.jupiter.api.Test;

class HoldupsTest {
  private long nowNanos;
  private long unreadNanos;
  private final PauseWatch pauses = new PauseWatch(0);
  private final Holdups holdups = new Holdups(pauses, () -> nowNanos, () -> nowNanos - unreadNanos);
  private final EmbeddedChannel channel = new EmbeddedChannel(holdups);

  @Test
  void pausesWaitsAndGapsAddUpButSteadySendingDoesNot() {
    pause(30);
    idle(5);
    send(20);
    read();
    pause(2);
    send(20);
    read();
    idle(3);
    read();
    leaveUnread(SECONDS.toNanos(1));

    assertThat(silentSecondsAfterLastRead()).isEqualTo(6);
  }

  @Test
  void aRequestThatComesJustAfterAPauseMayHaveWaitedThroughIt() {
    pause(8);
    idle(1);
    send(20);

    assertThat(silentSecondsAfterLastRead()).isEqualTo(9);
  }

  @Test
  void aRequestCannotHaveWaitedThroughPausesThatTheNodeHasSinceCaughtUpWith() {
    for (int i = 0; i < 20; i++) {
      pause(2);
      idle(1);
    }
    pause(2);

    assertThat(silentSecondsAfterLastRead()).isEqualTo(5);
  }

  @Test
  void aRequestMayHaveWaitedThroughEveryPauseOfARunThatLeftNoTimeToCatchUp() {
    for (int i = 0; i < 10; i++) {
      pause(2);
    }

    assertThat(silentSecondsAfterLastRead()).isEqualTo(20);
  }

  @Test
  void aRequestWaitsForTheHandshakeThatWasHeldUp() {
    pause(8);
    read();
    idle(3);
    read();
    holdups.noteHandshake();

    assertThat(silentSecondsAfterLastRead()).isEqualTo(11);
  }

  @Test
  void anIdleConnectionHoldsNothingUp() {
    pause(8);
    read();
    holdups.noteHandshake();
    idle(20);
    assertThat(silentSecondsAfterLastRead()).isZero();

    idle(20);
    assertThat(silentSecondsAfterLastRead()).isZero();
  }

  @Test
  void aHandshakeThatIsReadLongAfterAPauseHasWaitedThroughIt() {
    pause(8);
    readAfter(3);
    readAfter(1);
    holdups.noteHandshake();
    readAfter(3);

    assertThat(silentSecondsAfterLastRead()).isEqualTo(15);
  }

  @Test
  void aBusyProxyMayBeSlowToSendTheRequestThatWaitedForItsHandshake() {
    pause(14);
    read();
    holdups.noteHandshake();
    idle(5);

    assertThat(silentSecondsAfterLastRead()).isEqualTo(19);
  }

  @Test
  void eachRequestOfAPipelineInheritsEveryWaitOfThoseBeforeIt() {
    pipeline();
    for (int seconds : new int[] {4, 5, 6}) {
      leaveUnread(SECONDS.toNanos(seconds));
      read();
      holdups.noteEnd();
    }

    assertThat(silentSecondsAfterLastRead()).isEqualTo(15);
  }

  @Test
  void briefStopsAddUpSinceTheSenderMayNeverHaveCaughtUp() {
    pipeline();
    for (int stop = 0; stop < 30; stop++) {
      leaveUnread(PauseWatch.TICK_NANOS);
      read();
      holdups.noteEnd();
    }

    assertThat(silentSecondsAfterLastRead()).isEqualTo(15);
  }

  /** A slow link leaves the socket empty between any two packets. */
  @Test
  void aPipelineThatKeepsComingAfterAPauseIsAsOldAsThePause() {
    pipeline();
    pause(12);
    for (int i = 0; i < 5; i++) {
      send(2);
      read();
      holdups.noteEnd();
    }

    assertThat(silentSecondsAfterLastRead()).isEqualTo(12);
  }

  @Test
  void waitingForTheNextRequestOfAPipelineMakesUpForItsHoldups() {
    pipeline();
    leaveUnread(SECONDS.toNanos(10));
    idle(4);
    assertThat(silentSecondsAfterLastRead()).isEqualTo(6);

    idle(6);
    assertThat(silentSecondsAfterLastRead()).isZero();
  }

  @Test
  void aClientThatWaitsForEachAnswerInheritsNothing() {
    read();
    leaveUnread(SECONDS.toNanos(10));
    assertThat(silentSecondsAfterLastRead()).isEqualTo(10);

    assertThat(silentSecondsAfterLastRead()).isZero();
  }

  @Test
  void aSecondRequestInOneReadShowsAPipeline() {
    read();
    leaveUnread(SECONDS.toNanos(10));
    assertThat(silentSecondsAfterLastRead()).isEqualTo(10);
    holdups.noteHead();
    holdups.noteEnd();

    assertThat(silentSecondsAfterLastRead()).isEqualTo(10);
  }

  private void pipeline() {
    read();
    holdups.noteEnd();
    holdups.noteOwingAnswer(true);
    read();
    holdups.noteEnd();
    holdups.noteOwingAnswer(false);
  }

  private void leaveUnread(long nanos) {
    holdups.noteReading(false);
    for (long left = nanos; left > 0; left -= PauseWatch.TICK_NANOS) {
      pauses.tick(nowNanos += PauseWatch.TICK_NANOS);
    }
    holdups.noteReading(true);
  }

  /** Reads bytes that have lain in the socket for so long, while the loop was busy. */
  private void readAfter(int seconds) {
    idle(seconds);
    unreadNanos = SECONDS.toNanos(seconds);
    read();
    unreadNanos = 0;
  }

  private long silentSecondsAfterLastRead() {
    read();
    holdups.noteEnd();
    return NANOSECONDS.toSeconds(nowNanos - holdups.sinceNanos());
  }

  private void read() {
    channel.writeInbound("bytes");
  }

  private void send(int seconds) {
    for (int i = 0; i < seconds; i++) {
      read();
      idle(1);
    }
  }

  private void pause(int seconds) {
    pauses.tick(nowNanos += SECONDS.toNanos(seconds));
  }

  private void idle(int seconds) {
    for (int tick = 0; tick < 2 * seconds; tick++) {
      pauses.tick(nowNanos += PauseWatch.TICK_NANOS);
    }
  }
}
