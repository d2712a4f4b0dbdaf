package quillstone.records.reindex;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quillstone.control.placement.Layout;
import quillstone.control.shards.ShardCommand;
import quillstone.control.shards.ShardOutcome;
import quillstone.control.state.AliasChange;
import quillstone.control.state.CollectionCommand;
import quillstone.control.state.CollectionCommand.AdvanceCopy;
import quillstone.control.state.CollectionCommand.AdvanceCopy.Step;
import quillstone.control.state.CollectionCommand.BeginCopy;
import quillstone.control.state.Command;
import quillstone.control.state.Ledger;
import quillstone.control.state.NameGate;
import quillstone.http.ApiException;
import quillstone.model.cluster.FeatureVersion;
import quillstone.model.cluster.Member;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.Role;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Action;
import quillstone.model.document.Change;
import quillstone.model.document.Condition;
import quillstone.model.document.Key;
import quillstone.model.document.Stamp;
import quillstone.model.document.Version;
import quillstone.model.document.Write;
import quillstone.model.document.WriteIds;
import quillstone.model.freshness.LogPosition;
import quillstone.model.schema.Alias;
import quillstone.model.schema.CollectionCatalog;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.schema.Copy;
import quillstone.model.schema.Mapping;

/**
 * The controllers' real ledger and the copiers' real rules, over maps of documents and on one
 * thread. A refusal is an {@link ApiException}.
 */
final class ModelCluster {
  /** The selection of a run that is on record as leaving out fields. */
  static final long TRIMMING = 9;

  private final Map<Integer, Map<String, Change>> stored = new TreeMap<>();
  private final SplittableRandom random = new SplittableRandom(1);
  private Ledger ledger;

  /** Whether reindexes go on record as making up no external versions. */
  boolean plain = true;

  ModelCluster() {
    this(FeatureVersion.LATEST);
  }

  ModelCluster(int featureVersion) {
    List<Member> nodes = nodes(featureVersion);
    var spec = new CollectionSpec("archive", 1, Mapping.DEFAULT);
    ledger = Ledger.of(new Command.Found(1, spec, false, nodes, Layout.place(1, nodes, 1)));
  }

  void upgrade() {
    upgrade(FeatureVersion.LATEST);
  }

  void upgrade(int featureVersion) {
    nodes(featureVersion).forEach(node -> order(new Command.Register(node)));
  }

  Ledger ledger() {
    return ledger;
  }

  CollectionCatalog catalog() {
    return ledger.catalog();
  }

  Copy edge(int source, int target) {
    return requireNonNull(catalog().copies().edge(source, target));
  }

  int create(String name, String... aliases) {
    give(
        new CollectionCommand.Create(
            new CollectionSpec(name, 1, Mapping.DEFAULT),
            Layout.place(1, nodes(0), 1),
            0,
            false,
            "",
            Stream.of(aliases).map(alias -> new Alias.Add(0, alias, "", null)).toList()));
    int id = requireNonNull(catalog().named(name)).id();
    stored.put(id, new TreeMap<>());
    nodes(0)
        .forEach(
            node ->
                onShards(
                    new ShardCommand.Recovered(
                        node.id(), viewOf(id), ShardSet.of(id), LogPosition.START)));
    return id;
  }

  /** As an override does. */
  void leaveOutReplica(int index) {
    onShards(new ShardCommand.Predates(new NodeId("n1"), ShardSet.of(index)));
  }

  /** Null deletes it. */
  void write(int index, String id, @Nullable String text) {
    feed(index, id, text, 0);
  }

  /** A put that got 500 comes to light, with the stamp that it was given in this view. */
  void spread(int index, String id, String text, long external, long view) {
    var stamp = new Stamp(view, 9, WriteIds.ofClient(view, external == 0, random.nextLong()));
    plant(index, id, text, new Version(false, external, stamp));
  }

  void plant(int index, String id, String text, Version version) {
    documents(index).put(id, new Change(new Key(index, id), version, text.getBytes(UTF_8)));
  }

  /** Loses what has been written to the id since. */
  void revert(int index, Change earlier) {
    documents(index).put(earlier.key().id(), earlier);
  }

  /** Null deletes it. */
  void feed(int index, String id, @Nullable String text, long external) {
    byte[] body = text == null ? new byte[0] : text.getBytes(UTF_8);
    store(index, new Write(text == null ? Action.DELETE : Action.PUT, id, external, body));
  }

  /** The replica that was left out hands over a put with a stamp from before every copy. */
  void merge(int index, String id, String text) {
    var version = new Version(false, 0, new Stamp(1, 9, 1));
    plant(index, id, text, version);
    onShards(new ShardCommand.Pooled(new NodeId("n1"), viewOf(index), ShardSet.of(index)));
  }

  /** As a write with a condition or a version does, which need not build on a plain one. */
  void update(int index, String id, String text) {
    var first = new Stamp(0, 0, WriteIds.ofClient(viewOf(index), true, random.nextLong()));
    Version version =
        new Version(false, read(index, id).version().external(), first)
            .underBallot(new Stamp(viewOf(index), 1, 0));
    plant(index, id, text, version);
  }

