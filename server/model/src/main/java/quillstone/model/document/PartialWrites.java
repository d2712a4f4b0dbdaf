package quillstone.model.document;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** Makes some of a call's writes, and keeps the order of each id's. */
public final class PartialWrites {
  private PartialWrites() {}

  /** A write that is not admitted gets the refusal, as do its id's later puts and deletes. */
  public static CompletableFuture<List<Outcome>> write(
      Documents documents,
      List<Write> writes,
      WriteTerms terms,
      Predicate<Write> admits,
      CompletableFuture<Outcome> refusal) {
    return write(documents, writes, terms, admits, refusal, /* takedownsPass= */ true);
  }

  /**
   * The same where the index is changing for the writes that are not admitted. Their caller sends
   * them again unseen, so their ids' later takedowns get the refusal too, and stay behind them.
   */
  public static CompletableFuture<List<Outcome>> writeDuringChange(
      Documents documents,
      List<Write> writes,
      WriteTerms terms,
      Predicate<Write> admits,
      CompletableFuture<Outcome> refusal) {
    return write(documents, writes, terms, admits, refusal, /* takedownsPass= */ false);
  }

  private static CompletableFuture<List<Outcome>> write(
      Documents documents,
      List<Write> writes,
      WriteTerms terms,
      Predicate<Write> admits,
      CompletableFuture<Outcome> refusal,
      boolean takedownsPass) {
    var admitted = new ArrayList<Write>();
    var refused = new BitSet();
    var refusedIds = new HashSet<String>();
    for (int i = 0; i < writes.size(); i++) {
      Write write = writes.get(i);
      boolean inOrder =
          (takedownsPass && write.action() == Action.TAKEDOWN) || !refusedIds.contains(write.id());
      if (inOrder && admits.test(write)) {
        admitted.add(write);
      } else {
        refused.set(i);
        refusedIds.add(write.id());
      }
    }
    CompletableFuture<List<Outcome>> written =
        admitted.isEmpty() ? completedFuture(List.of()) : documents.write(admitted, terms);
    return written.thenCombine(
        refusal,
        (outcomes, ofOthers) -> {
          Iterator<Outcome> next = outcomes.iterator();
          var all = new ArrayList<Outcome>(writes.size());
          var failed = new HashMap<String, Outcome>();
          for (Write write : writes) {
            Outcome outcome =
                refused.get(all.size()) ? failed.getOrDefault(write.id(), ofOthers) : next.next();
            Outcome later = outcome.refusalOfLaterWrites();
            if (later != null) {
              failed.putIfAbsent(write.id(), later);
            }
            all.add(outcome);
          }
          return all;
        });
  }
}
