package quillstone.node.practice;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quillstone.engine.UnnoticedStore;

/** Runs a node's sessions of practice when its {@link Timetable} says, on the calling thread. */
public final class Practice {
  private static final Logger LOG = LoggerFactory.getLogger(Practice.class);

  /** Between two looks at whether the cluster has grown. */
  private static final long DORMANT_NANOS = SECONDS.toNanos(2);

  /** After each real search it sends nothing for one or two of these. */
  private static final long LOOK_NANOS = MILLISECONDS.toNanos(50);

  private static final int LOOKS_PER_READING = 10;

  /** The node that practises. */
  public interface Host {
    /** Whether the cluster holds enough to repay a practice. It may block. */
    boolean isWorthwhile();

    /** Whether others could take all of its searches while it practises. It may block. */
    boolean mayStandBack();

    /**
     * Whether it can spare all the memory, disk, files and threads that a stage may come to take.
     */
    boolean hasRoomToBegin();

    /** Whether a margin of each is left beside an open stage. */
    boolean hasRoomToGoOn();

    /** Changes with each search that it takes any part in. Any thread may ask, and often. */
    double searches();

    /** Blocks until the stage serves. */
    Stage open(Backstage backstage) throws IOException, InterruptedException;

    /** What it may search of its own documents. */
    Optional<UnnoticedStore> store();
  }

  private final Host host;
  private final Backstage backstage = new Backstage();
  private final StandingBack standingBack;
  private final Timetable timetable;
  private final AtomicLong answered = new AtomicLong();
  private volatile double seenSearches;
  private volatile boolean justSearched;

  public Practice(Host host) {
    this(host, Timetable.MOST_REQUESTS);
  }

  /** It ends once so many requests have been answered, if not before. */
  public Practice(Host host, long mostRequests) {
    standingBack = new StandingBack(host.mayStandBack());
    timetable = new Timetable(mostRequests, standingBack);
    this.host = host;
  }

  /** Whether askers should prefer the node's fellows for now. Any thread may ask. */
  public boolean standsBack() {
    return standingBack.isActive();
  }

  /** Returns once the node needs no more practice. */
  public void run() throws InterruptedException {
    try {
      practise();
    } finally {
      standingBack.end();
    }
  }

  private void practise() throws InterruptedException {
    while (!host.isWorthwhile()) {
      LockSupport.parkNanos(DORMANT_NANOS);
    }
    seenSearches = host.searches();
    var workload = new Workload(backstage);
    while (!timetable.isOver()) {
      follow(workload);
      if (!timetable.mayBegin()) {
        continue;
      }
      if (!host.hasRoomToBegin()) {
        // With no practice, only searches can warm it.
        standingBack.end();
        continue;
      }
      Throwable failure = runSession(workload);
      if (failure != null) {
        LOG.warn("The practice failed, so the first searches may be slow", failure);
        return;
      }
    }
  }

  /** Returns what ended it early, if anything. What fails while the stage is closed is no harm. */
  private @Nullable Throwable runSession(Workload workload) throws InterruptedException {
    var cues = new SessionCues();
    timetable.begin();
    Thread session = backstage.start(() -> act(cues));
    while (session.isAlive()
        && backstage.failure() == null
        && !timetable.mustEnd()
        && host.hasRoomToGoOn()) {
      follow(workload);
    }
    Throwable failure = backstage.failure();
    cues.ended = true;
    session.join();
    timetable.end();
    backstage.forgetFailure();
    if (timetable.isOver() && timetable.isFree()) {
      // The stage has filled the old generation, which would otherwise be marked under clients.
      System.gc();
    }
    return failure;
  }

  private void act(Session.Cues cues) {
    try (Stage stage = host.open(backstage)) {
      new Session(cues, answered).run(stage, host::store, answered.get());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Watches the node for the time of one reading. */
  private void follow(Workload workload) {
    int searched = 0;
    double before = seenSearches;
    for (int look = 0; look < LOOKS_PER_READING; look++) {
      LockSupport.parkNanos(LOOK_NANOS);
      double searches = host.searches();
      justSearched = searches != seenSearches;
      seenSearches = searches;
      searched += justSearched ? 1 : 0;
    }
    timetable.note(
        workload.read(
            backstage,
            (double) searched / LOOKS_PER_READING,
            seenSearches - before,
            answered.get()));
  }

  private final class SessionCues implements Session.Cues {
    volatile boolean ended;

    @Override
    public boolean mustYield() {
      return !timetable.isFree()
          || (!standingBack.isSpared() && (justSearched || host.searches() != seenSearches));
    }

    @Override
    public long gapNanos() {
      return timetable.gapNanos();
    }

    @Override
    public boolean mustEnd() {
      return ended;
    }
  }
}
