package quillstone.model.schema;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import quillstone.model.cluster.NodeId;
import quillstone.model.schema.ControllerFolders.Folder;

class ControllerFoldersTest {
  private static final NodeId A = new NodeId("a");
  private static final NodeId B = new NodeId("b");
  private static final NodeId C = new NodeId("c");

  private final ControllerFolders real =
      ControllerFolders.NONE
          .after(A, new Folder(1, 10))
          .after(B, new Folder(2, 20))
          .after(C, new Folder(3, 30));

  @Test
  void aCopyStaysInDoubtThroughItsRestartsAndReplacements() {
    ControllerFolders copy =
        real.after(A, new Folder(1, 11)).after(B, new Folder(2, 21)).after(C, new Folder(4, 41));

    assertThat(copy.after(A, new Folder(1, 11)).after(C, new Folder(4, 41)).moved())
        .containsExactly(A, B, C);
  }

  @Test
  void anEmptyFolderThatReportsFirstDoesNotSpeakForTheCopiedOnes() {
    ControllerFolders settled = real.after(A, new Folder(1, 10));
    for (NodeId empty : List.of(C, new NodeId("spare"))) {
      ControllerFolders copy = settled.after(empty, new Folder(4, 41)).after(A, new Folder(1, 11));

      assertThat(copy.after(empty, new Folder(4, 41)).moved()).containsExactly(A);
    }
  }

  @Test
  void aReplacementSpeaksForOthersOnceOneThatStayedHasSpoken() {
    ControllerFolders replaced = real.after(C, new Folder(4, 41)).after(B, new Folder(2, 20));

    assertThat(replaced.after(A, new Folder(1, 11)).after(C, new Folder(4, 41)).moved()).isEmpty();
  }

  @Test
  void controllersMayMoveOrBeReplacedOneAtATime() {
    ControllerFolders first = real.after(A, new Folder(1, 11)).after(B, new Folder(2, 20));
    ControllerFolders second = first.after(B, new Folder(2, 21)).after(A, new Folder(1, 11));

    assertThat(second.after(C, new Folder(4, 41)).moved()).isEmpty();
  }
}
