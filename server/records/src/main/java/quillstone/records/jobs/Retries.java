package quillstone.records.jobs;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import quillstone.api.document.WriteResult;
import quillstone.http.ApiException;
import quillstone.model.document.Change;
import quillstone.model.document.Outcome;
import quillstone.model.document.Requester;
import quillstone.model.document.WriteTerms;

/** Lets one thread of a job outlast a busy spell, or a node's restart. */
public final class Retries {
  /** A job ends once it has got nowhere for so long. */
  public static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(20);

  private static final long FIRST_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
  private static final long LONGEST_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final long patienceNanos;
  private final boolean patient;
  private final @Nullable JobMandate mandate;
  private long startNanos = System.nanoTime();
  private long pauseNanos;

  public Retries() {
    this(PATIENCE_NANOS, true);
  }

  /** Unless it is patient, progress gains no time. */
  public Retries(long patienceNanos, boolean patient) {
    this(patienceNanos, patient, null);
  }

  Retries(long patienceNanos, boolean patient, @Nullable JobMandate mandate) {
    this.mandate = mandate;
    this.patienceNanos = patienceNanos;
    this.patient = patient;
  }

  /** Whether another try may end otherwise. */
  public static boolean isPassing(Outcome outcome) {
    return outcome.refusalOfLaterWrites() != null;
  }

  public long leftNanos() {
    return Math.max(0, patienceNanos - (System.nanoTime() - startNanos));
  }

  public WriteTerms terms() {
    return new WriteTerms(leftNanos(), patient, mandate == null ? Requester.INSIDE : mandate);
  }

  public void progressed() {
    startNanos = patient ? System.nanoTime() : startNanos;
    pauseNanos = 0;
  }

  /** Waits for something that says nothing about the cluster, so that its time does not count. */
  <T> T excusing(Supplier<T> wait) {
    long beforeNanos = System.nanoTime();
    T result = wait.get();
    startNanos += System.nanoTime() - beforeNanos;
    return result;
  }

  /** Counts time that was lost in a {@link PageRoom}, and throws if that uses up the rest. */
  void charge(long lostNanos) {
    boolean hadTime = leftNanos() > 0;
    startNanos -= lostNanos;
    if (hadTime && leftNanos() == 0) {
      throw new ApiException(
          503,
          "unavailable_shards_exception",
          "the job has waited too long behind batches whose shards did not answer: send the request again if it is still wanted");
    }
  }

  /** Waits before the next try, or throws the obstacle if the time is up. */
  public void pause(ApiException obstacle) {
    LockSupport.parkNanos(
        Math.min(leftNanos(), ThreadLocalRandom.current().nextLong(pauseNanos + 1)));
    pauseNanos = Math.clamp(2 * pauseNanos, FIRST_PAUSE_NANOS, LONGEST_PAUSE_NANOS);
    if (leftNanos() == 0) {
      throw obstacle;
    }
  }

  /** Repeats a round on the ids that it leaves, each with its obstacle, until it leaves none. */
  public void untilDone(List<String> ids, Function<List<String>, Map<String, Outcome>> round) {
    for (List<String> left = ids; !left.isEmpty(); ) {
      if (mandate != null) {
        mandate.require();
      }
      Map<String, Outcome> obstacles = round.apply(left);
      if (obstacles.size() < left.size()) {
        progressed();
      } else {
        pause(WriteResult.errorOf(obstacles.values().iterator().next()));
      }
      left = List.copyOf(obstacles.keySet());
    }
  }

  /** What a read of these ids has found. The others are added to the obstacles. */
  public static Map<String, Change> found(
      List<String> ids, CompletableFuture<List<Outcome>> read, Map<String, Outcome> obstacles) {
    var found = new LinkedHashMap<String, Change>();
    List<Outcome> outcomes = read.join();
    for (int i = 0; i < ids.size(); i++) {
      if (outcomes.get(i) instanceof Outcome.Found(Change change)) {
        found.put(ids.get(i), change);
      } else {
        obstacles.put(ids.get(i), outcomes.get(i));
      }
    }
    return found;
  }
}
