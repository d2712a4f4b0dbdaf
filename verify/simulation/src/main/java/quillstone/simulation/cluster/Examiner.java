package quillstone.simulation.cluster;

import static quillstone.testkit.world.Delay.MILLIS;

import quillstone.control.state.Ledger;
import quillstone.model.cluster.ShardSet;
import quillstone.model.freshness.Evidence;
import quillstone.model.freshness.Prover;
import quillstone.simulation.oracle.Oracle;
import quillstone.simulation.oracle.Promise;

/**
 * Asks data nodes to prove themselves fresh, and looks into the store of any that does. Real
 * searches are routed around the replicas that are behind, and so seldom put a proof to the test.
 */
public record Examiner(SimCluster cluster) {
  private static final long PATIENCE_NANOS = 20 * MILLIS;

  /** Shows every data node evidence that was gathered after the floors were taken. */
  public void challengeAll(Evidence evidence, Oracle.Floors floors) {
    cluster.running().forEach(node -> challenge(node, evidence, floors, PATIENCE_NANOS));
  }

  /** Does the same with the marks of this very instant, as a query that took no time would. */
  public void auditAll() {
    cluster.running().forEach(this::audit);
  }

  void audit(SimNode node) {
    Ledger ledger = cluster.register().ledger();
    if (ledger != null && node.data() != null) {
      // Once with every view listed, and once with none.
      for (long common : new long[] {0, ledger.groups().revision()}) {
        challenge(node, ledger.groups().evidence(common), cluster.oracle().floors(), 0);
      }
    }
  }

  private void challenge(
      SimNode node, Evidence evidence, Oracle.Floors floors, long patienceNanos) {
    SimNode.Data data = node.data();
    if (data == null) {
      return;
    }
    var verdict =
        new Prover.Verdict() {
          @Override
          public void fresh(ShardSet shards) {
            floors.checkHeld(
                Promise.ONLY_FRESH_REPLICAS_ANSWER,
                () -> node.id() + ", fresh " + evidence + ",",
                shards.filter(data.store()::holds),
                data.store()::peek);
          }

          @Override
          public void unproven(ShardSet shards) {}
        };
    ShardSet all = ShardSet.range(0, cluster.shape().shards());
    data.loop().execute(() -> data.replica().prove(all, evidence, patienceNanos, verdict));
  }
}
