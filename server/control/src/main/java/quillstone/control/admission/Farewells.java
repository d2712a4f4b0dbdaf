package quillstone.control.admission;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import quillstone.control.admission.Readmission.Log;
import quillstone.model.cluster.NodeId;

/**
 * Keeps what other controllers had promised when they stopped cleanly, in memory, and tells it to
 * each one's next life. That life then needs nobody else's word.
 *
 * <p>Invariant: no life has taken part between a farewell and the life that is told of it. Of three
 * voters, a life takes part only once both others have answered it, or the keeper of its farewell
 * has. So the first life to ask here is the first that can have promised more. That would not hold
 * with a second keeper, or with more voters. No step to more can be committed without this log, and
 * any ends the farewell. See journal/clean-stops.md.
 *
 * <p>Owned by the controller's loop.
 */
final class Farewells {
  private static final int VOTERS = 3;

  /** A farewell, and the entry that named the voters when it was left. */
  private record Kept(Floor floor, long votersIndex) {}

  /**
   * The life that has asked last.
   *
   * @param token new with each change of asker, so that a farewell that comes late fits no more
   * @param left by this life
   * @param inherited from the one before
   */
  private record Asker(long nonce, long token, @Nullable Kept left, @Nullable Kept inherited) {}

  /** What to add to an answer. */
  record Word(long token, @Nullable Floor farewell) {}

  private final LongSupplier random;
  private final Map<NodeId, Asker> askers = new HashMap<>();

  Farewells(LongSupplier random) {
    this.random = random;
  }

  static boolean arePossibleAmong(List<NodeId> voters, NodeId one, NodeId other) {
    return voters.size() == VOTERS && voters.contains(one) && voters.contains(other);
  }

  Word answer(NodeId from, long nonce, Log own) {
    Asker asker = askers.get(from);
    if (asker == null || asker.nonce != nonce) {
      asker = new Asker(nonce, random.getAsLong() | 1, null, asker == null ? null : asker.left);
      askers.put(from, asker);
    }
    Kept kept = asker.left != null ? asker.left : asker.inherited;
    return new Word(
        asker.token, kept != null && kept.votersIndex == own.votersIndex() ? kept.floor : null);
  }

  void keep(NodeId from, ReadmissionMessage.Farewell farewell, Log own) {
    Asker asker = askers.get(from);
    if (asker != null && asker.token == farewell.token() && asker.left == null) {
      var kept = new Kept(farewell.floor(), own.votersIndex());
      askers.put(from, new Asker(asker.nonce, asker.token, kept, null));
    }
  }
}
