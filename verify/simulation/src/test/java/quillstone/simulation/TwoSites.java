package quillstone.simulation;

import static java.util.Objects.requireNonNull;
import static quillstone.simulation.Script.X;
import static quillstone.simulation.Script.Y;
import static quillstone.testkit.world.Delay.MILLIS;
import static quillstone.testkit.world.Delay.SECONDS;

import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import quillstone.control.ControlClient;
import quillstone.control.state.Batons.Baton;
import quillstone.control.state.CollectionCommand;
import quillstone.control.state.LineageIdentities;
import quillstone.control.state.OffsiteCommand;
import quillstone.model.cluster.NodeId;
import quillstone.model.document.Key;
import quillstone.model.document.Outcome;
import quillstone.model.document.Requester;
import quillstone.model.document.Write;
import quillstone.model.document.WriteTerms;
import quillstone.model.runtime.Loop;
import quillstone.model.schema.CollectionCatalog;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.schema.HeldStandby;
import quillstone.model.schema.LineageIdentity;
import quillstone.model.schema.Mapping;
import quillstone.model.schema.Standby;
import quillstone.model.store.CollectionAdmin;
import quillstone.records.lineage.BatonExchange;
import quillstone.records.lineage.CollectionService;
import quillstone.records.lineage.GuardedLinks;
import quillstone.records.lineage.StandbyInbox;
import quillstone.records.lineage.StandbyLinks;
import quillstone.records.listing.Page;
import quillstone.records.listing.Selection;
import quillstone.simulation.cluster.Shape;
import quillstone.simulation.cluster.SimNode;
import quillstone.simulation.oracle.Filing;
import quillstone.simulation.records.ErasureWatch;
import quillstone.testkit.world.Delay;

/**
 * Two clusters whose worlds run in step, and a link between them. The first has the index "real",
 * and erases within 2 s. The second has "held", which waits to be its standby.
 */
final class TwoSites {
  static final CollectionAdmin.Terms TERMS =
      new CollectionAdmin.Terms(5 * SECONDS, Requester.INSIDE);

  private static final long STEP_NANOS = 2 * MILLIS;
  private static final Standby.Link LINK =
      new Standby.Link(List.of("https://b"), "", "", "b", "held", "1");

  final Script first;
  final Script second = new Script(Shape.withDefaults(3, 1));
  Delay latency = Delay.between(MILLIS, 40 * MILLIS);
  boolean losesRequests;
  boolean losesReplies;

  private final Dice dice;
  private final int held;
  private int serial;

  TwoSites(Dice dice) {
    this.dice = dice;
    first =
        new Script(
            Shape.withDefaults(3, 1),
            cluster -> {
              cluster.linkBy(this::guardedLink);
              new ErasureWatch(cluster, Duration.ofSeconds(2));
            });
    await(create(first, "real", 2));
    await(create(second, "held", 1));
    held = entry(second, "held").id();
    await(order(second, new OffsiteCommand.Hold(held, "a", "real")));
  }

  CompletableFuture<Boolean> create(Script site, String name, int shards) {
    var spec = new CollectionSpec(name, shards, Mapping.DEFAULT);
    return service(site, X).create(spec, new CollectionAdmin.Purpose(false, ""), TERMS);
  }

  CompletableFuture<?> setStandby(boolean required) {
    return order(first, new OffsiteCommand.SetStandby(memberOf("real").id(), "b", LINK, required));
  }

  boolean isSuspended() {
    return catalog(first).offsite().standbys().stream().anyMatch(Standby::isSuspended);
  }

  /** As a clone of the first site would, which has just drawn the next token. */
  void passBatonAsAnother() {
    var inbox = new StandbyInbox(service(second, X));
    long known = await(inbox.offer(entry(second, "held"), Baton.NONE));
    var _ = await(inbox.offer(entry(second, "held"), new Baton(1, known, 0)));
  }

  CompletableFuture<?> dropStandby() {
    return order(first, new OffsiteCommand.DropStandby(LINK.id()));
  }

  CompletableFuture<Outcome> takeDown(NodeId coordinator, String index, String id) {
    CollectionService service = service(first, coordinator);
    CollectionEntry known = service.catalog().named(index);
    return known == null
        ? CompletableFuture.completedFuture(new Outcome.Unknown("no such index"))
        : service
            .documentsOf(known)
            .write(List.of(Filing.takedown(id, ++serial)), 2 * SECONDS)
            .thenApply(List::getFirst);
  }

  CompletableFuture<Boolean> join(String one, String other) {
    return service(first, X).join(List.of(entry(first, one).id(), entry(first, other).id()), TERMS);
  }

  LineageIdentity identityOf(String name) {
    return LineageIdentities.in(service(first, X).means().controllers().state())
        .of(entry(first, name).lineage());
  }

  boolean fence() {
    return await(new StandbyInbox(service(second, X)).fence(held, TERMS));
  }

  HeldStandby held() {
    return requireNonNull(catalog(second).offsite().heldIn(held));
  }

  /** What a restore would be given. */
  Set<String> offsite() {
    return takedownsIn(second, entry(second, "held"));
  }

