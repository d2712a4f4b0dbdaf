package quillstone.simulation.oracle;

/**
 * What a run can break. Each comment says what breaks it. An id's <em>safe version</em> is the
 * greatest that an answer has vouched for.
 */
public enum Promise {
  /** The healed cluster is below the safe version. */
  ACKNOWLEDGED_WRITES_SURVIVE,
  /** A node restarts on an untouched disk without a change that it confirmed. */
  CONFIRMED_MEANS_DURABLE,
  /** A hit is below the safe version. */
  NO_STALE_HIT,
  /** A document of a covered shard is left out, though it must rank. */
  NO_MISSING_HIT,
  /** The hits are not exactly the best of the covered shards. */
  EXACT_RANKING,
  /** A replica that proves itself fresh is below the safe version. */
  ONLY_FRESH_REPLICAS_ANSWER,
  /** A GET is below the safe version. */
  LINEARIZABLE_GET,
  /** A refused write is stored. */
  REFUSED_WRITES_NEVER_TAKE_EFFECT,
  /** Nothing explains a 409 or 410. */
  REFUSALS_ARE_TRUE,
  /** A write ranks above one that began after it was answered, even by a 500. */
  WRITES_KEEP_THEIR_ORDER,
  /** A write has two versions. */
  A_WRITE_TAKES_EFFECT_ONCE,
  /** A write follows a version that its condition or routing forbids. */
  CONDITIONS_HOLD,
  /** The answers "created" and "deleted" do not add up to what exists. */
  EXISTENCE_CHANGES_ONCE,
  /** An operator's command takes effect again when it is delivered again. */
  COMMANDS_KEEP_THEIR_ORDER,
  /** A receipt says "erased" while some drive has the text. */
  ERASED_MEANS_GONE,
  /** A restore ends early. */
  RESTORE_ENDS_WHOLE,
  /** A takedown is missing from a related collection. */
  TAKEDOWNS_HOLD_IN_THEIR_LINEAGE,
  /** A takedown acts in an unrelated collection. */
  TAKEDOWNS_STAY_IN_THEIR_LINEAGE,
  /** A deleted collection serves. */
  A_DELETED_COLLECTION_NEVER_ANSWERS,
  /** An acknowledged change of the catalog is lost with the controllers' logs. */
  CATALOG_OUTLIVES_THE_CONTROLLERS,
  /** A running coordinator answers late. */
  DEADLINE,
  /** With one bad node, the others do not serve a request in full. */
  SERVICE_WITH_ONE_NODE_DOWN,
  /** The healed cluster does not recover as its weather demands. */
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
