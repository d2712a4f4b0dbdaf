package quillstone.simulation.oracle;

/** What a run can break. */
public enum Promise {
  ACKNOWLEDGED_WRITES_SURVIVE,
  CONFIRMED_MEANS_DURABLE,
  NO_STALE_HIT,
  NO_MISSING_HIT,
  EXACT_RANKING,
  ONLY_FRESH_REPLICAS_ANSWER,
  LINEARIZABLE_GET,
  REFUSED_WRITES_NEVER_TAKE_EFFECT,
  REFUSALS_ARE_TRUE,
  WRITES_KEEP_THEIR_ORDER,
  A_WRITE_TAKES_EFFECT_ONCE,
  CONDITIONS_HOLD,
  EXISTENCE_CHANGES_ONCE,
  COMMANDS_KEEP_THEIR_ORDER,
  ERASED_MEANS_GONE,
  RESTORE_ENDS_WHOLE,
  TAKEDOWNS_HOLD_IN_THEIR_LINEAGE,
  TAKEDOWNS_STAY_IN_THEIR_LINEAGE,
  A_DELETED_COLLECTION_NEVER_ANSWERS,
  CATALOG_OUTLIVES_THE_CONTROLLERS,
  DEADLINE,
  SERVICE_WITH_ONE_NODE_DOWN,
  PROGRESS_AFTER_HEALING;

  /** A promise that was not kept. */
  public static final class Broken extends AssertionError {
    private final Promise promise;

    private Broken(Promise promise, String how) {
      super(promise + ": " + how);
      this.promise = promise;
    }

    public Promise promise() {
      return promise;
    }
  }

  public Broken broken(String how) {
    return new Broken(this, how);
  }
}
