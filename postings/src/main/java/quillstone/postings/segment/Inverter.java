package quillstone.postings.segment;

import static quillstone.postings.segment.Entries.UNSIGNED;

import java.lang.foreign.Arena;
import java.util.Arrays;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.SmallFloat;
import quillstone.postings.row.FieldNumbers;
import quillstone.postings.row.Row;
import quillstone.postings.row.TermList;

/**
 * Makes postings from rows by a counting sort. It reads the rows three times: to count terms, to
 * count pairs now that it knows which terms are dense, and to write the entries.
 */
final class Inverter implements Inversion {
  // What is known of one key lies together, since each token visits its key at random.
  private static final int STRIDE = 4;
  private static final int FREQUENCY = 0;
  private static final int SIGNATURE = 1;
  private static final int MAX_IMPACT = 2;
  private static final int NEXT_PLACE = 3;

  private static final int DENSE = 1;
  private static final int SIGNS = 2;

  /** A byte for each document is then at most four times the size of a list. */
  private static final int DENSE_SHARE = 16;

  private static final int MIN_DENSE_COUNT = 8;

  private final FieldNumbers fields;
  private final TermList dictionary;
  private final PackedRows rows;
  private final Totals totals;
  private final Impacts[] impacts;
  private final Pairs pairs;
  private final int[] counts;
  private final int[] lastHolders;
  private final int[] state;

  /** One byte a term, so that the test that every token takes stays in the cache. */
  private final byte[] traits;

  private final Row row = new Row();
  private int[] tokens = new int[0];
  private int[] signers = new int[0];
  private int[] seen = new int[0];
  private int seenCount;

  Inverter(FieldNumbers fields, TermList dictionary, PackedRows rows, Totals others) {
    this.fields = fields;
    this.dictionary = dictionary;
    this.rows = rows;
    totals = Totals.of(rows, fields.size());
    impacts = Impacts.forFields(fields.mapping(), totals, others);
    pairs = new Pairs(totals);
    counts = new int[dictionary.size() + pairs.buckets()];
    lastHolders = new int[counts.length];
    Arrays.fill(lastHolders, -1);
    state = new int[Math.multiplyExact(counts.length, STRIDE)];
    traits = new byte[dictionary.size()];
  }

  @Override
  public Totals totals() {
    return totals;
  }

  @Override
  public Impacts[] impacts() {
    return impacts;
  }

  @Override
  public PackedTerms pack(Arena arena) {
    forEachField(this::countTerms);
    for (int term = 0; term < traits.length; term++) {
      int dense = counts[term] >= Math.max(MIN_DENSE_COUNT, rows.size() / DENSE_SHARE) ? DENSE : 0;
      traits[term] = (byte) (dense | (Entries.signs(counts[term], rows.size()) ? SIGNS : 0));
    }
    forEachField(this::countPairs);
    var packed = new PackedTerms(dictionary, counts, this::isDense, rows.size(), arena);
    for (int key = 0; key < counts.length; key++) {
      state[key * STRIDE + NEXT_PLACE] = packed.postingsOf(key);
    }
    forEachField(
        (document, end) -> {
          gather(end);
          post(document, impacts[row.field()], packed);
        });
    for (int key = 0; key < counts.length; key++) {
      packed.setMaxImpact(key, state[key * STRIDE + MAX_IMPACT]);
    }
    return packed;
  }

  private boolean isDense(int key) {
    return key < traits.length && (traits[key] & DENSE) != 0;
  }

  /** Takes a field whose tokens are from index 1 up to the end. */
  private interface FieldVisitor {
    void visit(int document, int end);
  }

  private void forEachField(FieldVisitor visitor) {
    for (int document = 0; document < rows.size(); document++) {
      rows.read(document, row);
      tokens = ArrayUtil.growNoCopy(tokens, row.size() + 1);
      while (row.nextField()) {
        if (!row.isNumeric()) {
          visitor.visit(document, row.readTokens(tokens, 1));
        }
      }
    }
  }

  private void countTerms(int document, int end) {
    for (int i = 1; i < end; i++) {
      if (tokens[i] >= 0) {
        count(tokens[i], document);
      }
    }
  }

  private void countPairs(int document, int end) {
    int starts = findPairs(end);
    for (int i = 0; i < starts; i++) {
      count(pairAt(seen[i]), document);
    }
  }

  private void count(int key, int document) {
    counts[key] += (lastHolders[key] - document) >>> 31;
    lastHolders[key] = document;
  }

  /** Marks the tokens that sign, lists in {@link #seen} where pairs start, and says how many do. */
  private int findPairs(int end) {
    signers = ArrayUtil.growNoCopy(signers, end + 2);
    seen = ArrayUtil.growNoCopy(seen, 2 * end);
    signers[0] = UNSIGNED;
    signers[end] = UNSIGNED;
    int starts = 0;
    int previous = 0;
    for (int i = 1; i < end; i++) {
      int own = tokens[i] >= 0 ? traits[tokens[i]] : 0;
      signers[i] = (own & SIGNS) != 0 ? tokens[i] : UNSIGNED;
      seen[starts] = i - 1;
      starts += previous & own & DENSE;
      previous = own;
    }
    return starts;
  }

  private int pairAt(int start) {
    return traits.length + pairs.bucket(row.field(), tokens[start], tokens[start + 1]);
  }

  /** Adds up the frequency and signature of each key of the field, and lists those keys. */
  private void gather(int end) {
    int starts = findPairs(end);
    seenCount = 0;
    for (int i = 0; i < starts; i++) {
      int start = seen[i];
      note(pairAt(start), start - 1, start + 2);
    }
    for (int i = 1; i < end; i++) {
      if (tokens[i] >= 0) {
        note(tokens[i], i - 1, i + 1);
      }
    }
  }

  private void note(int key, int before, int after) {
    seen[seenCount] = key;
    seenCount += (state[key * STRIDE + FREQUENCY]++ - 1) >>> 31;
    state[key * STRIDE + SIGNATURE] |=
        Entries.before(signers[before]) | Entries.after(signers[after]);
  }

  private void post(int document, Impacts impacts, PackedTerms packed) {
    boolean text = fields.isText(row.field());
    int length = SmallFloat.byte4ToInt(SmallFloat.intToByte4(row.length()));
    for (int i = 0; i < seenCount; i++) {
      int key = seen[i];
      int at = key * STRIDE;
      int impact = text ? impacts.of(state[at + FREQUENCY], length) : Impacts.MAX;
      if (isDense(key)) {
        packed.postDense(state[at + NEXT_PLACE], document, impact);
      } else {
        packed.post(state[at + NEXT_PLACE]++, document, impact, state[at + SIGNATURE]);
      }
      state[at + MAX_IMPACT] = Math.max(state[at + MAX_IMPACT], impact);
      state[at + FREQUENCY] = 0;
      state[at + SIGNATURE] = 0;
    }
  }
}
