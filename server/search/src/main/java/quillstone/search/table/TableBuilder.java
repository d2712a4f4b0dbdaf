package quillstone.search.table;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ToLongBiFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import quillstone.index.buffer.WriteBuffer;
import quillstone.index.segment.Column;
import quillstone.index.segment.FieldIndex;
import quillstone.index.segment.SegmentView;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Statistics;
import quillstone.store.IndexFollower;

/**
 * Makes a table of the live documents of some views, with room for a third as many again. It sizes
 * every list before it fills any, so none has to move.
 */
final class TableBuilder {
  /** A small table may grow to three times its size, but by no more than this. */
  private static final int SMALL_GROWTH = 1 << 14;

  private static final int MIN_GROWTH = 256;
  private static final int SAMPLED_NUMBERS = 1 << 12;

  /**
   * A rarer word has no pairs. They would be most of the keys, and its phrases are cheap anyway.
   */
  private static final int PAIRED_ONE_IN = 256;

  final SegmentMaps maps = new SegmentMaps();
  private final Mapping mapping;
  private final Runnable poll;
  private final List<SegmentRows> sources = new ArrayList<>();

  /** The live documents of each source. */
  private final List<int[]> live = new ArrayList<>();

  private int docs;
  private long words;

  /**
   * Numbers the documents at once, so that its {@link #maps} can follow the flushes and merges that
   * end while it builds.
   *
   * @param poll may throw to stop it
   */
  TableBuilder(Mapping mapping, List<SegmentView> views, Runnable poll) {
    this.mapping = mapping;
    this.poll = poll;
    for (SegmentView view : views) {
      sources.add(new SegmentRows(mapping, view.segment(), SegmentRows.noHandles(mapping)));
      live.add(
          IntStream.range(0, view.segment().size())
              .filter(local -> !view.deletions().contains(local))
              .toArray());
      SegmentMap map = maps.of(WriteBuffer.identityOf(view.segment()));
      for (int local : live.getLast()) {
        map.put(local, docs++);
      }
    }
  }

  /** The statistics give the average lengths that searches will have, of the fields they name. */
  TableFollower build(Statistics statistics, IndexFollower.Feed feed) {
    int capacity = docs + Math.max(docs / 3, Math.min(2 * docs + MIN_GROWTH, SMALL_GROWTH));
    double growth = Math.min(4, capacity / (docs + 1.0));
    sources.forEach(
        rows -> words += SegmentRows.countWords(mapping, rows.segment, 0, rows.segment.size()));
    var memory = new IntMemory(feed.pool(), YoungTable.bytesFor(mapping, words, capacity));
    try (var heap = new TableHeap()) {
      sources.forEach(rows -> rows.invert(mapping, feed.pool(), heap, poll));
      var lists = new KeyLists(memory, capacity, docs);
      TextKeys texts = addWords(memory, lists, growth);
      PairKeys pairs = addPairs(memory, lists, growth);
      var fields = new TableField[mapping.fields().size()];
      for (int i = 0; i < fields.length; i++) {
        fields[i] =
            mapping.fields().get(i).type().isTextual()
                ? new WordField(memory, capacity, mapping, i, averageLength(statistics, i))
                : new NumberField(memory, capacity, sortedSample(i));
      }
      var table = new YoungTable(mapping, memory, texts, pairs, lists, fields);
      lists.expect(table.every, docs);
      addDocuments(new TableWriter(table));
      return new TableFollower(table, maps, feed);
    } catch (RuntimeException | Error e) {
      memory.close();
      throw e;
    } finally {
      sources.forEach(SegmentRows::close);
    }
  }

  /** One field's words in one source, and that source's live documents. */
  private record Part(int field, SegmentRows rows, SegmentRows.Words words, int[] docs) {}

  private List<Part> parts() {
    var parts = new ArrayList<Part>();
    for (int i = 0; i < sources.size(); i++) {
      for (int field = 0; field < mapping.fields().size(); field++) {
        SegmentRows.Words own = sources.get(i).words(field);
        if (own != null) {
          parts.add(new Part(field, sources.get(i), own, live.get(i)));
        }
      }
    }
    return parts;
  }

