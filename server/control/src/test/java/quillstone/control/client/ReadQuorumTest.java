package quillstone.control.client;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.control.log.Standing.Rank.FOLLOWER;
import static quillstone.control.log.Standing.Rank.LEADER;

import org.junit.jupiter.api.Test;
import quillstone.control.log.Standing;

class ReadQuorumTest {
  private static final long NONE = Long.MAX_VALUE;

  @Test
  void aLeaderAloneProvesNothing() {
    assertThat(target(3, new Standing(LEADER, 2, 10))).isEqualTo(NONE);
    assertThat(target(3, new Standing(LEADER, 2, 10), Standing.UNSURE)).isEqualTo(NONE);
  }

  @Test
  void twoFollowersNeedNoLeader() {
    assertThat(target(3, new Standing(FOLLOWER, 2, 9), new Standing(FOLLOWER, 2, 11)))
        .isEqualTo(11);
  }

  @Test
  void aConfirmedLeaderSparesTheWaitForEntriesInFlight() {
    assertThat(target(3, new Standing(FOLLOWER, 2, 11), new Standing(LEADER, 2, 10))).isEqualTo(10);
  }

  @Test
  void aDeposedLeaderCountsOnlyAsOneOfAMajority() {
    assertThat(target(3, new Standing(LEADER, 2, 10), new Standing(FOLLOWER, 3, 14))).isEqualTo(14);
  }

  @Test
  void aTailThatWillNeverCommitIsOutvoted() {
    var stray = new Standing(FOLLOWER, 2, 50);
    var follower = new Standing(FOLLOWER, 3, 12);

    assertThat(target(3, stray, follower, follower)).isEqualTo(12);
  }

  @Test
  void fiveControllersNeedThreeAnswers() {
    var leader = new Standing(LEADER, 2, 10);
    var follower = new Standing(FOLLOWER, 2, 10);

    assertThat(target(5, leader, follower)).isEqualTo(NONE);
    assertThat(target(5, leader, follower, new Standing(FOLLOWER, 3, 15))).isEqualTo(15);
  }

  private static long target(int controllers, Standing... answers) {
    var quorum = new ReadQuorum(controllers);
    for (int i = 0; i < answers.length; i++) {
      quorum.add(i, answers[i]);
    }
    return quorum.target();
  }
}
