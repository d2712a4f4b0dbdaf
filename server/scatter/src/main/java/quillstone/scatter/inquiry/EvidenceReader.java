package quillstone.scatter.inquiry;

import java.util.concurrent.CompletableFuture;
import quillstone.model.freshness.Evidence;
import quillstone.model.freshness.EvidenceSource;
import quillstone.model.runtime.Loop;
import quillstone.scatter.dispatch.QueryEvidence;

/**
 * Reads the marks for each batch, and lets a batch that had to go without them use those of a later
 * read. A replica whose peers are down can prove nothing otherwise. Owned by the coordinator's
 * loop.
 */
final class EvidenceReader {
  /** One read. They are numbered in the order in which they began. */
  record Read(long number, CompletableFuture<Evidence> gathering) {}

  private final Loop loop;
  private final EvidenceSource source;
  private long begun;

  // The latest read that brought the marks, and what it brought.
  private long marksNumber;
  private Evidence marks = new Evidence.ByPeer();

  /** The latest read that a decline has caused, while it is under way. */
  private long repeatNumber;

  EvidenceReader(Loop loop, EvidenceSource source) {
    this.loop = loop;
    this.source = source;
  }

  /** Begins a read, which holds for every query that has arrived. */
  Read read() {
    var read = new Read(++begun, source.gather());
    loop.when(
        read.gathering, evidence -> ended(read, evidence), _ -> ended(read, new Evidence.ByPeer()));
    return read;
  }

  /** The evidence of the queries that were waiting for the read, and start with this. */
  QueryEvidence startingWith(Evidence first, Read read) {
    if (first instanceof Evidence.ByMarks) {
      return () -> first;
    }
    return new QueryEvidence() {
      @Override
      public Evidence current() {
        // Invariant: a read that began before the batch's own may be older than its queries.
        return marksNumber >= read.number ? marks : first;
      }

      @Override
      public void declined() {
        if (marksNumber < read.number && repeatNumber < read.number) {
          repeatNumber = read().number;
        }
      }
    };
  }

  Evidence withoutMarks() {
    return source.withoutMarks();
  }

  private void ended(Read read, Evidence evidence) {
    if (read.number == repeatNumber) {
      repeatNumber = 0;
    }
    if (evidence instanceof Evidence.ByMarks && read.number > marksNumber) {
      marksNumber = read.number;
      marks = evidence;
    }
  }
}
