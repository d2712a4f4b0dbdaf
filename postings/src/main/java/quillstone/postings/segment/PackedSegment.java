package quillstone.postings.segment;

import java.lang.foreign.Arena;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import quillstone.model.cluster.ShardSet;
import quillstone.postings.row.FieldNumbers;
import quillstone.postings.row.Row;

/**
 * An immutable segment off the heap, with its documents in order of shard. Reading it after {@link
 * #close} throws {@link IllegalStateException}, and never touches freed memory.
 */
public final class PackedSegment implements Segment, AutoCloseable {
  private final Arena arena = Arena.ofShared();
  private final int size;
  private final Keys keys;
  private final int firstShard;
  private final int[] shardStarts;
  private final Totals totals;
  private final Impacts[] impacts;
  private final Pairs pairs;
  private final @Nullable NumberColumn[] columns;
  private final PackedRows rows;
  private final PackedTerms terms;

  PackedSegment(FieldNumbers fields, Keys keys, PackedRows rows, Inversion inversion) {
    this.rows = rows;
    size = rows.size();
    this.keys = keys;
    firstShard = size == 0 ? 0 : keys.shard(0);
    shardStarts = new int[size == 0 ? 1 : keys.shard(size - 1) - firstShard + 2];
    for (int document = 0; document < size; document++) {
      shardStarts[keys.shard(document) - firstShard + 1]++;
    }
    for (int i = 1; i < shardStarts.length; i++) {
      shardStarts[i] += shardStarts[i - 1];
    }
    totals = inversion.totals();
    impacts = inversion.impacts();
    pairs = new Pairs(totals);
    columns = new NumberColumn[fields.size()];
    for (int field = 0; field < columns.length; field++) {
      columns[field] = fields.isNumeric(field) ? new NumberColumn(field, rows) : null;
    }
    try {
      terms = inversion.pack(arena);
    } catch (RuntimeException | OutOfMemoryError e) {
      arena.close();
      throw e;
    }
  }

  @Override
  public int size() {
    return size;
  }

  @Override
  public Label label(int document) {
    return rows.label(document);
  }

  @Override
  public Keys keys() {
    return keys;
  }

  @Override
  public Row read(int document, Row row) {
    return rows.read(document, row);
  }

  @Override
  public int termCount() {
    return terms.termCount();
  }

  @Override
  public int readTerm(int term, BytesRef text) {
    return terms.read(term, text);
  }

  @Override
  public Postings.@Nullable OfTerm find(Word word) {
    return terms.find(word);
  }

  @Override
  public @Nullable Postings phrasePart(int field, Postings.OfTerm[] words, int index) {
    int before = Entries.before(signer(words, index - 1));
    if (words[index] instanceof ListPostings list) {
      return list.having(before | Entries.after(signer(words, index + 1)));
    }
    if (index + 1 < words.length && words[index + 1] instanceof DensePostings next) {
      ListPostings pair = terms.pair(pairs.bucket(field, words[index].term(), next.term()));
      return pair == null ? null : pair.having(before | Entries.after(signer(words, index + 2)));
    }
    return words[index];
  }

  @Override
  public @Nullable Postings range(int field, long min, long max) {
    NumberColumn column = columns[field];
    return column == null ? null : column.between(min, max);
  }

  @Override
  public Impacts impacts(int field) {
    return impacts[field];
  }

  @Override
  public Totals totals() {
    return totals;
  }

  @Override
  public ShardMask mask(ShardSet shards) {
    return ShardMask.Ordered.of(shards, firstShard, shardStarts);
  }

  @Override
  public long bytesUsed() {
    return rows.bytesUsed() + terms.bytesUsed() + keys.bytesUsed();
  }

  @Override
  public int touchWords(int[] hashes, int step, int[] notes) {
    if (step == 1) {
      terms.guessRecords(hashes, notes);
      return 0;
    }
    return step == 0 ? terms.touchSlots(hashes) : terms.touchRecords(notes);
  }

  @Override
  public int touchDocument(int document, int step) {
    return rows.touch(document, step);
  }

  public boolean isOpen() {
    return arena.scope().isAlive();
  }

  @Override
  public void close() {
    // In this order, so that whoever finds the rows gone also finds the segment closed.
    arena.close();
    rows.close();
  }

  /** What a {@link Draft} of all its documents would take. */
  public long rowBytes() {
    return rows.bytesUsed();
  }

  PackedTerms terms() {
    return terms;
  }

  private int signer(Postings.OfTerm[] words, int index) {
    return index >= 0 && index < words.length && Entries.signs(words[index].cost(), size())
        ? words[index].term()
        : Entries.UNSIGNED;
  }
}
