package quillstone.postings.segment;

import com.carrotsearch.hppc.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import quillstone.postings.row.FieldNumbers;
import quillstone.postings.row.Row;
import quillstone.postings.row.RowWriter;
import quillstone.postings.row.TermDictionary;

/** Packs chosen documents of several sources into one segment. Owned by one thread at a time. */
public final class Packing {
  private static final int MAX_EXPECTED_TERMS = 500_000;

  /** Some terms will take two units where they took one. */
  private static final long BYTES_PER_UNIT = 3;

  private static final int LABEL_BYTES = 128;

  private final FieldNumbers fields;
  private final Row row = new Row();
  private final List<Renumbering> renumberings = new ArrayList<>();
  private final List<Rows> sources = new ArrayList<>();

  /** Shard, source and document, so that sorting them puts the documents in order of shard. */
  private final LongArrayList chosen = new LongArrayList();

  private long expectedBytes;

  public Packing(FieldNumbers fields) {
    this.fields = fields;
  }

  /** Chooses some of the source's documents. In all there may be {@link Segment#MAX_DOCUMENTS}. */
  public void add(Rows source, IntPredicate wanted) {
    var renumbering = new Renumbering(source);
    for (int document = 0; document < source.size(); document++) {
      if (wanted.test(document)) {
        renumbering.keep(document, row);
        expectedBytes += BYTES_PER_UNIT * row.size() + LABEL_BYTES;
        chosen.add((long) source.shard(document) << 48 | (long) sources.size() << 32 | document);
      }
    }
    sources.add(source);
    renumberings.add(renumbering);
  }

  public boolean isEmpty() {
    return chosen.isEmpty();
  }

  /**
   * Builds the segment.
   *
   * @param others the totals of the node's other documents
   */
  public PackedSegment pack(Totals others) {
    Arrays.sort(chosen.buffer, 0, chosen.size());
    int largest = sources.stream().mapToInt(Rows::termCount).max().orElse(0);
    var terms = new TermDictionary(Math.min(largest, MAX_EXPECTED_TERMS));
    renumberings.forEach(renumbering -> renumbering.copyCommonTerms(terms));
    renumberings.forEach(renumbering -> renumbering.copyOtherTerms(terms));

    try (var draft = new Draft(terms.list(), null, expectedBytes)) {
      var writer = new RowWriter();
      for (int document = 0; document < chosen.size(); document++) {
        Rows source = sources.get(sourceOf(document));
        writer.renumber(
            source.read(oldNumberOf(document), row), renumberings.get(sourceOf(document)));
        draft.add(source.label(oldNumberOf(document)), writer.finish());
      }
      return draft.pack(fields, others);
    }
  }

  /** Which source, in the order of {@link #add}, a document of the packed segment came from. */
  public int sourceOf(int document) {
    return (int) (chosen.get(document) >>> 32) & 0xFFFF;
  }

  /** The number that a document of the packed segment had in its source. */
  public int oldNumberOf(int document) {
    return (int) chosen.get(document);
  }
}
