package quillstone.index.format;

import static quillstone.index.segment.Vectors.INTS;

import jdk.incubator.vector.IntVector;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** The terms of a carried source, with the fewer postings of the other sources spliced in. */
final class TermSplicer implements TermSource {
  private final TermCarrier carrier;
  private final TermSource others;
  private final int[] docs;
  private final int[] frequencies;

  /** For each of the others' postings, its rank among all. The term's size follows. */
  private final int[] places;

  private boolean carrierHasMore = true;
  private boolean othersHaveMore = true;

  // Who has the term at hand.
  private boolean inCarrier = true;
  private boolean inOthers = true;

  private int[] otherDocs = new int[0];
  private int[] otherFrequencies = new int[0];
  private PositionsWriter.Source otherPositions;
  private int nextPosting;
  private int nextOther;

  private int[] carriedGaps = new int[0];
  private int[] otherGaps = new int[0];

  /** The new segment has so many documents, of which so many are the others'. */
  TermSplicer(TermCarrier carrier, TermSource others, int documents, int ofOthers) {
    this.carrier = carrier;
    this.others = others;
    otherPositions = others;
    docs = new int[documents + EliasFano.SLACK];
    frequencies = new int[documents + EliasFano.SLACK];
    places = new int[ofOthers + 1];
  }

  @Override
  public boolean next() {
    carrierHasMore = inCarrier ? carrier.next() : carrierHasMore;
    othersHaveMore = inOthers ? others.next() : othersHaveMore;
    int order = carrierHasMore && othersHaveMore ? carrier.term().compareTo(others.term()) : 0;
    inCarrier = carrierHasMore && order <= 0;
    inOthers = othersHaveMore && order >= 0;
    otherPositions = others;
    nextPosting = 0;
    nextOther = 0;
    return inCarrier || inOthers;
  }

  @Override
  public BytesRef term() {
    return inCarrier ? carrier.term() : others.term();
  }

  @Override
  public int size() {
    return (inCarrier ? carrier.size() : 0) + (inOthers ? others.size() : 0);
  }

  @Override
  public int[] docs() {
    if (!inOthers) {
      return carrier.docs();
    }
    otherDocs = others.docs();
    if (!inCarrier) {
      return otherDocs;
    }
    findPlaces(carrier.docs(), carrier.size(), others.size());
    return splice(carrier.docs(), otherDocs, docs);
  }

  /** Call {@link #docs} first. */
  @Override
  public int[] frequencies() {
    if (!inOthers) {
      return carrier.frequencies();
    }
    otherFrequencies = others.frequencies();
    return inCarrier
        ? splice(carrier.frequencies(), otherFrequencies, frequencies)
        : otherFrequencies;
  }

  @Override
  public @Nullable TermEntry carriedEntry() {
    return inCarrier ? carrier.carriedEntry() : null;
  }

  @Override
  public PositionsWriter.Source watchedBy(PairFinder finder, int[] allDocs, int[] counts) {
    if (inOthers) {
      otherPositions = finder.watch(others, otherDocs, otherFrequencies);
    }
    return this;
  }

  @Override
  public void readGaps(int postings, int count, int[] into) {
    if (inCarrier && inOthers) {
      readFromBoth(postings, count, into);
    } else {
      (inCarrier ? carrier : otherPositions).readGaps(postings, count, into);
    }
  }

  private void readFromBoth(int postings, int count, int[] into) {
    int end = nextPosting + postings;
    int first = nextOther;
    int ofOthers = 0;
    while (places[nextOther] < end) {
      ofOthers += otherFrequencies[nextOther++];
    }
    int spliced = nextOther - first;
    if (spliced == 0 || spliced == postings) {
      (spliced == 0 ? carrier : otherPositions).readGaps(postings, count, into);
    } else {
      carriedGaps = ArrayUtil.growNoCopy(carriedGaps, count - ofOthers + EliasFano.SLACK);
      otherGaps = ArrayUtil.growNoCopy(otherGaps, ofOthers + EliasFano.SLACK);
      carrier.readGaps(postings - spliced, count - ofOthers, carriedGaps);
      otherPositions.readGaps(spliced, ofOthers, otherGaps);
      spliceGaps(first, count, into);
    }
    nextPosting = end;
  }

  private void spliceGaps(int firstOther, int count, int[] into) {
    int carried = 0;
    int other = 0;
    for (int i = firstOther, rank = nextPosting; i < nextOther; i++, rank++) {
      int run = 0;
      for (; rank < places[i]; rank++) {
        run += frequencies[rank];
      }
      copy(carriedGaps, carried, into, carried + other, run);
      carried += run;
      copy(otherGaps, other, into, carried + other, otherFrequencies[i]);
      other += otherFrequencies[i];
    }
    System.arraycopy(carriedGaps, carried, into, carried + other, count - carried - other);
  }

  /** It may spoil a vector's worth after them. */
  private static void copy(int[] source, int from, int[] target, int at, int count) {
    int done = 0;
    do {
      IntVector.fromArray(INTS, source, from + done).intoArray(target, at + done);
      done += INTS.length();
    } while (done < count);
  }

  private void findPlaces(int[] carried, int carriedSize, int otherSize) {
    for (int i = 0, rank = 0; i < otherSize; i++) {
      while (rank < carriedSize && carried[rank] < otherDocs[i]) {
        rank++;
      }
      places[i] = rank + i;
    }
    places[otherSize] = carriedSize + otherSize;
  }

  private int[] splice(int[] carried, int[] other, int[] into) {
    int otherSize = others.size();
    for (int i = 0, at = 0; i <= otherSize; at = places[i++] + 1) {
      int run = places[i] - at;
      if (at - i + run + INTS.length() <= carried.length) {
        copy(carried, at - i, into, at, run);
      } else {
        System.arraycopy(carried, at - i, into, at, run);
      }
      if (i < otherSize) {
        into[places[i]] = other[i];
      }
    }
    return into;
  }
}
