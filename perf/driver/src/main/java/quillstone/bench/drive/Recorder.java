package quillstone.bench.drive;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import quillstone.bench.check.Audit;
import quillstone.bench.report.Causes;
import quillstone.bench.report.Miss;
import quillstone.bench.report.Outcome;
import quillstone.bench.report.Overdue;
import quillstone.bench.report.Second;
import quillstone.bench.report.Step;
import quillstone.bench.report.Tally;
import quillstone.bench.workload.QueryClass;

/** Gathers one step's measurements from all threads, under its own lock. */
final class Recorder {
  private static final class OpenSecond {
    final Tally queries = new Tally();
    final Tally writes = new Tally();
    final Map<String, Double> serverCounters = new TreeMap<>();
    final List<String> faults = new ArrayList<>();
    final Causes causes = new Causes();
    double leastCoverage = 1;
    long clientHedges;

    Second close(long unixMillis) {
      return new Second(
          queries,
          writes,
          leastCoverage,
          clientHedges,
          new TreeMap<>(serverCounters),
          List.copyOf(faults),
          unixMillis,
          causes);
    }
  }

  private final long startNanos;
  private final long startUnixMillis;
  private final List<String> excusedNodes = new ArrayList<>();
  private final List<OpenSecond> seconds = new ArrayList<>();
  private final Map<QueryClass, Tally> classes = new EnumMap<>(QueryClass.class);
  private final Tally hugeQueries = new Tally();
  private final Tally lateness = new Tally();
  private final List<Audit.Sample> samples = new ArrayList<>();
  private Overdue overdue = Overdue.NONE;
  private long queriesSent;
  private long writesSent;
  private long queriesDone;
  private long writesDone;
  private long queryMisses;
  private long writeMisses;

  Recorder(long startNanos) {
    this.startNanos = startNanos;
    startUnixMillis =
        System.currentTimeMillis() + TimeUnit.NANOSECONDS.toMillis(startNanos - System.nanoTime());
  }

  /** Only the pacer touches what this does, so it never waits for the lock. */
  void sent(boolean write, long lateNanos) {
    lateness.record(Outcome.GOOD, lateNanos);
    queriesSent += write ? 0 : 1;
    writesSent += write ? 1 : 0;
  }

  synchronized void query(
      QueryClass queryClass, Outcome outcome, long dueNanos, long latencyNanos, double coverage) {
    OpenSecond second = secondAt(dueNanos);
    second.queries.record(outcome, latencyNanos);
    second.leastCoverage = Math.min(second.leastCoverage, coverage);
    classes.computeIfAbsent(queryClass, _ -> new Tally()).record(outcome, latencyNanos);
    queryMisses += outcome == Outcome.GOOD ? 0 : 1;
    queriesDone++;
    notifyAll();
  }

  synchronized void missedQuery(long dueNanos, Miss miss) {
    secondAt(dueNanos).causes.addQuery(miss);
  }

  synchronized void missedWrite(long dueNanos, Miss miss) {
    secondAt(dueNanos).causes.addWrite(miss);
  }

  synchronized void excused(List<String> nodes) {
    excusedNodes.addAll(nodes);
  }

  synchronized void overdue(Overdue more) {
    overdue = overdue.plus(more);
  }

  synchronized void hugeQuery(Outcome outcome, long latencyNanos) {
    hugeQueries.record(outcome, latencyNanos);
    queriesDone++;
    notifyAll();
  }

  synchronized void write(Outcome outcome, long dueNanos, long latencyNanos) {
    secondAt(dueNanos).writes.record(outcome, latencyNanos);
    writeMisses += outcome == Outcome.GOOD ? 0 : 1;
    writesDone++;
    notifyAll();
  }

  synchronized void sample(Audit.Sample sample) {
    samples.add(sample);
  }

  synchronized void clientHedges(long atNanos, long count) {
    secondAt(atNanos).clientHedges += count;
  }

  synchronized void serverCounters(long atNanos, Map<String, Double> rises) {
    rises.forEach((name, rise) -> secondAt(atNanos).serverCounters.merge(name, rise, Double::sum));
  }

  synchronized void fault(String what) {
    secondAt(System.nanoTime()).faults.add(what);
  }

  /** Whether a step of this many queries and writes has already missed, even if a few more come. */
  synchronized boolean isHopeless(double queries, double writes) {
    return queryMisses > 1 + 1.2 * queries / Step.QUERIES_PER_MISS
        || writeMisses > 1 + 1.2 * writes / Step.WRITES_PER_MISS;
  }

  /** Waits until no more than this many queries are out, and no more writes. */
  synchronized void awaitAtMost(int requests) throws InterruptedException {
    while (queriesSent - queriesDone > requests || writesSent - writesDone > requests) {
      wait();
    }
  }

  synchronized List<Audit.Sample> samples() {
    return List.copyOf(samples);
  }

  /** The finished step. No request may be out. */
  synchronized Step step(String name, double rate, long lengthNanos, Usage used) {
    int length = (int) Math.ceilDiv(lengthNanos, TimeUnit.SECONDS.toNanos(1));
    secondAt(startNanos + lengthNanos);
    return new Step(
        name,
        rate,
        lengthNanos / 1e9,
        classes,
        Tally.sum(seconds.stream().map(second -> second.writes).toList()),
        hugeQueries,
        used.repeats(),
        lateness,
        overdue,
        used.serverCpuSeconds(),
        used.driverCpuSeconds(),
        IntStream.range(0, length)
            .mapToObj(i -> seconds.get(i).close(startUnixMillis + 1000L * i))
            .toList(),
        List.copyOf(excusedNodes));
  }

  private OpenSecond secondAt(long nanos) {
    int index = (int) Math.max(0, TimeUnit.NANOSECONDS.toSeconds(nanos - startNanos));
    while (seconds.size() <= index) {
      seconds.add(new OpenSecond());
    }
    return seconds.get(index);
  }
}
