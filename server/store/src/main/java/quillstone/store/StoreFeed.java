package quillstone.store;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import quillstone.index.io.BlockPool;
import quillstone.store.state.IndexState;
import quillstone.store.upkeep.Pace;
import quillstone.store.upkeep.Workers;

/** Runs a store's {@link IndexFollower}, if it has one. Thread-safe. */
final class StoreFeed implements IndexFollower.Feed, AutoCloseable {
  private static final Duration REVIEW_PAUSE = Duration.ofSeconds(1);

  private final IndexState state;
  private final BlockPool pool;
  private final Pace pace;
  private final Workers thread = new Workers("index-table", 1);
  private final Runnable keepReviewing = thread.repeatOnceNeeded(REVIEW_PAUSE, this::review);
  private volatile @Nullable IndexFollower follower;

  StoreFeed(IndexState state, BlockPool pool, Pace pace) {
    this.pace = pace;
    this.state = state;
    this.pool = pool;
  }

  @Override
  public Snapshot pin() {
    return state.pin();
  }

  @Override
  public long changeCount() {
    return state.changeCount();
  }

  @Override
  public long removalCount() {
    return state.removalCount();
  }

  @Override
  public BlockPool pool() {
    return pool;
  }

  @Override
  public void attach(IndexFollower attached) {
    follower = attached;
    pace.noteFollower(attached);
    state.onRewrite(rewrite -> rewrite.describeTo(attached));
  }

  @Override
  public void requestReview() {
    keepReviewing.run();
    thread.start(this::review);
  }

  @Override
  public boolean isClosed() {
    return thread.isClosed();
  }

  /** See {@link IndexFollower#forgetDead}. */
  CompletableFuture<Void> forgetDead() {
    IndexFollower known = follower;
    return known == null ? CompletableFuture.allOf() : thread.run(known::forgetDead);
  }

  @Override
  public void close() {
    thread.close();
    IndexFollower known = follower;
    if (known != null) {
      known.close();
    }
  }

  private void review() {
    IndexFollower known = follower;
    if (known != null) {
      known.review();
    }
  }
}
