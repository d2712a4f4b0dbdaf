package quillstone.replication.coordinator;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quillstone.model.document.Head;
import quillstone.model.document.Key;
import quillstone.model.document.Outcome;
import quillstone.model.document.Requester;
import quillstone.model.document.Write;
import quillstone.model.runtime.Allowance;
import quillstone.model.runtime.Loop;
import quillstone.model.schema.CollectionEntry;

/**
 * One client call, as operations. Those of one id run one after another. It is built on the
 * caller's thread, and owned by the loop once started.
 */
final class DocumentCall {
  /** The rest of the timeout is for the answer to reach the client. */
  private static final double ANSWER_BY = 0.95;

  private final CollectionEntry collection;
  private final Allowance allowance;
  private final Deadline deadline;
  private final Requester requester;
  private final Outcome[] outcomes;
  private final List<Operation> operations = new ArrayList<>();
  private final List<Operation> firstOfEachId = new ArrayList<>();
  private final CompletableFuture<List<Outcome>> result = new CompletableFuture<>();
  private Consumer<Operation> begin = _ -> {};
  private Loop.@Nullable Timer timer;
  private boolean showsSources;
  private @Nullable Head dated;
  private long ageNanos;
  private long agedAtNanos;
  private int finished;
  private long requestBytes;
  private long heldBytes;

  private DocumentCall(
      int size,
      CollectionEntry collection,
      Allowance allowance,
      Deadline deadline,
      Requester requester) {
    this.collection = collection;
    this.requester = requester;
    this.allowance = allowance;
    this.deadline = deadline;
    this.outcomes = new Outcome[size];
  }

  static DocumentCall toRead(
      List<String> ids,
      boolean sources,
      CollectionEntry collection,
      Allowance allowance,
      Deadline deadline) {
    var documentCall =
        new DocumentCall(ids.size(), collection, allowance, deadline, Requester.INSIDE);
    documentCall.showsSources = sources;
    for (int i = 0; i < ids.size(); i++) {
      documentCall.firstOfEachId.add(
          documentCall.add(collection.spec().keyOf(ids.get(i)), i, null));
    }
    return documentCall;
  }

  /** A read that asks the replicas for how long they have had this version. */
  static DocumentCall toDate(
      Head head, CollectionEntry collection, Allowance allowance, Deadline deadline) {
    DocumentCall documentCall =
        toRead(List.of(head.key().id()), /* sources= */ false, collection, allowance, deadline);
    documentCall.dated = head;
    return documentCall;
  }

  static DocumentCall toWrite(
      List<Write> writes,
      CollectionEntry collection,
      Allowance allowance,
      Deadline deadline,
      Requester requester) {
    var documentCall = new DocumentCall(writes.size(), collection, allowance, deadline, requester);
    var lastOfId = new HashMap<String, Operation>();
    for (int i = 0; i < writes.size(); i++) {
      Write write = writes.get(i);
      documentCall.requestBytes +=
          write.body().length + (write.routing() == null ? 0 : write.routing().length());
      Operation last = lastOfId.get(write.id());
      if (last != null && last.absorb(i, write)) {
        continue;
      }
      Operation added = documentCall.add(collection.spec().keyOf(write.id()), i, write);
      lastOfId.put(write.id(), added);
      if (last == null) {
        documentCall.firstOfEachId.add(added);
      } else {
        last.setNext(added);
      }
    }
    return documentCall;
  }

  private Operation add(Key key, int item, @Nullable Write write) {
    var operation = new Operation(this, key, item, write);
    operations.add(operation);
    requestBytes += Operation.OVERHEAD_BYTES;
    return operation;
  }

  /** Takes memory for the request, if there is room. */
  boolean admit() {
    return hold(requestBytes, 0);
  }

  /** Takes memory for a body that was read, if there is room. */
  boolean holdBody(int bytes) {
    return hold(bytes, requestBytes);
  }

  private boolean hold(long bytes, long exemptBytes) {
    boolean room = allowance.tryTake(bytes, exemptBytes);
    heldBytes += room ? bytes : 0;
    return room;
  }

  CollectionEntry collection() {
    return collection;
  }

  boolean showsSources() {
    return showsSources;
  }

  boolean wantsAge() {
    return dated != null;
  }

  /** Notes that a replica has had a version for so long. */
  void noteAge(Head held, long nanos) {
    if (held.equals(dated) && nanos > ageNanos()) {
      ageNanos = nanos;
      agedAtNanos = deadline.nowNanos();
    }
  }

  long ageNanos() {
    return ageNanos == 0 ? 0 : ageNanos + deadline.nowNanos() - agedAtNanos;
  }

  boolean hasManyItems() {
    return outcomes.length > 1;
  }

  long requestBytes() {
    return requestBytes;
  }

  Requester requester() {
    return requester;
  }

  Deadline deadline() {
    return deadline;
  }

  CompletableFuture<List<Outcome>> outcomes() {
    return result;
  }

  void start(Loop loop, Consumer<Operation> begin) {
    this.begin = begin;
    awaitDeadline(loop);
    firstOfEachId.forEach(begin);
    answerIfComplete();
  }

  private void awaitDeadline(Loop loop) {
    timer =
        loop.schedule(
            Math.max(0, deadline.nanosUntil(ANSWER_BY)),
            () -> {
              if (deadline.hasSpent(ANSWER_BY)) {
                giveUp();
              } else {
                awaitDeadline(loop);
              }
            });
  }

  /** Ends every operation that has not ended. */
  void giveUp() {
    begin = _ -> {};
    // First, since the operations that tell why a window is stuck may be about to end.
    operations.forEach(Operation::noteWhyItWaits);
    operations.forEach(Operation::giveUp);
    answerIfComplete();
  }

  void record(int item, Outcome outcome) {
    outcomes[item] = outcome;
  }

  void finished(int count, @Nullable Operation next) {
    finished += count;
    if (next != null) {
      begin.accept(next);
    }
    answerIfComplete();
  }

  private void answerIfComplete() {
    if (finished == operations.size()) {
      if (timer != null) {
        timer.cancel();
      }
      allowance.release(heldBytes);
      heldBytes = 0;
      result.complete(Arrays.asList(outcomes));
    }
  }
}
