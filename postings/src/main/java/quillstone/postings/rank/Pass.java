package quillstone.postings.rank;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import quillstone.postings.segment.Batch;
import quillstone.postings.segment.Postings;

/**
 * Nominates the documents to whose score one leaf, the driver, contributes.
 *
 * <p>For those documents the bound is flat: the driver, joined with its siblings on the way to the
 * root. Rivals under a {@link Op#BEST} are left out, for a document where one of them wins has its
 * chance in that rival's passes. The siblings are applied one at a time to a wave of the driver's
 * postings, and after each the wave drops what can no longer reach the bar.
 */
final class Pass {
  private record Step(Op op, Bound bound, long cost) {}

  /** Required steps before optional ones, and the rarest first: those drop the most documents. */
  private static final Comparator<Step> ORDER =
      (a, b) -> a.op != b.op ? a.op.compareTo(b.op) : Long.compare(a.cost, b.cost);

  private final Leaf driver;
  private final Scope scope;
  private final Verifier verifier;
  private final Workspace workspace = Workspace.get();
  private final List<Step> steps = new ArrayList<>();

  /** For each segment, the most that the driver, or the phrase that it is in, can earn. */
  private final int[] maxima;

  /** For each segment, the most that the steps can add. */
  private final int[] additions;

  Pass(Leaf driver, Scope scope, Verifier verifier) {
    this.driver = driver;
    this.scope = scope;
    this.verifier = verifier;

    for (Bound own = driver; own.parent != null; own = own.parent) {
      Group group = own.parent;
      for (Bound sibling : group.children) {
        if (sibling != own && group.op != Op.BEST) {
          addStep(group.op == Op.ANY ? Op.OPTIONAL : group.op, sibling);
        }
      }
    }
    steps.sort(ORDER);
    Group parent = driver.parent;
    maxima = (parent != null && parent.op == Op.LEAST ? parent : driver).maxima();
    additions = new int[scope.segments().length];
    for (Step step : steps) {
      if (step.op != Op.LEAST) {
        step.op.joinMaxima(additions, step.bound);
      }
    }
  }

  void run() {
    workspace.wave.clear();
    for (int first = 0; first < maxima.length; first += Wave.MAX_BATCHES) {
      int end = Math.min(maxima.length, first + Wave.MAX_BATCHES);
      int touched = 0;
      for (int segment = first; segment < end; segment++) {
        Postings postings = driver.postings(segment);
        touched += postings != null && mayReachBar(segment) ? postings.touchStart() : 0;
      }
      workspace.touched += touched;
      for (int segment = first; segment < end; segment++) {
        Postings postings = driver.postings(segment);
        if (postings != null && mayReachBar(segment)) {
          scan(segment, postings);
        }
      }
    }
    finishWave();
  }

  private boolean mayReachBar(int segment) {
    return maxima[segment] + additions[segment] >= verifier.bar();
  }

  private void scan(int segment, Postings postings) {
    Wave wave = workspace.wave;
    scope.rewind(segment, postings);
    for (boolean more = true; more && mayReachBar(segment); ) {
      Batch batch = wave.next();
      int minImpact = driver.impactFor(verifier.bar() - additions[segment], segment);
      more = scope.scan(segment, postings, minImpact, batch);
      driver.toUnits(segment, batch.values, batch.size);
      wave.add(segment, additions[segment]);
      if (wave.isFull()) {
        finishWave();
        verifier.poll();
      }
    }
  }

  private void finishWave() {
    Wave wave = workspace.wave;
    for (int i = 0; i < steps.size() && !wave.isEmpty(); i++) {
      wave.narrow(steps.get(i).op, steps.get(i).bound, verifier.bar());
    }
    wave.drainTo(verifier);
  }

  /** Opens up groups that mean the same as their children one by one, to drop documents sooner. */
  private void addStep(Op op, Bound bound) {
    if (bound instanceof Group group && opens(op, group.op)) {
      for (Bound child : group.children) {
        addStep(op == Op.ALL ? group.op : op, child);
      }
    } else {
      steps.add(new Step(op, bound, bound.cost()));
    }
  }

  private static boolean opens(Op step, Op group) {
    return step == Op.ALL
        ? group == Op.ALL || group == Op.OPTIONAL || group == Op.WITHOUT
        : step == Op.OPTIONAL && group == Op.ANY;
  }
}
