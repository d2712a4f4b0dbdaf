package quillstone.model.schema;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import quillstone.model.cluster.NodeId;
import quillstone.model.schema.ControllerFolders.Folder;
import quillstone.model.schema.ControllerFolders.Past;

class ControllerFoldersTest {
  private static final NodeId A = new NodeId("a");
  private static final NodeId B = new NodeId("b");
  private static final NodeId C = new NodeId("c");

  private final ControllerFolders real =
      ControllerFolders.NONE
          .after(A, folder(1, 10))
          .after(B, folder(2, 20))
          .after(C, folder(3, 30));

  @Test
  void aCopyStaysInDoubtThroughItsRestartsAndReplacements() {
    ControllerFolders copy =
        real.after(A, folder(1, 11)).after(B, folder(2, 21)).after(C, folder(4, 41));

    assertThat(copy.after(A, folder(1, 11)).after(C, folder(4, 41)).moved())
        .containsExactly(A, B, C);
  }

  @Test
  void anEmptyFolderThatReportsFirstDoesNotSpeakForTheCopiedOnes() {
    ControllerFolders settled = real.after(A, folder(1, 10));
    for (NodeId empty : List.of(C, new NodeId("spare"))) {
      ControllerFolders copy = settled.after(empty, folder(4, 41)).after(A, folder(1, 11));

      assertThat(copy.after(empty, folder(4, 41)).moved()).containsExactly(A);
    }
  }

  @Test
  void aReplacementSpeaksForOthersOnceOneThatStayedHasSpoken() {
    ControllerFolders replaced = real.after(C, folder(4, 41)).after(B, folder(2, 20));

    assertThat(replaced.after(A, folder(1, 11)).after(C, folder(4, 41)).moved()).isEmpty();
  }

  @Test
  void controllersMayMoveOrBeReplacedOneAtATime() {
    ControllerFolders first = real.after(A, folder(1, 11)).after(B, folder(2, 20));
    ControllerFolders second = first.after(B, folder(2, 21)).after(A, folder(1, 11));

    assertThat(second.after(C, folder(4, 41)).moved()).isEmpty();
  }

  @Test
  void withAStandbyOfRelease06TheFoldersOwnFilesDecide() {
    ControllerFolders doubted =
        ControllerFolders.INHERITED
            .after(C, new Folder(4, 41, Past.NEW))
            .after(A, new Folder(1, 11, Past.COPIED))
            .after(C, new Folder(4, 41, Past.NEW));

    assertThat(doubted.after(B, new Folder(2, 21, Past.COPIED)).moved()).containsExactly(A, B);
    assertThat(doubted.after(B, new Folder(2, 20, Past.USED_HERE)).moved()).isEmpty();
    assertThat(ControllerFolders.NONE.after(A, new Folder(1, 11, Past.COPIED)).moved()).isEmpty();
  }

  private static Folder folder(long number, long place) {
    return new Folder(number, place, Past.USED_HERE);
  }
}