  void updateByQuery(int index) {
    texts(index).forEach((id, text) -> update(index, id, text));
  }

  /** As a noop does. */
  void storeAgain(int index, String id) {
    Change kept = read(index, id);
    Version again = kept.version().underBallot(new Stamp(viewOf(index), 2, 0));
    documents(index).put(id, new Change(kept.key(), again, kept.body()));
  }

  /** As a read does that meets a rival. */
  void rewrite(int index, String id) {
    Change kept = read(index, id);
    Version again = kept.version().rewrittenUnder(new Stamp(viewOf(index), 2, 0));
    documents(index).put(id, new Change(kept.key(), again, kept.body()));
  }

  Map<String, String> texts(int index) {
    var texts = new TreeMap<String, String>();
    documents(index).values().stream()
        .filter(change -> change.action() == Action.PUT)
        .forEach(change -> texts.put(change.key().id(), new String(change.body(), UTF_8)));
    return texts;
  }

  BeginCopy beginning(List<Integer> sources, int target, long selection) {
    return beginning(sources, target, selection, false);
  }

  BeginCopy beginning(List<Integer> sources, int target, long selection, boolean forced) {
    var noDocument =
        documents(target).isEmpty() ? BeginCopy.Content.NOTHING : BeginCopy.Content.DELETIONS;
    return new BeginCopy(
        sources,
        target,
        new Copy.Run(random.nextLong(), selection),
        selection == TRIMMING,
        texts(target).isEmpty() ? noDocument : BeginCopy.Content.DOCUMENTS,
        false,
        catalog().revisionsOf(Stream.concat(sources.stream(), Stream.of(target)).toList()),
        forced,
        plain);
  }

  BeginCopy begin(List<Integer> sources, int target, long selection) {
    BeginCopy begin = beginning(sources, target, selection);
    give(begin);
    return begin;
  }

  /** Whatever it is said to select, it copies everything, as a query may. */
  void finish(BeginCopy begun, ReindexRule.Mode mode, boolean pastConflicts) {
    var undecided = new AtomicBoolean();
    for (int source : begun.sources()) {
      for (int rival : new SourceOrder(catalog(), begun.sources()).rivalsOf(source)) {
        try {
          documents(source).forEach((id, one) -> SourceOrder.requireAlike(one, read(rival, id)));
        } catch (ApiException conflict) {
          undecided.set(true);
          if (!pastConflicts) {
            throw conflict;
          }
        }
      }
    }
    for (int source : new ReindexRule(mode, null).inOrder(catalog(), begun.sources())) {
      DocumentCopier.Rule rule =
          new ReindexRule(mode, null)
              .along(catalog(), edge(source, begun.target()), () -> undecided.set(true));
      for (Change original : documents(source).values()) {
        try {
          store(begun.target(), rule.choose(original, read(begun.target(), original.key().id())));
        } catch (ApiException conflict) {
          if (!pastConflicts) {
            throw conflict;
          }
        }
      }
    }
    for (int source : undecided.get() ? List.<Integer>of() : begun.sources()) {
      give(new AdvanceCopy(source, begun.target(), Step.FINISH, begun.run().token()));
    }
  }

  void reindex(int source, int target) {
    finish(begin(List.of(source), target, Copy.Run.EVERYTHING), ReindexRule.Mode.INTERNAL, false);
  }

  void change(Alias.Action... actions) {
    change(List.of(actions), true);
  }

  void delete(int index) {
    change(List.of(new Alias.RemoveIndex(index)), false);
  }

  void force(Alias.Action... actions) {
    rename(List.of(actions), true, List.of());
  }

  Copy catchUp(Copy before, Step step) {
    give(AdvanceCopy.of(before, step));
    CatchUpRule rule = CatchUpRule.of(catalog(), before);
    Copy edge = rule.edge();
    for (Change original : documents(edge.source()).values()) {
      if (CatchUp.toList(edge).include(original.head())) {
        store(edge.target(), rule.choose(original, read(edge.target(), original.key().id())));
      }
    }
    if (edge.scope() == Copy.Scope.MIXED) {
      documents(edge.target())
          .forEach((id, held) -> rule.requireNoLeftover(read(edge.source(), id), held));
    }
    give(AdvanceCopy.of(edge, Step.LEVEL));
    return edge;
  }

  /** As a read does that began while the edge was as given. */
  void vouch(Copy edge, String id) {
    CatchUpRule rule = CatchUpRule.of(catalog(), edge);
    Change original = read(edge.source(), id);
    Change held = read(edge.target(), id);
    rule.requireNotOvertaken(original, held, edge.revision(), false);
    store(edge.target(), rule.choose(original, held));
  }

