package quillstone.model.schema;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import quillstone.model.cluster.NodeId;
import quillstone.model.schema.ControllerFolders.Folder;
import quillstone.model.schema.ControllerFolders.Past;

class BranchTest {
  private static final List<NodeId> ALL =
      List.of(new NodeId("a"), new NodeId("b"), new NodeId("c"));

  private final Branch real = at(Branch.ORIGINAL, 100, 0, 1, 2, 0);

  @Test
  void eachCopyHasAMarkOfItsOwnFromItsFirstControllerOn() {
    long first = at(real, 200, 0).mark();
    Branch copy = at(real, 200, 0, 1, 2);

    assertThat(real.mark()).isEqualTo(Branch.UNMARKED);
    assertThat(copy.mark()).isEqualTo(first);
    assertThat(List.of(real.mark(), first, at(real, 300, 0).mark(), at(copy, 400, 0).mark()))
        .doesNotHaveDuplicates();
  }

  @Test
  void soHasACopyOfACopyWhoseLastControllerNeverStarted() {
    Branch copy = at(real, 200, 0, 1);

    assertThat(at(copy, 300, 1).mark()).isNotIn(copy.mark(), real.mark());
  }

  @Test
  void oneControllersMoveChangesNoMarkOnceAnotherHasSpoken() {
    Branch moved = at(real, 200, 0, 1, 2);

    assertThat(at(at(real, 300, 0), 100, 1).mark()).isEqualTo(Branch.UNMARKED);
    assertThat(at(at(moved, 300, 0), 200, 1).mark()).isEqualTo(moved.mark());
  }

  /** After these controllers have each reported their folder from this site. */
  private static Branch at(Branch before, long site, int... controllers) {
    Branch branch = before;
    for (int each : controllers) {
      branch = branch.after(ALL.get(each), new Folder(each, site + 2L * each, Past.USED_HERE), ALL);
    }
    return branch;
  }
}