  private TextKeys addWords(IntMemory memory, KeyLists lists, double growth) {
    List<Part> parts = parts();
    var estimate = new KeyEstimate(words);
    for (Part part : parts) {
      for (int term = 0; term < part.words.termCount(); term++) {
        estimate.addWord(part.field, part.words.text(term), WordField.isText(mapping, part.field));
      }
    }
    var texts = new TextKeys(memory, estimate.slots(growth));
    parts.forEach(part -> addWords(part, texts, lists));
    for (Part part : parts) {
      boolean hasPairs =
          WordField.isText(mapping, part.field) && !mapping.fields().get(part.field).stacks();
      int[] handles = part.rows.handles[part.field];
      for (int term = 0; hasPairs && term < handles.length; term++) {
        if (lists.expected(handles[term]) > docs / PAIRED_ONE_IN) {
          texts.markPaired(handles[term]);
          handles[term] = texts.entryOf(handles[term]);
        }
      }
    }
    return texts;
  }

  /** A word that only dead documents have is left out, since they may have been erased. */
  private void addWords(Part part, TextKeys texts, KeyLists lists) {
    int[] holders = countHolders(part);
    int[] handles = new int[holders.length];
    for (int term = 0; term < holders.length; term++) {
      if (holders[term] > 0) {
        handles[term] =
            texts.addWord(part.field, part.words.text(term), WordField.isText(mapping, part.field));
        for (int key = handles[term]; key != TextKeys.ABSENT; key = texts.prefixOf(key)) {
          lists.expect(key, holders[term]);
        }
      }
    }
    part.rows.handles[part.field] = handles;
  }

  private int[] countHolders(Part part) {
    int[] holders = new int[part.words.termCount()];
    int[] lastDocs = new int[holders.length];
    for (int doc : part.docs) {
      poll.run();
      for (int term : part.words.row(doc)) {
        if (term >= 0) {
          holders[term] += (lastDocs[term] - doc - 1) >>> 31;
          lastDocs[term] = doc + 1;
        }
      }
    }
    return holders;
  }

  private PairKeys addPairs(IntMemory memory, KeyLists lists, double growth) {
    var estimate = new KeyEstimate(words);
    forEachRow(row -> row.addTo(estimate));
    var pairs = new PairKeys(memory, estimate.slots(growth));
    forEachRow(
        row -> {
          int[] handles = row.addTo(pairs);
          for (int i = 0; i < row.count; i++) {
            lists.expect(handles[i], 1);
          }
        });
    return pairs;
  }

  private void forEachRow(Consumer<RowPairs> action) {
    var pairs = new RowPairs();
    for (Part part : parts()) {
      for (int doc : part.docs) {
        poll.run();
        pairs.find(part.words.row(doc), part.rows.handles[part.field]);
        action.accept(pairs);
      }
    }
  }

  private void addDocuments(TableWriter writer) {
    for (int i = 0; i < sources.size(); i++) {
      for (int local : live.get(i)) {
        poll.run();
        var _ = writer.add(sources.get(i), local);
      }
      sources.get(i).close();
    }
  }

  private float averageLength(Statistics statistics, int field) {
    String name = mapping.fields().get(field).name();
    Statistics.Field known = statistics.fields().get(name);
    if (known != null && known.terms() > 0) {
      return statistics.averageLength(name);
    }
    return (float) sample(field, FieldIndex::length).average().orElse(1);
  }

  private long[] sortedSample(int field) {
    return sample(
            field,
            (index, doc) -> {
              Column column = index.column();
              return column.number(column.ordinal(column.start(doc) + doc % index.length(doc)));
            })
        .sorted()
        .toArray();
  }

  /** Something of a few thousand of the documents that have a value in the field. */
  private LongStream sample(int field, ToLongBiFunction<FieldIndex, Integer> property) {
    LongStream.Builder sample = LongStream.builder();
    for (int i = 0; i < sources.size(); i++) {
      FieldIndex index = sources.get(i).segment.field(field);
      int[] own = live.get(i);
      for (int at = 0; index != null && at < own.length; at += 1 + docs / SAMPLED_NUMBERS) {
        if (index.length(own[at]) > 0) {
          sample.add(property.applyAsLong(index, own[at]));
        }
      }
    }
    return sample.build();
  }
}
