package quillstone.store.state;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quillstone.index.analysis.AnalysisMeter;
import quillstone.index.analysis.AnalyzedDocument;
import quillstone.index.analysis.DocumentAnalyzer;
import quillstone.model.cluster.HealthProblem;
import quillstone.model.document.Action;
import quillstone.model.document.Change;
import quillstone.model.document.Head;
import quillstone.model.runtime.RedactedFailure;
import quillstone.model.schema.Mapping;

/**
 * Takes changes into a write buffer, for writes, replays, imports and migrations alike.
 * Thread-safe.
 *
 * <p>Each thread may hold a small allowance of analyzed documents. A put whose analysis passes that
 * is <em>heavy</em>: it is begun again, and a node has only one such under way.
 *
 * <p>A put that gets here may have been acknowledged, and will come again at every start. So if it
 * fails to index, for a cause that nobody foresaw, it is kept with no terms and noted as {@link
 * Unindexed}.
 */
public final class Preparer {
  private static final Logger LOG = LoggerFactory.getLogger(Preparer.class);

  /** Something with a write buffer. */
  public interface Target<E extends Exception> {
    void add(List<PreparedChange> changes) throws E;
  }

  /** A large batch is cut into pieces of about this size, which threads prepare side by side. */
  private static final int PIECE_BYTES = 64 << 10;

  private static final int PIECE_CHANGES = 64;

  private final Unindexed unindexed;
  private final BufferBudget budget;
  private final Supplier<Mapping> latest;
  private final AtomicInteger mostFieldsAsked = new AtomicInteger();

  /**
   * Any call throws {@link FieldsUnknownException} for a put that is ahead of the latest mapping.
   */
  public Preparer(Supplier<Mapping> latest, Unindexed unindexed, BufferBudget budget) {
    this.unindexed = unindexed;
    this.latest = latest;
    this.budget = budget;
  }

  /** Cuts a batch for several threads. */
  public static List<List<Change>> piecesOf(List<Change> changes) {
    var pieces = new ArrayList<List<Change>>();
    for (int from = 0, to = 0; from < changes.size(); from = to) {
      long bytes = 0;
      while (to < Math.min(changes.size(), from + PIECE_CHANGES) && bytes < PIECE_BYTES) {
        bytes += changes.get(to++).body().length;
      }
      pieces.add(List.copyOf(changes.subList(from, to)));
    }
    return pieces;
  }

  public Unindexed unindexed() {
    return unindexed;
  }

  /** Says so while a put waits for the mapping to gain fields. */
  public List<HealthProblem> problems() {
    int lacking = mostFieldsAsked.get() - latest.get().added().size();
    return lacking <= 0
        ? List.of()
        : List.of(
            HealthProblem.yellow(
                "the mapping lacks %d of the fields that a put was written with, and the node's other writes wait behind it. If `accept-loss` gave them up, add them again in the same order, with PUT /{index}/_mapping"
                    .formatted(lacking)));
  }

  /** Prepares and adds the changes, except for the heavy ones, which it returns. */
  public <E extends Exception> List<Change> addLight(List<Change> changes, Target<E> target)
      throws E, IOException {
    long allowance = budget.analysisBytes();
    var heavy = new ArrayList<Change>();
    var prepared = new ArrayList<PreparedChange>(changes.size());
    long heldBytes = 0;
    for (Change change : changes) {
      var meter = new AnalysisMeter(_ -> allowance);
      try {
        prepared.add(prepare(change, meter));
        heldBytes += meter.bytes();
      } catch (AnalysisMeter.Exhausted _) {
        heavy.add(change);
      }
      if (heldBytes >= allowance / 2) {
        addPrepared(prepared, target);
        prepared.clear();
        heldBytes = 0;
      }
    }
    if (!prepared.isEmpty()) {
      addPrepared(prepared, target);
    }
    return heavy;
  }

  /** Prepares and adds a change of any weight, once it is the only such one on the node. */
  public <E extends Exception> void add(Change change, Target<E> target) throws E, IOException {
    try (BufferBudget.HeavyTurn turn = budget.awaitHeavyTurn()) {
      addPrepared(List.of(prepare(change, new AnalysisMeter(turn::grant))), target);
    }
  }

  PreparedChange prepare(Change change, AnalysisMeter meter) throws IOException {
    if (change.action() != Action.PUT) {
      return PreparedChange.analyzed(change, null);
    }
    DocumentAnalyzer analyzer = analyzerOf(change.version().fields());
    try {
      return PreparedChange.analyzed(change, analyzer.analyze(change.body(), meter));
    } catch (AnalysisMeter.Exhausted e) {
      throw e;
    } catch (IOException | RuntimeException | AssertionError | StackOverflowError e) {
      return withoutTerms(change, e);
    }
  }

  /**
   * A change that spoils a buffer is tried in one more, since the fault may have been another's.
   */
  <E extends Exception> void addPrepared(List<PreparedChange> changes, Target<E> target)
      throws E, IOException {
    var latest = new ArrayList<>(changes);
    var failedOnce = new HashSet<PreparedChange>();
    while (true) {
      try {
        target.add(latest);
        return;
      } catch (IndexingFailure e) {
        PreparedChange failed = e.change();
        if (AnalyzedDocument.EMPTY.equals(failed.document())) {
          throw new AssertionError("a write buffer takes no document at all", e);
        }
        if (!failedOnce.add(failed)) {
          var change = new Change(failed.key(), failed.version(), failed.content().body());
          Collections.replaceAll(latest, failed, withoutTerms(change, e));
        }
      }
    }
  }

  private DocumentAnalyzer analyzerOf(int addedFields) {
    Mapping mapping = latest.get();
    if (addedFields > mapping.added().size()) {
      mostFieldsAsked.accumulateAndGet(addedFields, Math::max);
      throw new FieldsUnknownException();
    }
    return DocumentAnalyzers.of(mapping, addedFields);
  }

  private PreparedChange withoutTerms(Change change, Throwable cause) {
    Head head = change.head();
    unindexed.note(head);
    LOG.error(
        "A document of shard {} failed to index, and is kept without its terms. Health names it.",
        head.key().shard(),
        RedactedFailure.of(cause));
    return PreparedChange.unindexed(change.key(), change.version(), change.body());
  }
}
