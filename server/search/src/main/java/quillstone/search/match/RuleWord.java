package quillstone.search.match;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quillstone.index.segment.DocWindow;
import quillstone.index.segment.ImpactScale;
import quillstone.index.segment.Positions;
import quillstone.index.segment.Postings;
import quillstone.search.proximity.WordPositions;

/** The terms of one segment that a word of a proximity rule stands for. */
final class RuleWord implements Consumer<Postings> {
  /** About the heap of a term's postings, and of its reader of positions. */
  private static final int TERM_BYTES = 400;

  // A posting that was located is so many ints: the one before it in its document, or 0, and these.
  private static final int TERM = 1;
  private static final int RANK = 2;
  private static final int IMPACT = 3;
  private static final int INTS = 4;

  private final Workspace space;
  private final List<Postings> terms = new ArrayList<>(1);
  private final List<@Nullable Positions> readers = new ArrayList<>(1);
  private long size;

  /** For each document of the batch, where its last posting is here, or 0. Then the postings. */
  private int[] located = new int[0];

  RuleWord(Workspace space) {
    this.space = space;
  }

  @Override
  public void accept(Postings term) {
    space.chargeMatchers(TERM_BYTES);
    space.account.poll(term.lookUpWork());
    terms.add(term);
    readers.add(null);
    size += term.size();
  }

  /** How many postings it has. */
  long size() {
    return size;
  }

  void narrow(DocWindow window) {
    DocWindow found = window.emptySpare();
    for (Postings term : terms) {
      space.account.poll(window.words());
      term.collect(window, ImpactScale.MIN, found);
    }
    window.retainAll(found);
  }

  /** Finds its postings in a batch, for either {@link #read} or {@link #maxFrequency}. */
  void locate(DocBatch batch, boolean forReading) {
    int end = batch.size;
    makeRoom(end);
    Arrays.fill(located, 0, end, 0);
    int[] ranks = batch.counts;
    for (int term = 0; term < terms.size(); term++) {
      space.account.poll(batch.size);
      int present = terms.get(term).find(batch.docs, batch.size, batch.indexes, ranks);
      if (present > 0 && forReading) {
        reader(term).prefetch(ranks, Math.min(present, PhraseWord.MAX_DOCS));
      } else if (present > 0) {
        System.arraycopy(ranks, 0, batch.impacts, 0, present);
        terms.get(term).toImpacts(batch.impacts, present);
      }
      makeRoom(end + INTS * present);
      for (int i = 0; i < present; i++, end += INTS) {
        located[end] = located[batch.indexes[i]];
        located[end + TERM] = term;
        located[end + RANK] = ranks[i];
        located[end + IMPACT] = batch.impacts[i];
        located[batch.indexes[i]] = end;
      }
    }
  }

  /** Whether the document at this index of the batch has it. */
  boolean isIn(int index) {
    return located[index] != 0;
  }

  double maxFrequency(int index, ImpactScale scale, int norm) {
    double sum = 0;
    for (int at = located[index]; at != 0; at = located[at]) {
      sum += scale.maxFrequency(located[at + IMPACT], norm);
    }
    return sum;
  }

  void read(int index, WordPositions into) {
    into.clear();
    int postings = 0;
    for (int at = located[index]; at != 0; at = located[at], postings++) {
      into.add(reader(located[at + TERM]), located[at + RANK]);
    }
    if (postings > 1) {
      into.sort();
    }
  }

  private Positions reader(int term) {
    Positions reader = readers.get(term);
    if (reader == null) {
      space.chargeMatchers(TERM_BYTES);
      reader = terms.get(term).positions();
      readers.set(term, reader);
    }
    return reader;
  }

  private void makeRoom(int length) {
    if (length > located.length) {
      space.chargeMatchers((long) Integer.BYTES * (2 * length - located.length));
      located = Arrays.copyOf(located, 2 * length);
    }
  }
}
