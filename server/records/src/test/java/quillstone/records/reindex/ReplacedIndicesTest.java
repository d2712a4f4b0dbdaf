package quillstone.records.reindex;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.HOURS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import quillstone.control.state.CollectionCommand;
import quillstone.control.state.ReplacedIndices;
import quillstone.control.status.Vitals;
import quillstone.model.cluster.FeatureVersion;
import quillstone.model.schema.Alias;
import quillstone.model.schema.CollectionEntry;

class ReplacedIndicesTest {
  private final ModelCluster cluster = new ModelCluster();
  private final ReplacedIndices replaced = new ReplacedIndices();
  private final int old = cluster.create("cases", "live");
  private Vitals vitals = Vitals.UNKNOWN;

  @Test
  void oneThatHasNoCopyIsKeptShutInItsLineageForADay() {
    int next = reload(old, "cases-2");

    CollectionEntry kept = requireNonNull(cluster.catalog().ownerOf(old));
    assertThat(kept.name()).isEqualTo("replaced-" + old + "-cases");
    assertThat(kept.shut()).isTrue();
    assertThat(kept.aliases()).isEmpty();
    assertThat(kept.lineage()).isEqualTo(requireNonNull(cluster.catalog().ownerOf(next)).lineage());
    assertThat(dueAtHour(0)).isNull();
    assertThat(dueAtHour(23)).isNull();
    assertThat(dueAtHour(24)).isEqualTo(kept);

    cluster.give(CollectionCommand.Rename.deleting(List.of(old)));
    assertThat(cluster.catalog().ownerOf(old)).isNull();
  }

  @Test
  void oneThatHasBeenOpenedStays() {
    reload(old, "cases-2");
    assertThat(dueAtHour(0)).isNull();
    cluster.give(new CollectionCommand.Shut(List.of(old), false));
    cluster.give(new CollectionCommand.Shut(List.of(old), true));

    assertThat(dueAtHour(48)).isNull();
    assertThat(dueAtHour(96)).isNull();
  }

  @Test
  void itMakesWayWhenADiskIsShortOfRoom() {
    reload(old, "cases-2");
    vitals = new Vitals(0, true, 0, -1, 0);

    assertThat(requireNonNull(dueAtHour(0)).id()).isEqualTo(old);
  }

  @Test
  void frequentReloadsKeepOnlyTheLastThree() {
    int serving = reload(reload(reload(old, "cases-2"), "cases-3"), "cases-4");
    assertThat(dueAtHour(0)).isNull();

    reload(serving, "cases-5");
    assertThat(requireNonNull(dueAtHour(1)).id()).isEqualTo(old);
  }

  @Test
  void oneThatHasAWholeCopyGoesAtOnce() {
    int copy = cluster.create("cases-2");
    cluster.reindex(old, copy);

    cluster.change(new Alias.RemoveIndex(old), new Alias.Add(copy, "live", "", null));

    assertThat(cluster.catalog().ownerOf(old)).isNull();
  }

  @Test
  void soDoesAnyUntilAllNodesCanKeepIt() {
    var earlier = new ModelCluster(FeatureVersion.REPLACED_INDICES - 1);
    int first = earlier.create("cases", "live");

    earlier.change(
        new Alias.RemoveIndex(first), new Alias.Add(earlier.create("cases-2"), "live", "", null));

    assertThat(earlier.catalog().ownerOf(first)).isNull();
  }

  private int reload(int serving, String name) {
    int next = cluster.create(name);
    cluster.change(new Alias.RemoveIndex(serving), new Alias.Add(next, "live", "", null));
    return next;
  }

  private @Nullable CollectionEntry dueAtHour(int hour) {
    return replaced.due(cluster.ledger(), _ -> vitals, HOURS.toNanos(hour));
  }
}
