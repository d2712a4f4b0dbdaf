package quillstone.bench.report;

/**
 * The searches that were answered after the deadline, whether in full, in part or by a refusal.
 *
 * @param byDriver those that the driver's own stalls made late
 * @param byCoordinator the others, with whatever delayed them on the way
 */
public record Overdue(long byDriver, long byCoordinator) {
  public static final Overdue NONE = new Overdue(0, 0);

  public Overdue plus(Overdue other) {
    return new Overdue(byDriver + other.byDriver, byCoordinator + other.byCoordinator);
  }
}
