package quillstone.control;

import java.util.concurrent.TimeUnit;
import quillstone.control.state.ClusterState;
import quillstone.control.state.Command;
import quillstone.control.state.SigningKey;
import quillstone.model.runtime.Loop;

/** Offers the controllers a key for as long as the cluster has none. Each coordinator runs one. */
public final class SigningKeyMaker {
  private static final long PERIOD_NANOS = TimeUnit.SECONDS.toNanos(5);

  private SigningKeyMaker() {}

  /** Once the node has joined. */
  public static void start(Loop loop, ControlClient client) {
    loop.execute(() -> offerIfLacking(loop, client));
  }

  private static void offerIfLacking(Loop loop, ControlClient client) {
    ClusterState state = client.state();
    if (state.signingKey() == null) {
      var _ = client.order(new Command.AdoptSigningKey(SigningKey.generate()), PERIOD_NANOS);
    }
    loop.schedule(PERIOD_NANOS, () -> offerIfLacking(loop, client));
  }
}
