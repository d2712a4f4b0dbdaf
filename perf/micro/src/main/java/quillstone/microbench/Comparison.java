package quillstone.microbench;

import java.io.PrintStream;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import quillstone.bench.workload.QueryClass;
import quillstone.bench.workload.TextQuery;
import quillstone.model.cluster.ShardSet;
import quillstone.model.search.Task;

/** Times the same searches on several indexes, ours first, and fails if their answers differ. */
final class Comparison {
  /** One query, as a node gets it. */
  record Job(TextQuery query, Task.Rank task, ShardSet shards) {}

  /** The indexes take turns, so that a change in the machine's speed falls on all alike. */
  private static final int JOBS_PER_TURN = 500;

  private final List<Contender> contenders;
  private final List<Job> jobs;
  private final List<Timings> timings;

  /** The other indexes run only the first {@code othersLimit} jobs. */
  Comparison(List<Contender> contenders, List<Job> jobs, int othersLimit) {
    this.contenders = contenders;
    this.jobs = jobs;
    timings = contenders.stream().map(c -> new Timings(c.name(), new double[jobs.size()])).toList();
    var previous = new Contender.Answer[jobs.size()];
    for (int from = 0; from < jobs.size(); from += JOBS_PER_TURN) {
      for (int c = 0; c < contenders.size(); c++) {
        for (int i = from; i < Math.min(jobs.size(), from + JOBS_PER_TURN); i++) {
          Job job = jobs.get(i);
          var search = contenders.get(c).prepare(job.task, job.shards);
          long start = CpuClock.threadNanos();
          Contender.Answer answer = c == 0 || i < othersLimit ? search.get() : null;
          timings.get(c).micros()[i] =
              answer == null ? Double.NaN : (CpuClock.threadNanos() - start) / 1e3;
          float floor = c == 1 ? job.task.floor().score() : 0;
          if (c > 0 && answer != null && !agree(previous[i], answer, floor)) {
            throw new IllegalStateException(
                "%s gives %s, and ours %s, for %s"
                    .formatted(
                        contenders.get(c).name(), answer, previous[i], job.task.search().query()));
          }
          previous[i] = answer;
        }
      }
    }
  }

  /** Each ratio is over just the jobs that both ran. */
  void print(PrintStream out) {
    out.printf("%-14s %6s %7s %7s %7s %7s", "us of CPU", "jobs", "mean", "median", "p99", "p99.9");
    timings.stream().skip(1).forEach(other -> out.printf(" %8s %5s", other.name(), "ratio"));
    out.println();
    for (QueryClass kind : QueryClass.values()) {
      printRow(out, kind.label(), i -> jobs.get(i).query.queryClass() == kind);
    }
    printRow(out, "filtered", i -> jobs.get(i).query.filter() != null);
    printRow(out, "all", _ -> true);
  }

  /** The mean of one index, over the jobs that all ran. */
  double mean(int contender) {
    return timings.get(contender).only(timings.getLast()::ran).mean();
  }

  /**
   * Lists the jobs on which ours took longest beyond twice the time of the last index. Many times
   * as many are first timed again, since one run can meet a stall of the machine.
   */
  void printWorst(PrintStream out, int count) {
    double[] ours = timings.getFirst().micros().clone();
    double[] theirs = timings.getLast().micros().clone();
    Comparator<Integer> worstFirst = Comparator.comparingDouble(i -> 2 * theirs[i] - ours[i]);
    List<Integer> suspects =
        IntStream.range(0, jobs.size())
            .filter(timings.getLast()::ran)
            .boxed()
            .sorted(worstFirst)
            .limit(10L * count)
            .toList();
    for (int i : suspects) {
      ours[i] = Math.min(ours[i], micros(contenders.getFirst(), jobs.get(i)));
      theirs[i] = Math.min(theirs[i], micros(contenders.getLast(), jobs.get(i)));
    }
    for (int i : suspects.stream().sorted(worstFirst).limit(count).toList()) {
      out.printf("%8.0f %8.0f %s%n", ours[i], theirs[i], jobs.get(i).task.search().query());
    }
  }

  private static double micros(Contender contender, Job job) {
    var search = contender.prepare(job.task, job.shards);
    long start = CpuClock.threadNanos();
    var _ = search.get();
    return (CpuClock.threadNanos() - start) / 1e3;
  }

  private void printRow(PrintStream out, String label, IntPredicate wanted) {
    Timings ours = timings.getFirst().only(wanted);
    if (ours.micros().length == 0) {
      return;
    }
    out.printf(
        "%-14s %6d %7.1f %7.1f %7.0f %7.0f",
        label,
        ours.micros().length,
        ours.mean(),
        ours.quantile(0.5),
        ours.quantile(0.99),
        ours.quantile(0.999));
    for (Timings other : timings.subList(1, timings.size())) {
      double mean = other.only(wanted).mean();
      out.printf(
          " %8.0f %5.1f", mean, mean / timings.getFirst().only(wanted.and(other::ran)).mean());
    }
    out.println();
  }

  /** Only the first index is given the floor, so the next one's hits below that are left out. */
  private static boolean agree(Contender.Answer ours, Contender.Answer theirs, float floor) {
    List<Float> wanted = theirs.scores().stream().filter(s -> s >= floor).toList();
    return ours.total() == theirs.total() && ours.scores().equals(wanted);
  }
}
