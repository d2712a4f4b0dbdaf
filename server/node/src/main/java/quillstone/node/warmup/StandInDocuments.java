package quillstone.node.warmup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import quillstone.model.document.Change;
import quillstone.model.document.Documents;
import quillstone.model.document.Head;
import quillstone.model.document.Key;
import quillstone.model.document.Outcome;
import quillstone.model.document.Write;
import quillstone.model.document.WriteTerms;

/** Answers writes and look-ups at once in the right shape, and keeps nothing. */
final class StandInDocuments implements Documents {
  private static final Key KEY = new Key(0, "1");

  @Override
  public CompletableFuture<List<Outcome>> write(List<Write> writes, WriteTerms terms) {
    return completedFuture(
        Collections.nCopies(
            writes.size(), new Outcome.Written(Head.absent(KEY), true, new byte[0])));
  }

  @Override
  public CompletableFuture<List<Outcome>> get(List<String> ids, long timeoutNanos) {
    return completedFuture(Collections.nCopies(ids.size(), new Outcome.Found(Change.absent(KEY))));
  }
}