  void rename(List<Alias.Action> actions, boolean forced, List<Copy> caughtUp) {
    for (AliasChange.Move move : new AliasChange(catalog(), actions, Long.MAX_VALUE).moves()) {
      if (move.plain()) {
        give(
            new CollectionCommand.Join(
                Stream.of(move.from(), move.to())
                    .flatMap(lineage -> catalog().membersOf(lineage.getFirst()).stream())
                    .map(CollectionEntry::id)
                    .toList()));
      }
    }
    give(new CollectionCommand.Rename(actions, false, forced, caughtUp));
  }

  /** Settles the lineages too. */
  void give(CollectionCommand command) {
    order(new Command.OnCollections(command));
    for (int lineage : catalog().unsettled()) {
      var settle = new CollectionCommand.Settle(lineage, catalog().revisionOf(lineage), false);
      order(new Command.OnCollections(settle));
    }
  }

  private void change(List<Alias.Action> actions, boolean mayCarry) {
    rename(actions, false, prepare(actions, mayCarry));
  }

  /** All that a coordinator does before it asks for the change. Gives the edges that caught up. */
  List<Copy> prepare(List<Alias.Action> actions, boolean mayCarry) {
    var gate = new NameGate(catalog(), actions);
    var caughtUp = new ArrayList<Copy>();
    if (gate.obstacle() == null) {
      gate.departures().forEach(this::check);
      gate.unrecorded().forEach(this::requireUnrelated);
      var needed = new HashMap<Copy, Step>();
      for (Map<Copy, Step> round : Swaps.plan(gate, mayCarry)) {
        if (caughtUp.size() == needed.size()) {
          round.forEach((edge, step) -> tryCatchUp(edge, step, caughtUp));
        }
        needed.putAll(round);
      }
      gate.orphans().stream()
          .filter(edge -> !needed.containsKey(edge))
          .forEach(edge -> tryCatchUp(edge, Step.CHECK, caughtUp));
    }
    return caughtUp;
  }

  private void requireUnrelated(NameGate.Succession move) {
    DocumentCopier.Rule rule =
        CatchUpRule.sharingNoId(move.name(), requireNonNull(catalog().ownerOf(move.to())));
    int from = catalog().isListed(move.from()) ? move.from() : move.to();
    documents(move.to()).forEach((id, held) -> rule.choose(held, read(from, id)));
  }

  private void check(NameGate.Departure departure) {
    Copy edge = departure.toHome();
    DocumentCopier.Rule rule =
        CatchUpRule.of(catalog(), edge).checkingClientsSince(departure.retired());
    for (Change original : documents(edge.source()).values()) {
      if (Comparison.viewOf(original) >= departure.named()) {
        store(edge.target(), rule.choose(original, read(edge.target(), original.key().id())));
      }
    }
  }

  /** It is left to the controllers to refuse what needs one that has failed. */
  private void tryCatchUp(Copy edge, Step step, List<Copy> caughtUp) {
    try {
      caughtUp.add(catchUp(edge, step));
    } catch (ApiException _) {
      Copy now = catalog().copies().edge(edge.source(), edge.target());
      if (now != null) {
        give(AdvanceCopy.of(now, Step.ABANDON));
      }
    }
  }

  void order(Command command) {
    Ledger.Applied applied = ledger.apply(command);
    if (applied.outcome() instanceof ShardOutcome.Rejected(String why)) {
      throw ApiException.badRequest(why);
    }
    ledger = applied.ledger();
  }

  private void onShards(ShardCommand command) {
    order(new Command.OnShards(command));
  }

  long viewOf(int index) {
    return ledger.groups().list().stream()
        .filter(group -> group.shards().contains(index))
        .findFirst()
        .orElseThrow()
        .view();
  }

  private void store(int index, @Nullable Write write) {
    if (write != null) {
      long external =
          Math.max(write.externalVersion(), read(index, write.id()).version().external());
      long writeId =
          write.condition() instanceof Condition.Copies copies
              ? WriteIds.ofCopy(copies.source(), copies.madeUp(), random.nextLong())
              : WriteIds.ofClient(viewOf(index), write.isUnversioned(), random.nextLong());
      var version = new Version(false, external, new Stamp(viewOf(index), 1, writeId));
      if (version.isCopied()) {
        version = version.underBallot(new Stamp(viewOf(index), 1, WriteIds.inBallots(writeId)));
      }
      documents(index)
          .put(write.id(), new Change(new Key(index, write.id()), version, write.body()));
    }
  }

  Change read(int index, String id) {
    return documents(index).getOrDefault(id, Change.absent(new Key(index, id)));
  }

  private Map<String, Change> documents(int index) {
    return requireNonNull(stored.get(index));
  }

  private static List<Member> nodes(int featureVersion) {
    return IntStream.rangeClosed(1, 3)
        .mapToObj(
            i ->
                new Member(
                    new NodeId("n" + i),
                    "r" + i,
                    List.of(Role.DATA),
                    "host:" + i,
                    "",
                    featureVersion))
        .toList();
  }
}
