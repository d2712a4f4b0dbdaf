package quillstone.system;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.system.harness.Program.quillstone;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quillstone.system.harness.Http;
import quillstone.system.harness.JsonCalls;
import quillstone.system.harness.Program;
import quillstone.system.harness.RunningCluster;

/**
 * Random backups, restores, joins and deletions on two clusters, whose indices all use the same
 * names and ids. After each step every index must serve exactly what a model says: nothing that its
 * lineage has taken down, and everything else. {@code -Dseeds} and {@code -Dseed} give it more.
 */
class LineageSequencesTest {
  private static final int STEPS = 60;
  private static final List<String> IDS = List.of("1", "2", "3", "4", "5", "6");

  @TempDir Path folder;

  /** One cluster's lineage. Its history has a number for each index that it has had, anywhere. */
  private static final class Lineage {
    final Set<Integer> history = new TreeSet<>();
    final Set<String> takenDown = new TreeSet<>();
  }

  /**
   * One cluster.
   *
   * @param lineages by present or former name
   * @param stored the ids that were written to each present index
   */
  private record Site(
      RunningCluster cluster, Map<String, Lineage> lineages, Map<String, Set<String>> stored) {
    Site(RunningCluster cluster) {
      this(cluster, new TreeMap<>(), new TreeMap<>());
    }

    Lineage lineageOf(String name) {
      return requireNonNull(lineages.get(name));
    }

    Set<String> served(String name) {
      var ids = new TreeSet<>(requireNonNull(stored.get(name)));
      ids.removeAll(lineageOf(name).takenDown);
      return ids;
    }

    boolean hasEnded(Lineage lineage) {
      return lineage.takenDown.isEmpty()
          && stored.keySet().stream().noneMatch(name -> lineageOf(name).equals(lineage));
    }

    boolean wouldLoseByJoining(List<Lineage> some) {
      return stored.keySet().stream()
          .filter(name -> some.contains(lineageOf(name)))
          .anyMatch(
              name ->
                  some.stream()
                      .anyMatch(each -> !Collections.disjoint(each.takenDown, served(name))));
    }

    Lineage join(List<Lineage> some) {
      var joined = new Lineage();
      for (Lineage each : some) {
        joined.history.addAll(each.history);
        joined.takenDown.addAll(each.takenDown);
      }
      lineages.replaceAll((_, each) -> some.contains(each) ? joined : each);
      return joined;
    }
  }

  private record Saved(
      Path backup, Path list, Set<String> ids, Set<String> takenDown, Set<Integer> history) {}

  @Test
  void aTakedownHoldsInEveryCopyAndInNoOtherIndex() throws IOException {
    try (var first = new RunningCluster(folder.resolve("first"), 3, 1);
        var second = new RunningCluster(folder.resolve("second"), 3, 1)) {
      long from = Long.getLong("seed", 1);
      for (long seed = from; seed < from + Long.getLong("seeds", 1); seed++) {
        new Sequence(seed, List.of(new Site(first), new Site(second))).run();
      }
    }
  }

  /** One seed's steps. */
  private final class Sequence {
    private final long seed;
    private final SplittableRandom random;
    private final List<Site> sites;
    private final List<Saved> saved = new ArrayList<>();
    private final List<String> trace = new ArrayList<>();

    Sequence(long seed, List<Site> sites) {
      this.seed = seed;
      this.random = new SplittableRandom(seed);
      this.sites = sites;
    }

    void run() {
      while (trace.size() < STEPS) {
        Site site = anyOf(sites);
        step(site, "s" + seed + "-" + anyOf(List.of("a", "b", "c", "d", "e")));
        for (String name : site.stored.keySet()) {
          assertThat(calls(site).ids(name, ""))
              .as("%s after %s", name, trace)
              .containsExactlyInAnyOrderElementsOf(site.served(name));
        }
      }
      sites.forEach(site -> calls(site).ok("DELETE /s" + seed + "-*?lineage=separate", ""));
    }

    private void step(Site site, String name) {
      if (!site.stored.containsKey(name)) {
        if (saved.isEmpty() || random.nextInt(4) == 0) {
          create(site, name);
        } else {
          restore(site, name, anyOf(saved));
        }
        return;
      }
      switch (random.nextInt(9)) {
        case 0, 1 -> takeDown(site, name);
        case 2, 3 -> backUp(site, name);
        case 4, 5, 6 -> delete(site, name);
        default -> relate(site, name, anyOf(site.stored.keySet()));
      }
    }

    private void create(Site site, String name) {
      note(site, "create " + name);
      calls(site).ok("PUT /" + name, "");
      add(site, name, site.lineages.getOrDefault(name, new Lineage()), IDS);
      IDS.forEach(id -> calls(site).send("PUT /" + name + "/_doc/" + id, "{}"));
    }

