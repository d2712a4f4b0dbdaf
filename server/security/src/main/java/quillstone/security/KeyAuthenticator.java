package quillstone.security;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import quillstone.http.ApiException;
import quillstone.http.Authenticator;
import quillstone.http.Caller;
import quillstone.model.cluster.NodeId;
import quillstone.model.runtime.Disk;
import quillstone.model.runtime.Loop;
import quillstone.model.runtime.Network;

/** Lets in the keys of the node's own list, but for those that any node's list has revoked. */
final class KeyAuthenticator implements Authenticator {
  private static final String UNREADABLE =
      "it cannot read its API keys, and accepts none: see its log";
  private static final String UNINFORMED =
      "it accepts no API key until it has learned which are revoked, from a majority of the controllers or from a running node";

  private final WatchedKeys list;
  private final RevocationGossip revocations;

  KeyAuthenticator(
      WatchedKeys list,
      Loop loop,
      Network network,
      Disk disk,
      Supplier<List<NodeId>> controllers,
      Supplier<List<NodeId>> members) {
    this.list = list;
    this.revocations =
        RevocationGossip.start(loop, network, disk, controllers, members, list.revoked());
    list.follow(revocations::revoke);
  }

  @Override
  public @Nullable Caller identify(@Nullable String authorization) {
    // Read first: a node learns the revocations before it counts as informed.
    boolean informed = revocations.isInformed();
    Map<String, Caller> callers = list.callers();
    if (callers == null) {
      throw notReady(UNREADABLE);
    }
    String hash = authorization == null ? null : ApiKeys.hashIn(authorization);
    Caller caller =
        hash == null || revocations.isRevoked(ApiKeys.fingerprint(hash)) ? null : callers.get(hash);
    if (caller != null && !informed) {
      throw notReady(UNINFORMED);
    }
    return caller;
  }

  @Override
  public boolean isRevoked(Caller caller) {
    return revocations.isRevoked(caller.key());
  }

  @Override
  public Optional<String> obstacle() {
    if (list.callers() == null) {
      return Optional.of(UNREADABLE);
    }
    return revocations.isInformed() ? Optional.empty() : Optional.of(UNINFORMED);
  }

  /** Not a 401, so that a client tries another coordinator. */
  private static ApiException notReady(String why) {
    return new ApiException(503, "node_not_ready_exception", "this node is not ready: " + why);
  }
}
