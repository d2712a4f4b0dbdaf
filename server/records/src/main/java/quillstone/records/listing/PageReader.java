package quillstone.records.listing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import quillstone.control.shards.Group;
import quillstone.control.shards.Groups;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Head;
import quillstone.model.document.Key;
import quillstone.model.freshness.Prover;
import quillstone.model.runtime.Loop;
import quillstone.model.runtime.Network;
import quillstone.model.store.ShardStore;
import quillstone.records.listing.Messages.Answer;
import quillstone.records.listing.Messages.Ask;

/** Reads pages of this node's replicas, once they are proved fresh. Owned by the prover's loop. */
public final class PageReader {
  private static final long PROOF_NANOS = MILLISECONDS.toNanos(250);
  private static final int PAGE_IDS = KnownVersions.MAX_COUNT;
  private static final int PAGE_BYTES = 1 << 20;

  /** Pages with nothing new cost no round trip each, up to so many in a row. */
  private static final int MAX_SKIPPED_PAGES = 32;

  private static final long NOT_SERVING = -1;

  private final Loop loop;
  private final NodeId self;
  private final Network.Port<Answer> port;
  private final Prover prover;
  private final ShardStore store;
  private final Supplier<Groups> groups;

  private PageReader(
      Loop loop, Network network, Prover prover, ShardStore store, Supplier<Groups> groups) {
    this.loop = loop;
    this.self = network.self();
    this.port = network.port(Messages.ANSWER);
    this.prover = prover;
    this.store = store;
    this.groups = groups;
  }

  public static void start(
      Loop loop, Network network, Prover prover, ShardStore store, Supplier<Groups> groups) {
    var reader = new PageReader(loop, network, prover, store, groups);
    network.listen(Messages.ASK, loop, (from, ask) -> reader.new Reading(from, ask).start());
  }

  private long servingView(int shard) {
    for (Group group : groups.get().list()) {
      if (group.servedBy(self).contains(shard)) {
        return group.view();
      }
    }
    return NOT_SERVING;
  }

  /** The work on one request. */
  private final class Reading implements Prover.Verdict {
    private final NodeId from;
    private final Ask ask;
    private final int shard;
    private final long view;
    private int skippedPages;

    Reading(NodeId from, Ask ask) {
      this.from = from;
      this.ask = ask;
      this.shard = ask.after().shard();
      this.view = servingView(shard);
    }

    void start() {
      if (ask.level()) {
        prover.proveLevel(ShardSet.of(shard), ask.evidence(), Lister.LEVEL_NANOS, this);
      } else {
        prover.prove(ShardSet.of(shard), ask.evidence(), PROOF_NANOS, this);
      }
    }

    @Override
    public void fresh(ShardSet shards) {
      if (ask.level()) {
        answer(new Page(List.of(), null, List.of()));
      } else {
        scan(ask.after().id());
      }
    }

    private void scan(String afterId) {
      await(
          switch (ask.selection()) {
            case EVERYTHING -> store.scan(shard, afterId, PAGE_IDS);
            case TAKEDOWNS ->
                ask.onlyOpen()
                    ? store.openTakedowns(shard, afterId, PAGE_IDS)
                    : store.takedowns(shard, afterId, PAGE_IDS);
          },
          this::readBodies);
    }

    @Override
    public void unproven(ShardSet shards) {
      answer(null);
    }

    private void readBodies(List<Head> heads) {
      Predicate<Head> isKnown = ask.known().asTest();
      List<Head> wanted =
          heads.stream().filter(ask.changes()::include).filter(isKnown.negate()).toList();
      if (!ask.changes().equals(Listings.Changes.ALL)
          && wanted.isEmpty()
          && heads.size() == PAGE_IDS
          && ++skippedPages < MAX_SKIPPED_PAGES) {
        scan(heads.getLast().key().id());
        return;
      }
      await(
          store.read(wanted.stream().map(Head::key).toList(), PAGE_BYTES),
          found -> {
            boolean cut = found.size() < wanted.size();
            List<Head> covered =
                cut ? heads.subList(0, heads.indexOf(wanted.get(found.size()))) : heads;
            Key next = cut || heads.size() == PAGE_IDS ? covered.getLast().key() : null;
            answer(new Page(found, next, covered.stream().filter(isKnown).toList()));
          });
    }

    private <T> void await(CompletableFuture<T> work, Consumer<T> then) {
      loop.when(work, then, _ -> answer(null));
    }

    /** The proof was of the copy held then. Only in a new view can an emptier one replace it. */
    private void answer(@Nullable Page page) {
      boolean sameCopy = view != NOT_SERVING && view == servingView(shard);
      port.send(from, new Answer(ask.id(), sameCopy ? page : null));
    }
  }
}