    private void takeDown(Site site, String name) {
      String id = anyOf(IDS);
      note(site, "take down " + name + "/" + id);
      calls(site).ok("POST /" + name + "/_takedown/" + id, "");
      site.lineageOf(name).takenDown.add(id);
    }

    private void delete(Site site, String name) {
      note(site, "delete " + name);
      calls(site).ok("DELETE /" + name, "");
      site.stored.remove(name);
    }

    private void relate(Site site, String from, String to) {
      List<Lineage> both = List.of(site.lineageOf(from), site.lineageOf(to));
      if (both.getFirst().equals(both.getLast())) {
        return;
      }
      String way = anyOf(List.of("join", "alias", "reindex"));
      note(site, way + " " + from + " " + to);
      Http.Reply reply =
          switch (way) {
            case "join" -> calls(site).send("POST /" + from + "," + to + "/_lineage", "");
            case "alias" -> moveNewAlias(site, from, to);
            default ->
                calls(site)
                    .send(
                        "POST /_reindex",
                        "{'source':{'index':'%s'},'dest':{'index':'%s'}}".formatted(from, to));
          };
      if (!way.equals("join") && site.wouldLoseByJoining(both)) {
        assertThat(reply.status()).as("%s after %s", reply, trace).isEqualTo(400);
      } else if (reply.status() != 400 || !way.equals("reindex")) {
        // A reindex has further reasons to refuse.
        assertThat(reply.status()).as("%s after %s", reply, trace).isEqualTo(200);
        site.join(both);
      }
    }

    private Http.Reply moveNewAlias(Site site, String from, String to) {
      String alias = "alias-" + seed + "-" + trace.size();
      calls(site).ok("PUT /" + from + "/_alias/" + alias, "");
      return calls(site)
          .send(
              "POST /_aliases?catch_up=false",
              "{'actions':[{'remove':{'index':'%s','alias':'%s'}},{'add':{'index':'%s','alias':'%s'}}]}"
                  .formatted(from, alias, to, alias));
    }

    private void backUp(Site site, String name) {
      Path backup = folder.resolve("backup-" + seed + "-" + trace.size());
      Path list = Path.of(backup + ".ndjson");
      note(site, "save " + name + " as " + backup.getFileName());
      Path dir = site.cluster.folder();
      quillstone("backup", "--dir", dir, "--collection", name, backup).expectSuccess();
      quillstone("receipts", "--dir", dir, "--collection", name, "--out", list).expectSuccess();
      Lineage lineage = site.lineageOf(name);
      saved.add(
          new Saved(
              backup,
              list,
              site.served(name),
              Set.copyOf(lineage.takenDown),
              Set.copyOf(lineage.history)));
    }

    private void restore(Site site, String name, Saved from) {
      note(site, "restore " + from.backup.getFileName() + " as " + name);
      List<Lineage> relatives =
          site.lineages.values().stream()
              .filter(each -> !Collections.disjoint(each.history, from.history))
              .toList();
      var restored = new Lineage();
      restored.history.addAll(from.history);
      restored.takenDown.addAll(from.takenDown);
      List<Lineage> all = Stream.concat(relatives.stream(), Stream.of(restored)).toList();
      Lineage ofName = site.lineages.getOrDefault(name, new Lineage());
      boolean unsafe =
          !(site.hasEnded(ofName) || relatives.contains(ofName)) || site.wouldLoseByJoining(all);

      Program.Result result =
          quillstone(
              "restore",
              "--dir",
              site.cluster.folder(),
              "--collection",
              name,
              from.backup,
              "--takedowns",
              from.list);

      assertThat(result.exitCode()).as("%s after %s", result, trace).isEqualTo(unsafe ? 1 : 0);
      if (unsafe) {
        assertThat(calls(site).http().get("/" + name).status()).isEqualTo(404);
        return;
      }
      add(site, name, site.join(all), from.ids);
    }

    private void add(Site site, String name, Lineage lineage, Collection<String> ids) {
      lineage.history.add(trace.size());
      site.lineages.put(name, lineage);
      site.stored.put(name, Set.copyOf(ids));
    }

    private void note(Site site, String step) {
      trace.add(site.cluster.folder().getFileName() + ": " + step);
    }

    private JsonCalls calls(Site site) {
      return new JsonCalls(site.cluster.http(anyOf(site.cluster.names())));
    }

    private <T> T anyOf(Collection<T> choices) {
      return List.copyOf(choices).get(random.nextInt(choices.size()));
    }
  }
}
