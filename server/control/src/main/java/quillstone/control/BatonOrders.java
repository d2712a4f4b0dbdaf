package quillstone.control;

import java.util.concurrent.CompletableFuture;
import quillstone.control.state.Batons;
import quillstone.control.state.Batons.Baton;
import quillstone.control.state.Command;

/**
 * Has the controllers change the {@link Batons}. Any thread may call it. Each call is safe if it is
 * applied late or twice, and gives the batons as they are after it, whether it took effect or not.
 */
public record BatonOrders(ControlClient client) {
  public CompletableFuture<Batons> pass(String link, long seen, Baton next, long timeoutNanos) {
    return give(new Command.PassBaton(link, seen, next), timeoutNanos);
  }

  public CompletableFuture<Batons> keep(int index, Baton baton, long timeoutNanos) {
    return give(new Command.KeepBaton(index, baton), timeoutNanos);
  }

  private CompletableFuture<Batons> give(Command command, long timeoutNanos) {
    return client
        .order(command, timeoutNanos)
        .thenApply(receipt -> Operator.accepted(receipt).state().batons());
  }
}