  Set<String> takedownsIn(Script site, CollectionEntry index) {
    var ids = new TreeSet<String>();
    int end = index.id() + index.spec().shardCount();
    for (Key after = new Key(index.id(), ""); after != null; ) {
      Page page = await(front(site, Y).listings().page(Selection.TAKEDOWNS, after, end));
      page.changes().forEach(change -> ids.add(change.key().id()));
      after = page.next();
    }
    return ids;
  }

  /** The index, or once it is deleted another member of its lineage. */
  CollectionEntry memberOf(String name) {
    CollectionCatalog catalog = catalog(first);
    CollectionEntry listed = catalog.named(name);
    return listed != null
        ? listed
        : catalog.membersOf(requireNonNull(catalog.formerNames().get(name))).getLast();
  }

  CollectionEntry entry(Script site, String name) {
    return requireNonNull(catalog(site).named(name));
  }

  CollectionCatalog catalog(Script site) {
    return requireNonNull(site.cluster.register().ledger()).catalog();
  }

  CollectionService service(Script site, NodeId coordinator) {
    return front(site, coordinator).collections();
  }

  boolean isUp(Script site, NodeId coordinator) {
    SimNode node = site.cluster.node(coordinator);
    return node != null && node.front() != null;
  }

  void runFor(long nanos) {
    runUntil(() -> false, nanos);
  }

  boolean runUntil(BooleanSupplier condition, long limitNanos) {
    for (long spent = 0; spent < limitNanos && !condition.getAsBoolean(); spent += STEP_NANOS) {
      first.world.runFor(STEP_NANOS);
      second.world.runFor(STEP_NANOS);
    }
    return condition.getAsBoolean();
  }

  <T> T await(CompletableFuture<T> future) {
    if (!runUntil(future::isDone, 60 * SECONDS)) {
      throw new AssertionError("the step did not end");
    }
    return future.join();
  }

  private StandbyLinks guardedLink(Loop loop, ControlClient control) {
    var link = new Link(loop);
    InstantSource clock = () -> Instant.EPOCH.plusNanos(loop.nanos());
    var batons = new BatonExchange(link, control, clock, loop.random()::nextLong);
    return new GuardedLinks(link, () -> control.state().catalog(), batons, loop, null);
  }

  private CompletableFuture<?> order(Script site, OffsiteCommand command) {
    return service(site, X).give(new CollectionCommand.OnOffsite(command), Requester.INSIDE);
  }

  private static SimNode.Front front(Script site, NodeId coordinator) {
    return requireNonNull(requireNonNull(site.cluster.node(coordinator)).front());
  }

  /** One coordinator's end. A request that is late still arrives, after its sender has given up. */
  private final class Link implements StandbyLinks {
    private final Loop loop;

    Link(Loop loop) {
      this.loop = loop;
    }

    @Override
    public CompletableFuture<Optional<String>> give(
        Standby.Link link, List<Write> takedowns, long timeoutNanos) {
      return call(
          (inbox, index) -> inbox.take(index, takedowns, WriteTerms.within(timeoutNanos)),
          timeoutNanos);
    }

    @Override
    public CompletableFuture<Optional<String>> greet(
        Standby.Link link, LineageIdentity covered, long timeoutNanos) {
      return call((inbox, index) -> inbox.greet(index, covered), timeoutNanos);
    }

    @Override
    public CompletableFuture<Optional<String>> release(Standby.Link link, long timeoutNanos) {
      return call(StandbyInbox::release, timeoutNanos);
    }

    @Override
    public CompletableFuture<Holding> offer(Standby.Link link, Baton baton, long timeoutNanos) {
      var token = new AtomicLong();
      return call((inbox, index) -> inbox.offer(index, baton).thenAccept(token::set), timeoutNanos)
          .thenApply(obstacle -> new Holding(token.get(), obstacle));
    }

    private CompletableFuture<Optional<String>> call(
        BiFunction<StandbyInbox, CollectionEntry, CompletableFuture<?>> request,
        long timeoutNanos) {
      var answer = new CompletableFuture<Optional<String>>();
      loop.execute(
          () -> loop.schedule(timeoutNanos, () -> answer.complete(Optional.of("no answer"))));
      NodeId coordinator = dice.oneOf(X, Y);
      second.world.after(
          dice.nanos(latency),
          () -> {
            if (!losesRequests && isUp(second, coordinator)) {
              CollectionService service = service(second, coordinator);
              CollectionEntry index = service.catalog().ownerOf(held);
              if (index != null) {
                var _ =
                    request
                        .apply(new StandbyInbox(service), index)
                        .whenComplete((_, failure) -> reply(answer, failure));
              }
            }
          });
      return answer;
    }

    private void reply(CompletableFuture<Optional<String>> answer, @Nullable Throwable failure) {
      if (!losesReplies) {
        Optional<String> obstacle = Optional.ofNullable(failure).map(Throwable::toString);
        first.world.after(dice.nanos(latency), () -> loop.execute(() -> answer.complete(obstacle)));
      }
    }
  }
}
