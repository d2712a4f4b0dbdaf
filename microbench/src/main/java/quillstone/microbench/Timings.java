package quillstone.microbench;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The CPU time of each of a list of searches. */
record Timings(double[] micros) {
  /** Runs searches 0 to count - 1 on some threads. What comes between searches is not timed. */
  static Timings measure(
      int count, int threads, Executor pool, IntConsumer search, IntConsumer between) {
    double[] micros = new double[count];
    var next = new AtomicInteger();
    Runnable worker =
        () -> {
          for (int i; (i = next.getAndIncrement()) < count; ) {
            between.accept(i);
            long start = CpuClock.threadNanos();
            search.accept(i);
            micros[i] = (CpuClock.threadNanos() - start) / 1e3;
          }
        };
    List<CompletableFuture<Void>> workers =
        Stream.generate(() -> CompletableFuture.runAsync(worker, pool)).limit(threads).toList();
    workers.forEach(CompletableFuture::join);
    return new Timings(micros);
  }

  Timings only(IntPredicate wanted) {
    return new Timings(
        IntStream.range(0, micros.length).filter(wanted).mapToDouble(i -> micros[i]).toArray());
  }

  double mean() {
    return Arrays.stream(micros).average().orElse(Double.NaN);
  }

  double quantile(double share) {
    return Arrays.stream(micros)
        .sorted()
        .skip((long) (share * micros.length))
        .findFirst()
        .orElse(Double.NaN);
  }
}
