package quillstone.checker.history;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.time.Duration;
import java.util.List;

/** One line of a history. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "event")
public sealed interface Event {
  /** In place of an HTTP status: the request may have arrived, and no reply came. */
  int NO_REPLY = 0;

  /** In place of an HTTP status: no connection could be made. */
  int NOT_SENT = 1;

  /** Long enough to outlast a pause, since a write with no reply weakens the checks of its key. */
  Duration PATIENCE = Duration.ofSeconds(30);

  /**
   * The first event.
   *
   * @param tag starts every id and word of this run
   * @param local whether the faults are the checker's own, so that each {@link Phase} names its
   *     victims
   */
  record Header(int format, String tag, int keys, int shards, long seed, boolean local)
      implements Event {
    public static final int FORMAT = 2;
  }

  /** A request, with one or more items, that is about to go to the coordinator {@code via}. */
  sealed interface Request extends Event {
    long id();

    String via();
  }

  /** What came back for the request {@code id}: one result for each of its items. */
  sealed interface Answer extends Event {
    long id();

    long micros();
  }

  record Writing(long id, String via, List<Write> writes) implements Request {}

  record Written(long id, long micros, List<Integer> statuses) implements Answer {}

  record Getting(long id, String via, List<Integer> keys) implements Request {}

  record Got(long id, long micros, List<Read> reads) implements Answer {}

  record Searching(long id, String via, List<Search> searches) implements Request {}

  record Searched(long id, long micros, List<Result> results) implements Answer {}

  record Listing(long id, String via) implements Request {}

  /** The receipts of this run's keys. The list is {@code whole} if its last page was reached. */
  record Listed(long id, long micros, List<Receipt> receipts, boolean whole) implements Answer {}

  /** All that several clients asked of one id, which nothing else touches. */
  record Raced(String document, List<RaceStep> steps) implements Event {}

  /** All that an operator and some clients asked of the indices whose names begin so. */
  record IndicesChanged(String family, List<LineageStep> steps) implements Event {}

  /** All that was asked through one alias, and done to the indices behind it. */
  record Reindexed(String family, List<AliasStep> steps) implements Event {}

  /** A file in a node's folder has text of these keys. */
  record OnDisk(String file, List<Integer> keys) implements Event {}

  /**
   * The state of the cluster from here to the next phase.
   *
   * @param struck the coordinators on faulted nodes
   * @param withoutMajority shards of which two replicas are down throughout
   * @param planned whether it is an operator's work, which may cost the others no request
   */
  record Phase(
      String name,
      long epochMillis,
      List<String> struck,
      List<Integer> withoutMajority,
      boolean planned)
      implements Event {
    public Phase(
        String name, long epochMillis, List<String> struck, List<Integer> withoutMajority) {
      this(name, epochMillis, struck, withoutMajority, false);
    }

    public static Phase of(String name) {
      return new Phase(name, System.currentTimeMillis(), List.of(), List.of());
    }

    public Phase unplanned() {
      return new Phase(name, epochMillis, struck, withoutMajority);
    }
  }

  /** An answer that the manual does not allow, or a document that no client wrote. */
  record Garbled(long id, String problem, String body) implements Event {}

  /** What came back for a request that was wrong on purpose. {@code reason} may be empty. */
  record Mistaken(String mistake, int status, long micros, String reason) implements Event {}

  /** A broken promise that a fault or a search of the logs has found by requests of its own. */
  record Breach(Promise promise, String evidence) implements Event {}

  /** Something that a healed cluster should have done, and did not in all the time it was given. */
  record Stuck(String what) implements Event {}
}
