package quillstone.model.runtime;

import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** A node has many pools for work that is rare, and keeps no thread for them meanwhile. */
public final class IdleThreads {
  private static final int SECONDS = 5;

  private IdleThreads() {}

  /** Has each of the pool's threads end once it has had no work for a few seconds. */
  public static <P extends ThreadPoolExecutor> P endIn(P pool) {
    pool.setKeepAliveTime(SECONDS, TimeUnit.SECONDS);
    pool.allowCoreThreadTimeOut(true);
    return pool;
  }
}
