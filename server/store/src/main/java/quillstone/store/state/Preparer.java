package quillstone.store.state;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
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
 * <p>A put that gets here may have been acknowledged, and will come again at every start. So if it
 * fails to index, for a cause that nobody foresaw, it is kept with no terms and noted as {@link
 * Unindexed}.
 */
public final class Preparer {
  private static final Logger LOG = LoggerFactory.getLogger(Preparer.class);

  /** Analysis can take 20 times a change's weight in heap, so heavier ones go one at a time. */
  public static final int LARGE_WEIGHT = 1 << 20;

  public static final int HEAP_PER_WEIGHT = 20;

  /** Something with a write buffer. */
  public interface Target<E extends Exception> {
    void add(List<PreparedChange> changes) throws E;
  }

  /** A collection can have had a thousand mappings, and an analyzer knows every field of one. */
  private static final int KEPT_ANALYZERS = 64;

  /** The analysis of the puts that were validated against one mapping. */
  private record Stage(DocumentAnalyzer analyzer, long mostFieldsOfAValue) {
    Stage(Mapping mapping) {
      this(
          new DocumentAnalyzer(mapping),
          mapping.fields().stream()
              .collect(groupingBy(Mapping.Field::path, counting()))
              .values()
              .stream()
              .reduce(1L, Math::max));
    }
  }

  /** By the count of added fields. */
  private final LoadingCache<Integer, Stage> stages;

  private final Unindexed unindexed;

  private final Object large = new Object();
  private final Supplier<Mapping> latest;
  private final AtomicInteger mostFieldsAsked = new AtomicInteger();

  /**
   * Any call throws {@link FieldsUnknownException} for a put that is ahead of the latest mapping.
   */
  public Preparer(Supplier<Mapping> latest, Unindexed unindexed) {
    this.unindexed = unindexed;
    this.latest = latest;
    stages =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumSize(KEPT_ANALYZERS)
            .build(
                count -> {
                  Mapping mapping = latest.get();
                  if (count > mapping.added().size()) {
                    mostFieldsAsked.accumulateAndGet(count, Math::max);
                    throw new FieldsUnknownException();
                  }
                  return new Stage(mapping.asOf(count));
                });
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

  /** The most bytes of text that its fields and sub-fields can have between them. */
  public long weightOf(Change change) {
    return change.body().length
        * (change.action() == Action.PUT ? stageOf(change).mostFieldsOfAValue : 1);
  }

  /** Prepares and adds the changes, while no other large ones are if these are large. */
  public <E extends Exception> void add(List<Change> changes, Target<E> target)
      throws E, IOException {
    boolean puts = changes.stream().anyMatch(change -> change.action() == Action.PUT);
    if (puts && changes.stream().mapToLong(this::weightOf).sum() > LARGE_WEIGHT) {
      synchronized (large) {
        prepareAndAdd(changes, target);
      }
    } else {
      prepareAndAdd(changes, target);
    }
  }

  public PreparedChange prepare(Change change) {
    DocumentAnalyzer analyzer = stageOf(change).analyzer;
    try {
      return PreparedChange.of(change, analyzer);
    } catch (IOException | RuntimeException | AssertionError | StackOverflowError e) {
      return withoutTerms(change, e);
    }
  }

  /**
   * A change that spoils a buffer is tried in one more, since the fault may have been another's.
   */
  public <E extends Exception> void addPrepared(List<PreparedChange> changes, Target<E> target)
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

  private <E extends Exception> void prepareAndAdd(List<Change> changes, Target<E> target)
      throws E, IOException {
    var prepared = new ArrayList<PreparedChange>(changes.size());
    for (Change change : changes) {
      prepared.add(prepare(change));
    }
    addPrepared(prepared, target);
  }

  private Stage stageOf(Change change) {
    return stages.get(change.action() == Action.PUT ? change.version().fields() : 0);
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
