package quillstone.records.reindex;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import quillstone.control.state.CollectionCommand;
import quillstone.http.ApiException;
import quillstone.model.document.Version;
import quillstone.model.schema.Alias;
import quillstone.model.schema.CollectionEntry;

/** Each request is refused, or leaves the alias with every write that was made through it. */
class RandomOperatorTest {
  private static final String NAME = "live";
  private static final int INDICES = 4;
  private static final int SEEDS = Integer.getInteger("seeds", 4000);

  private boolean varied;
  private boolean tangled;
  private boolean unsettled;
  private int movesWithWrites;

  @Test
  void noSequenceOfRequestsLosesAWrite() {
    IntStream.range(0, SEEDS).forEach(seed -> new Sequence(seed).run());
    assertThat(movesWithWrites).as("moves between copies that passed").isGreaterThan(SEEDS / 2);
  }

  @Test
  void norWithUpdatesAndExternalVersions() {
    varied = true;
    IntStream.range(0, SEEDS).forEach(seed -> new Sequence(seed).run());
    assertThat(movesWithWrites).as("moves between copies that passed").isGreaterThan(SEEDS / 3);
  }

  @Test
  void norWithTradesGuestsAndSwapsThatDieOnceTheyHaveCaughtUp() {
    tangled = true;
    IntStream.range(0, SEEDS).forEach(seed -> new Sequence(seed).run());
    assertThat(movesWithWrites).as("moves between copies that passed").isGreaterThan(SEEDS / 3);
  }

  @Test
  void norWithNoopsAndReadsThatStoreAgain() {
    unsettled = true;
    IntStream.range(0, SEEDS).forEach(seed -> new Sequence(seed).run());
    assertThat(movesWithWrites).as("moves between copies that passed").isGreaterThan(SEEDS / 3);
  }

  /** It keeps its own account of which indices are copies of each other. */
  private final class Sequence {
    private final ModelCluster cluster = new ModelCluster();
    private final SplittableRandom random;
    private final SplittableRandom variety;
    private final int[] ids = new int[INDICES];
    private final Map<Integer, Integer> families = new TreeMap<>();
    private final List<String> story = new ArrayList<>();

    /** An empty text is a delete. */
    private final Map<String, String> written = new TreeMap<>();

    private int serving;

    Sequence(int seed) {
      random = new SplittableRandom(seed);
      variety = new SplittableRandom(~seed);
      story.add("seed " + seed);
      for (int i = 0; i < INDICES; i++) {
        ids[i] = cluster.create("i" + i);
      }
      serving = ids[0];
      cluster.change(add(serving, null));
    }

    void run() {
      for (int step = 0; step < 40; step++) {
        if (writeIndex() >= 0 && (step == 0 || random.nextBoolean())) {
          String id = "d" + random.nextInt(3);
          String text = random.nextInt(3) == 0 ? "" : "t" + step;
          story.add("write %s=%s in %d".formatted(id, text, serving));
          switch (text.isEmpty() || !varied ? 0 : variety.nextInt(3)) {
            case 0 -> cluster.write(serving, id, text.isEmpty() ? null : text);
            case 1 -> cluster.update(serving, id, text);
            default -> cluster.feed(serving, id, text, step + 1);
          }
          written.put(id, text);
        }
        if (varied && variety.nextInt(16) == 0) {
          int index = ids[variety.nextInt(INDICES)];
          story.add("update by query " + index);
          cluster.updateByQuery(index);
        }
        if (unsettled) {
          unsettle();
        }
        try {
          operate();
        } catch (ApiException | IllegalArgumentException refusal) {
          story.add("  refused: " + refusal.getMessage());
        }
        check();
      }
    }

    private void unsettle() {
      int index = ids[variety.nextInt(INDICES)];
      String id = storeAgain(index);
      String text = cluster.texts(index).get(id);
      if (index == writeIndex() && text != null) {
        written.put(id, text); // A noop.
      }
    }

    private String storeAgain(int index) {
      String id = "d" + variety.nextInt(3);
      if (!cluster.read(index, id).version().equals(Version.NONE)) {
        story.add("store %s again in %d".formatted(id, index));
        cluster.storeAgain(index, id);
      }
      return id;
    }

