package quillstone.scatter.inquiry;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quillstone.scatter.dispatch.QueryEvidence;

/** The evidence of some queries, which is read while they get ready. Owned by the loop. */
final class PendingEvidence {
  private final List<Consumer<QueryEvidence>> waiters = new ArrayList<>();
  private @Nullable QueryEvidence evidence;

  /** Actions run in the order in which they were given. */
  void whenRead(Consumer<QueryEvidence> action) {
    if (evidence == null) {
      waiters.add(action);
    } else {
      action.accept(evidence);
    }
  }

  void complete(QueryEvidence read) {
    evidence = read;
    waiters.forEach(action -> action.accept(read));
    waiters.clear();
  }
}
