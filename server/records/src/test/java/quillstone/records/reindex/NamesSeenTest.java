package quillstone.records.reindex;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import quillstone.control.state.CollectionCommand;
import quillstone.control.state.CollectionCommand.Rename;
import quillstone.control.state.NamesSeen;
import quillstone.model.schema.Alias;

/** Another change comes between the reading of a request and its command. */
class NamesSeenTest {
  private final ModelCluster cluster = new ModelCluster();
  private final int a = cluster.create("a", "live");
  private final int b = cluster.create("b");
  private final int c = cluster.create("c");

  @Test
  void noIndexIsDeletedThatHasGainedAnAlias() {
    Rename cleanup = read(new Alias.RemoveIndex(b));
    cluster.change(new Alias.Remove(a, "live"), add(b, "live"));

    assertThatThrownBy(() -> cluster.give(cleanup)).hasMessage(CollectionCommand.OVERTAKEN);
  }

  @Test
  void theLaterOfTwoMovesDoesNotAddItsIndexBesideTheOther() {
    Rename late = read(new Alias.Remove(a, "live"), add(c, "live"));
    cluster.change(new Alias.Remove(a, "live"), add(b, "live"));

    assertThatThrownBy(() -> cluster.give(late)).hasMessage(CollectionCommand.OVERTAKEN);
  }

  @Test
  void changesThatDoNotBearOnEachOtherAllPass() {
    cluster.change(add(b, "all"), add(c, "all"));
    List<Rename> together =
        List.of(read(add(a, "all")), read(new Alias.RemoveIndex(b)), read(add(c, "other")));

    together.forEach(cluster::give);

    assertThat(cluster.catalog().withAlias("all")).hasSize(2);
  }

  private Rename read(Alias.Action... given) {
    List<Alias.Action> actions = List.of(given);
    return new Rename(actions, true, false, List.of(), NamesSeen.of(actions, cluster.catalog()));
  }

  private static Alias.Add add(int index, String alias) {
    return new Alias.Add(index, alias, "", null);
  }
}