    private void operate() {
      int place = random.nextInt(INDICES);
      int to = ids[place];
      int other = ids[(place + 1 + random.nextInt(INDICES - 1)) % INDICES];
      int from =
          to != serving && cluster.catalog().isListed(serving) && random.nextBoolean()
              ? serving
              : other;
      switch (random.nextInt(tangled ? 22 : 16)) {
        case 0, 1, 2, 3, 4, 5 ->
            reindex(
                random.nextInt(5) == 0 ? new TreeSet<>(List.of(from, other)) : Set.of(from), to);
        case 6, 7, 8 -> change(new Alias.Remove(from, NAME), add(to, null));
        case 9 -> change(new Alias.Remove(from, NAME));
        case 10 -> change(add(to, random.nextBoolean() ? true : null));
        case 11 -> change(add(from, false), add(to, true));
        case 12 -> replace(place, other);
        case 13 -> change(new Alias.Remove(from, "other"), new Alias.Add(to, "other", "", null));
        case 14 -> {
          story.add("join %d %d".formatted(from, to));
          cluster.give(new CollectionCommand.Join(List.of(from, to)));
        }
        case 16, 17, 18 ->
            change(
                new Alias.Remove(from, NAME),
                add(to, null),
                new Alias.Remove(to, "other"),
                new Alias.Add(from, "other", "", null));
        case 19 -> change(new Alias.Add(to, "other", "", null));
        case 20 -> change(new Alias.Remove(from, NAME), add(to, true), add(other, false));
        case 21 -> {
          story.add("swap %d to %d, and die".formatted(from, to));
          var _ = cluster.prepare(List.of(new Alias.Remove(from, NAME), add(to, null)), true);
        }
        default -> {
          story.add("force %d to %d".formatted(from, to));
          cluster.force(new Alias.Remove(from, NAME), add(to, null));
          written.clear();
        }
      }
    }

    private void reindex(Set<Integer> sources, int target) {
      long selection = random.nextInt(4) == 0 ? 1 : 0;
      var mode = random.nextInt(5) == 0 ? ReindexRule.Mode.CREATE : ReindexRule.Mode.INTERNAL;
      boolean dies = random.nextInt(8) == 0;
      story.add(
          "reindex %s to %d: %d %s, dies: %b".formatted(sources, target, selection, mode, dies));
      var begun = cluster.begin(List.copyOf(sources), target, selection);
      for (int source : sources) {
        int joined = familyOf(source);
        int kept = familyOf(target);
        families.replaceAll((_, family) -> family == joined ? kept : family);
      }
      if (unsettled && variety.nextBoolean()) {
        storeAgain(target);
      }
      if (!dies) {
        cluster.finish(begun, mode, true);
      }
    }

    private void replace(int place, int heir) {
      if (random.nextBoolean()) {
        story.add("delete " + ids[place]);
        cluster.delete(ids[place]);
      } else {
        change(new Alias.RemoveIndex(ids[place]), add(heir, null));
      }
      boolean templated = random.nextInt(3) == 0;
      ids[place] = templated ? cluster.create("i" + place, NAME) : cluster.create("i" + place);
      story.add("create %d, with the alias: %b".formatted(ids[place], templated));
    }

    private void change(Alias.Action... actions) {
      story.add(List.of(actions).toString());
      cluster.change(actions);
    }

    private void check() {
      int now = writeIndex();
      List<CollectionEntry> holders = cluster.catalog().withAlias(NAME);
      if (!holders.isEmpty()
          && holders.stream()
              .filter(holder -> now < 0 || holder.id() == now)
              .noneMatch(holder -> familyOf(holder.id()) == familyOf(serving))) {
        written.clear(); // A rollover.
      }
      if (tangled) {
        // A delete reaches one index, and the alias goes on showing what an unrelated one has.
        holders.stream()
            .filter(holder -> familyOf(holder.id()) != familyOf(serving))
            .flatMap(holder -> cluster.texts(holder.id()).keySet().stream())
            .forEach(id -> written.remove(id, ""));
      }
      if (now < 0) {
        requireShownByAny(holders);
        return;
      }
      movesWithWrites += now != serving && !written.isEmpty() ? 1 : 0;
      serving = now;
      Map<String, String> shown = cluster.texts(now);
      written.forEach(
          (id, text) ->
              assertThat(shown.getOrDefault(id, ""))
                  .as(() -> id + " after " + String.join("\n", story))
                  .isEqualTo(text));
    }

    /** A name with no write index is still searched. */
    private void requireShownByAny(List<CollectionEntry> holders) {
      written.forEach(
          (id, text) ->
              assertThat(
                      holders.stream().map(each -> cluster.texts(each.id()).getOrDefault(id, "")))
                  .as(() -> id + " after " + String.join("\n", story))
                  .matches(shown -> shown.isEmpty() || shown.contains(text)));
    }

    private int writeIndex() {
      List<CollectionEntry> holders = cluster.catalog().withAlias(NAME);
      for (CollectionEntry holder : holders) {
        Boolean chosen = requireNonNull(holder.aliases().get(NAME)).writeIndex();
        if (chosen == null ? holders.size() == 1 : chosen) {
          return holder.id();
        }
      }
      return -1;
    }

    private int familyOf(int id) {
      return families.computeIfAbsent(id, own -> own);
    }
  }

  private static Alias.Action add(int index, @Nullable Boolean writes) {
    return new Alias.Add(index, NAME, "", writes);
  }
}
