package quillstone.postings.rank;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.BooleanSupplier;
import quillstone.postings.segment.Batch;
import quillstone.postings.segment.Postings;

/**
 * Nominates the documents to whose score one leaf, the driver, contributes.
 *
 * <p>For those documents the bound is flat: the driver, joined with its siblings on the way to the
 * root. Rivals under a {@link Op#BEST} are left out, for a document where one of them wins has its
 * chance in that rival's passes. The siblings are applied one at a time to a batch of the driver's
 * postings, and after each the batch drops what can no longer reach the bar.
 */
final class Pass {
  private record Step(Op op, Bound bound, long cost) {}

  /** Required steps before optional ones, and the rarest first: those drop the most documents. */
  private static final Comparator<Step> ORDER =
      (a, b) -> a.op != b.op ? a.op.compareTo(b.op) : Long.compare(a.cost, b.cost);

  private final Leaf driver;
  private final Scope scope;
  private final Verifier verifier;
  private final Workspace workspace;
  private final List<Step> steps = new ArrayList<>();

  /** For each segment, the most that the steps can add. */
  private final int[] additions;

  Pass(Leaf driver, Scope scope, Verifier verifier, Workspace workspace) {
    this.driver = driver;
    this.scope = scope;
    this.verifier = verifier;
    this.workspace = workspace;
    for (Bound own = driver; own.parent != null; own = own.parent) {
      Group group = own.parent;
      for (Bound sibling : group.children) {
        if (sibling != own && group.op != Op.BEST) {
          addStep(group.op == Op.ANY ? Op.OPTIONAL : group.op, sibling);
        }
      }
    }
    steps.sort(ORDER);
    additions = new int[scope.segments().length];
    for (Step step : steps) {
      if (step.op != Op.LEAST) {
        step.op.joinMaxima(additions, step.bound);
      }
    }
  }

  /** Returns false if it stopped because the search was abandoned. */
  boolean run(BooleanSupplier abandoned) {
    Group parent = driver.parent;
    int[] maxima = (parent != null && parent.op == Op.LEAST ? parent : driver).maxima();
    for (int segment = 0; segment < maxima.length; segment++) {
      Postings postings = driver.postings(segment);
      if (postings != null && maxima[segment] + additions[segment] >= verifier.bar()) {
        scan(segment, postings, maxima[segment]);
        if (verifier.isDueToPoll() && abandoned.getAsBoolean()) {
          return false;
        }
      }
    }
    return true;
  }

  private void scan(int segment, Postings postings, int maximum) {
    Batch batch = workspace.batch;
    int end = scope.rewind(postings, segment);
    for (boolean more = true; more && maximum + additions[segment] >= verifier.bar(); ) {
      int minImpact = driver.impactFor(verifier.bar() - additions[segment], segment);
      more = postings.scan(end, minImpact, batch);
      driver.toUnits(segment, batch.values, batch.size);
      scope.restrict(batch, segment);
      narrow(segment, batch);
      verifier.nominate(segment, batch);
    }
  }

  private void narrow(int segment, Batch batch) {
    int remaining = additions[segment];
    for (int i = 0; i < steps.size() && batch.size > 0; i++) {
      Step step = steps.get(i);
      int maximum = step.bound.maxima()[segment];
      if (maximum < 0) {
        continue; // Had the step been required, the segment would have been skipped.
      }
      step.bound.fill(segment, batch, workspace.columns, 0);
      step.op.join(batch.values, workspace.columns[0], batch.size);
      remaining -= step.op == Op.ALL || step.op == Op.OPTIONAL ? maximum : 0;
      batch.keepAtLeast(Math.max(0, verifier.bar() - remaining));
    }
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
