package quillstone.checker.judge;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import quillstone.checker.history.Event.Listed;
import quillstone.checker.history.Promise;
import quillstone.checker.history.Receipt;
import quillstone.checker.history.Write.Kind;

/** Judges lists of takedowns, and what their receipts say of erasure. */
final class Receipts {
  /** By number, the takedowns that were sent before any of their key was settled. */
  private final Map<Long, Attempt> firsts = new HashMap<>();

  private final BitSet erased = new BitSet();

  void sent(Register register, Attempt attempt) {
    if (attempt.is(Kind.TAKEDOWN) && !register.isTakenDownBefore(attempt.sentAt)) {
      firsts.put(attempt.write.number(), attempt);
    }
  }

  void listed(Listed list, Register[] registers, long start) {
    var listed = new BitSet();
    for (Receipt receipt : list.receipts()) {
      Attempt first = firsts.get(receipt.write());
      if (first == null
          || first.write.key() != receipt.key()
          || first.outcome == Outcome.REFUSED
          || listed.get(receipt.key())) {
        registers[receipt.key()].violated(
            Promise.RECEIPTS, receipt + " is doubled, or is not that of a first takedown");
      }
      listed.set(receipt.key());
      erased.set(receipt.key(), receipt.erased() || erased.get(receipt.key()));
    }
    for (int key = 0; list.whole() && key < registers.length; key++) {
      if (!listed.get(key) && registers[key].isTakenDownBefore(start)) {
        registers[key].violated(Promise.RECEIPTS, "the list lacks its takedown");
      }
    }
  }

  void foundOnDisk(String file, List<Integer> keys, Register[] registers) {
    for (int key : keys) {
      if (erased.get(key)) {
        registers[key].violated(Promise.ERASURE, "its receipt says erased, and it is in " + file);
      }
    }
  }
}
