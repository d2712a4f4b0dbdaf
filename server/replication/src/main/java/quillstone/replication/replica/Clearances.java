package quillstone.replication.replica;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import quillstone.control.shards.Group;
import quillstone.model.document.Head;
import quillstone.model.document.Key;
import quillstone.replication.message.Occupant;
import quillstone.replication.message.Reply.Clearance;
import quillstone.replication.message.Request;
import quillstone.replication.message.Request.ExistenceClaim;
import quillstone.replication.storage.ExistenceClaims;
import quillstone.replication.storage.Promises;

/**
 * Answers a version round's claims on existence. A claim is judged, and its id's clock raised, in
 * one step. So of two writes, the one with the higher stamp is the one that learns of the other.
 */
record Clearances(ExistenceClaims existence, Promises promises, Clocks clocks) {
  /**
   * @param granted for each of the request's ballots, whether it was promised. That of a write
   *     which has to wait is taken back, or the write that it waits for would not be confirmed
   * @param askedAt the {@linkplain Promises#moment moment} at which the heads were asked for
   */
  List<Clearance> judge(
      Request.ReadVersions request,
      List<Head> heads,
      List<Boolean> granted,
      Group group,
      long askedAt) {
    List<ExistenceClaim> claims = request.existenceClaims();
    var balloted = new BitSet();
    var refused = new BitSet();
    for (int i = 0; i < granted.size(); i++) {
      balloted.set(request.claims().get(i).place());
      refused.set(request.claims().get(i).place(), !granted.get(i));
    }
    var clearances = new ArrayList<>(Collections.nCopies(claims.size(), Clearance.LEASED));
    // These writes share a clock, so those that change the occupant must make the others wait.
    for (boolean changing : List.of(true, false)) {
      for (int i = 0; i < claims.size(); i++) {
        ExistenceClaim claim = claims.get(i);
        Head head = heads.get(claim.place());
        if (!refused.get(claim.place())
            && changing != claim.leaves().equals(Occupant.of(claim.greatestWith(head)))) {
          boolean low = isLow(claim, head.key(), balloted.get(claim.place()));
          clearances.set(
              i,
              changing && mayHaveUnknownRival(claim, head.key(), askedAt)
                  ? Clearance.LEASED
                  : existence.judge(claim, head, group, low));
        }
      }
    }
    var writing = new BitSet();
    var waiting = new BitSet();
    var unrefusable = new BitSet();
    for (int i = 0; i < claims.size(); i++) {
      int place = claims.get(i).place();
      writing.set(place);
      unrefusable.set(place, !balloted.get(place) && claims.get(i).leaves().routing() == null);
      switch (clearances.get(i)) {
        case CLEAR, LOW_CLOCK ->
            clocks.noteCleared(request.keys().get(place), claims.get(i).stamp().clock());
        case LEASED, STALLED -> waiting.set(place);
      }
    }
    for (int i = 0; i < granted.size(); i++) {
      Request.Claim ballot = request.claims().get(i);
      int place = ballot.place();
      // A takedown claims no existence, and yet is no reader: it waits for no creation.
      boolean reading =
          !writing.get(place) && ballot.renewal() == null && !ballot.routed() && !ballot.urgent();
      if (granted.get(i)
          && (reading
              ? !existence.admitsReader(ballot.ballot(), heads.get(place))
              : waiting.get(place))) {
        promises.release(request.keys().get(place), ballot);
        granted.set(i, false);
      }
    }
    // A read or a refusal needs no clearance to rest on a head.
    for (int i = unrefusable.nextClearBit(0);
        i < heads.size();
        i = unrefusable.nextClearBit(i + 1)) {
      if (request.intent() != Request.Intent.READ || !existence.awaitsRival(heads.get(i))) {
        existence.noteRelied(heads.get(i).key(), heads.get(i).version().stamp());
      }
    }
    return clearances;
  }

  /**
   * A put of another routing, cleared here before a restart, may be stored on one peer alone. Its
   * number could later put it above this write, so the seat must first have heard from both peers.
   * Claims have routings only during an upgrade from 0.6.
   */
  private boolean mayHaveUnknownRival(ExistenceClaim claim, Key key, long askedAt) {
    return claim.leaves().routing() != null && promises.mayHaveForgotten(key, askedAt);
  }

  /**
   * A ballot raised the clock before its lookup. A write that was judged meanwhile knew nothing of
   * it, and with the same clock may rank above it.
   */
  private boolean isLow(ExistenceClaim claim, Key key, boolean balloted) {
    long clock = claim.stamp().clock();
    return balloted
        ? clocks.of(key) > clock || clocks.clearedOf(key) >= clock
        : clocks.of(key) >= clock;
  }
}
