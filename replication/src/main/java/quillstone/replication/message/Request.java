package quillstone.replication.message;

import java.util.List;
import quillstone.model.document.Change;
import quillstone.model.document.Key;
import quillstone.model.freshness.LogPosition;

/** What a replica may be asked. Each is safe to repeat. */
public sealed interface Request {
  /** Part of a quorum, so only a serving replica answers. */
  sealed interface FromCoordinator extends Request {}

  /** Part of a copy. A replica that has not recovered answers too, or a cold start would hang. */
  sealed interface FromPeer extends Request {}

  /** Why versions are being read, in order of the room that it will take. */
  enum Intent {
    READ,
    REMOVE,
    PUT
  }

  /** Reads the keys' versions and clocks, and raises the clocks to {@code clock}. */
  record Survey(Intent intent, List<Key> keys, long clock) implements FromCoordinator {}

  /** Raises the keys' clocks, after a survey whose guess was too low. */
  record Raise(List<Key> keys, long clock) implements FromCoordinator {}

  /** Makes the changes durable and searchable. */
  record Store(List<Change> changes) implements FromCoordinator {}

  /** Asks for the keys' current changes, bodies included. */
  record Read(List<Key> keys) implements FromCoordinator {}

  /** Asks only whether the peer is there, and in this view. */
  record Hello() implements FromPeer {}

  /** Asks for the heads that the peer's log holds after the position. */
  record Follow(LogPosition after, boolean toRecover) implements FromPeer {}

  /**
   * Asks for the heads of the scope's first shard after this id, and of more shards if they fit.
   */
  record Scan(String afterId) implements FromPeer {}

  /** Asks for changes that the sender lacks. */
  record Fetch(List<Key> keys) implements FromPeer {}

  /** Asks the peer to set aside the files of the scope's one shard. */
  record Export() implements FromPeer {}

  /** Asks for the next bytes of an exported file. */
  record ReadFile(long export, String name, long offset) implements FromPeer {}
}
