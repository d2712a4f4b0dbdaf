package quillstone.system.sequences;

import static org.assertj.core.api.Assertions.fail;
import static org.awaitility.Awaitility.await;
import static quillstone.system.sequences.Scenario.pick;
import static quillstone.system.sequences.SwapStep.LIVE;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import quillstone.system.harness.Http.Reply;
import quillstone.system.harness.RunningCluster;
import quillstone.system.sequences.SwapStep.Aliases;
import quillstone.system.sequences.SwapStep.Change;
import quillstone.system.sequences.SwapStep.Create;
import quillstone.system.sequences.SwapStep.Delete;
import quillstone.system.sequences.SwapStep.Filter;
import quillstone.system.sequences.SwapStep.Reindex;
import quillstone.system.sequences.SwapStep.Reindex.Kind;
import quillstone.system.sequences.SwapStep.Write;
import quillstone.system.sequences.SwapStep.Write.Verb;

/** One operator reindexes four indices and moves a name among them, between a client's writes. */
final class SwapScenario implements Scenario<SwapStep> {
  private static final int IDS = 9;
  private static final List<Verb> EDITS = List.of(Verb.PUT, Verb.PUT, Verb.UPDATE, Verb.DELETE);

  private final Namespace namespace;
  private final boolean tangled;
  private final SwapModel model = new SwapModel();
  private final PromisedRequests promised = new PromisedRequests();
  private List<String> names = List.of();
  private String lastLeft = "b";
  private long writes;

  /** If it is tangled, there are also trades of aliases, and swaps beside a former home. */
  SwapScenario(Namespace namespace, boolean tangled) {
    this.tangled = tangled;
    this.namespace = namespace;
  }

  @Override
  public List<SwapStep> draw(Random random) {
    var steps = new ArrayList<SwapStep>();
    for (SwapStep request : names.isEmpty() ? begin(random) : drawRequests(random)) {
      steps.add(request);
      while (random.nextInt(5) < 2) {
        Verb verb = random.nextInt(8) == 0 ? Verb.TAKEDOWN : pick(random, EDITS);
        steps.add(new Write(verb, random.nextInt(IDS), ++writes));
      }
    }
    return steps;
  }

  private List<SwapStep> begin(Random random) {
    boolean aliased = random.nextInt(6) > 0;
    names = List.of(aliased ? "a" : LIVE, "b", "c", "d");
    var steps = new ArrayList<SwapStep>(List.of(new Create(names.getFirst(), aliased)));
    for (int id = 0; id < IDS / 2; id++) {
      steps.add(new Write(Verb.PUT, id, ++writes));
    }
    return steps;
  }

  private List<SwapStep> drawRequests(Random random) {
    Layout layout = model.layout();
    String from =
        layout.writing().orElse(pick(random, layout.named().isEmpty() ? names : layout.named()));
    String to = other(random, from);
    var steps = new ArrayList<SwapStep>();
    if (!layout.indices().contains(to)) {
      steps.add(new Create(to, random.nextInt(12) == 0));
    }
    switch (random.nextInt(tangled && !from.equals(LIVE) && !to.equals(LIVE) ? 18 : 12)) {
      case 0, 1, 2, 3 -> {
        steps.addAll(reindex(random, from, to));
        steps.addAll(move(random, from, to));
      }
      case 4 -> steps.addAll(reindex(random, random.nextBoolean() ? from : LIVE, to));
      case 5, 6 -> steps.addAll(reindex(random, to, other(random, to)));
      case 7, 8 -> steps.addAll(move(random, from, to));
      case 9 -> steps.addAll(move(random, from, lastLeft.equals(from) ? to : lastLeft));
      case 10 -> steps.add(new Delete(to));
      case 12, 13 ->
          steps.addAll(
              List.of(
                  new SwapStep.Stage(to),
                  new Reindex(List.of(from), to, Kind.WHOLE),
                  trade(from, to)));
      case 14, 15 -> steps.add(trade(from, lastLeft.equals(from) ? to : lastLeft));
      case 16, 17 -> {
        steps.add(new Reindex(List.of(from), to, Kind.WHOLE));
        steps.add(new Aliases(List.of(Change.ADD.of(lastLeft)), false));
        steps.add(Aliases.swap(from, to));
        steps.addAll(move(random, lastLeft, to));
      }
      default ->
          steps.add(new Aliases(List.of(pick(random, List.of(Change.values())).of(to)), false));
    }
    return steps;
  }

  private List<SwapStep> reindex(Random random, String from, String to) {
    Kind kind = random.nextBoolean() ? Kind.WHOLE : pick(random, List.of(Kind.values()));
    if (kind == Kind.FILTERED_ALIAS) {
      return List.of(new Filter(from), new Reindex(List.of(from), to, kind));
    }
    var sources = random.nextInt(8) == 0 ? List.of(from, other(random, to)) : List.of(from);
    return List.of(new Reindex(sources, to, kind));
  }

  private List<SwapStep> move(Random random, String from, String to) {
    lastLeft = from;
    var moves = new Moves(from, to, random.nextInt(4) == 0);
    int way = random.nextInt(7);
    if (way == 0 || from.equals(LIVE)) {
      return pick(random, moves.deletingTheIndex());
    }
    return way < 4 ? pick(random, moves.keepingTheIndex()) : List.of(Aliases.swap(from, to));
  }

  private SwapStep trade(String from, String to) {
    lastLeft = from;
    return new SwapStep.Trade(from, to);
  }

  private String other(Random random, String index) {
    return pick(random, names.stream().filter(name -> !name.equals(index)).toList());
  }

  @Override
  public String run(SwapStep step) {
    Reply reply = namespace.send(step.call(), step.body());
    String answer = Namespace.brief(reply);
    if (reply.status() >= 429) {
      fail("nothing is wrong with the cluster, and it answers %s", answer);
    }
    if (reply.status() != 200 && promised.includes(step, model.layout())) {
      fail("the manual's recipe is refused: %s", answer);
    }
    if (reply.status() != 400) {
      promised.note(step, model.layout());
    }
    if (reply.json().has("task")) {
      cancel("/_tasks/" + reply.json().get("task").asText());
    }
    model.check(step, reply.status(), Layout.of(namespace), namespace.documents());
    return answer;
  }

  private void cancel(String task) {
    var _ = namespace.send("POST " + task + "/_cancel", "");
    await()
        .atMost(RunningCluster.PATIENCE)
        .pollInterval(Duration.ofMillis(20))
        .until(() -> namespace.ok("GET " + task, "").get("completed").asBoolean());
  }

  @Override
  public void close() {
    namespace.close();
  }
}
