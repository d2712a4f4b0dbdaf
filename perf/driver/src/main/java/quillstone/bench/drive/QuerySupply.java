package quillstone.bench.drive;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import quillstone.bench.workload.QueryMix;
import quillstone.bench.workload.TextQuery;

/** Draws queries a batch ahead on another thread, to spare the pacer, which owns this object. */
final class QuerySupply {
  /** 80 ms of queries at 25,000 a second. */
  private static final int BATCH = 2048;

  /** A query, with the request that asks it. */
  record Ready(TextQuery query, byte[] body, boolean repeat) {
    static Ready of(TextQuery query, boolean repeat) {
      return new Ready(query, query.requestBody(), repeat);
    }
  }

  private final QueryMix mix;
  private Iterator<Ready> current = Collections.emptyIterator();
  private CompletableFuture<List<Ready>> ahead;
  private long repeats;

  QuerySupply(QueryMix mix) {
    this.mix = mix;
    this.ahead = CompletableFuture.completedFuture(draw());
  }

  Ready next() {
    if (!current.hasNext()) {
      current = ahead.join().iterator();
      ahead = CompletableFuture.supplyAsync(this::draw);
    }
    Ready ready = current.next();
    repeats += ready.repeat() ? 1 : 0;
    return ready;
  }

  /** How many of the queries handed out had been drawn before. */
  long repeats() {
    return repeats;
  }

  private List<Ready> draw() {
    var batch = new ArrayList<Ready>(BATCH);
    while (batch.size() < BATCH) {
      long before = mix.repeats();
      TextQuery query = mix.next();
      batch.add(Ready.of(query, mix.repeats() > before));
    }
    return batch;
  }
}
