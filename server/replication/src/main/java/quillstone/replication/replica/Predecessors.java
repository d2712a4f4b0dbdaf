package quillstone.replication.replica;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import quillstone.model.document.Key;
import quillstone.replication.message.Exchanges.Exchange;
import quillstone.replication.message.Reply;
import quillstone.replication.message.Request;
import quillstone.replication.message.Request.Claim;
import quillstone.replication.message.Scope;
import quillstone.replication.storage.Promises;
import quillstone.replication.storage.Tenure.Predecessor;

/**
 * Lets a new member confirm a ballot from before its time, by asking the member whose seat it took.
 * Otherwise a write that a move interrupts could not learn its outcome while one replica is away.
 */
final class Predecessors {
  private final ReplicaContext local;
  private final Promises promises;

  Predecessors(ReplicaContext local) {
    this.local = local;
    this.promises = local.intake.promises();
  }

  /** Nothing waits for the reply, which may never come. A writer renews its claim several times. */
  void ask(List<Key> keys, List<Claim> claims, Scope scope) {
    var questions = new LinkedHashMap<Predecessor, List<Claim>>();
    for (Claim claim : claims) {
      Predecessor predecessor =
          claim.renewal() != null ? promises.whoKnowsOf(keys.get(claim.place()), claim) : null;
      if (predecessor != null) {
        questions.computeIfAbsent(predecessor, _ -> new ArrayList<>()).add(claim);
      }
    }
    questions.forEach((predecessor, renewals) -> send(predecessor, keys, renewals, scope));
  }

  private void send(Predecessor predecessor, List<Key> keys, List<Claim> renewals, Scope scope) {
    Exchange exchange =
        local.exchanges.open(
            List.of(predecessor.node()),
            scope,
            () -> new Request.Recall(keys, renewals, predecessor.leftBy()),
            (_, reply) -> {
              for (Claim renewal : ((Reply.Recalled) reply).unrivalled()) {
                promises.inherit(keys.get(renewal.place()), renewal, predecessor);
              }
            });
    local.loop.schedule(Claim.LEASE_NANOS, exchange::close);
  }

  /** It answers only once it knows that it has left, and so will promise no more. */
  Reply answer(Request.Recall recall, Scope scope) {
    long revision = local.placement.groups().revision();
    if (revision < recall.leftBy()) {
      return new Reply.Declined(Reply.Obstacle.OTHER_VIEW, revision);
    }
    List<Claim> own =
        recall.renewals().stream()
            .filter(claim -> promises.satBefore(recall.keys().get(claim.place()), recall.leftBy()))
            .toList();
    // The seat may have changed hands twice.
    ask(recall.keys(), own, scope);
    return new Reply.Recalled(
        own.stream()
            .filter(claim -> recallsNoRival(recall.keys().get(claim.place()), claim))
            .toList());
  }

  /**
   * Invariant: a successor that confirms the write counts as a witness that none has overtaken it.
   * A plain write may have, which claims no ballot.
   */
  private boolean recallsNoRival(Key key, Claim claim) {
    return promises.recallsNoRival(key, claim)
        && local.existence.recallsNoRival(key, requireNonNull(claim.renewal()).sent());
  }
}
