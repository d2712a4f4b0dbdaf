package quillstone.postings.recent;

import java.util.Arrays;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;
import quillstone.postings.row.Row;

/**
 * Some documents of a snapshot, inverted anew with their positions. One shard's slice has a small
 * part of the dictionary, so a bit for each rank finds and orders its terms, and a counting sort
 * groups its tokens: nothing is hashed or compared. Each look-up in a table of the whole snapshot
 * has a short loop of its own, in which the processor overlaps the cache misses.
 */
final class Slice {
  private final TermOrder order;
  private final RecentSnapshot part;
  private final short[][] rows;
  private final RecentField[] fields;
  private final FixedBitSet ranksPresent;
  private final int[] presentBeforeWord;
  private final SliceTerms.Inverted inverted;

  Slice(RecentSnapshot whole, int[] chosen) {
    order = whole.order();
    rows = Arrays.stream(chosen).mapToObj(whole::row).toArray(short[][]::new);
    fields = new RecentField[whole.fields().size()];
    Arrays.setAll(fields, _ -> RecentField.presorted());
    part =
        new RecentSnapshot(
            whole.fields(), whole.terms(), fields, GrowingLists.NONE, rows, rows.length);
    ranksPresent = new FixedBitSet(whole.terms().size() + 1);
    presentBeforeWord = new int[ranksPresent.getBits().length];

    int[] tokens = new int[Arrays.stream(rows).mapToInt(row -> row.length).sum()];
    int count = readTerms(tokens);
    int[] rankByTerm = order.rankByTerm();
    for (int i = 0; i < count; i++) {
      tokens[i] = rankByTerm[tokens[i]];
    }
    for (int i = 0; i < count; i++) {
      ranksPresent.set(tokens[i]);
    }
    int[] ranks = listRanks();
    int[] starts = new int[ranks.length + 1];
    for (int i = 0; i < count; i++) {
      tokens[i] = placeOf(tokens[i]);
      starts[tokens[i] + 1]++;
    }
    for (int place = 0; place < ranks.length; place++) {
      starts[place + 1] += starts[place];
    }
    int[] textStarts = new int[ranks.length + 1];
    byte[] texts = copyTexts(ranks, textStarts);
    inverted = new SliceTerms.Inverted(texts, textStarts, starts, new char[count], new int[count]);
    group(tokens);
    listKeywords(ranks);
  }

  RecentReader reader() {
    return new RecentReader(part, this::terms);
  }

  private @Nullable SliceTerms terms(int field) {
    int from = firstPlace(field);
    int to = firstPlace(field + 1);
    return from == to ? null : new SliceTerms(part, field, inverted, from, to);
  }

  private int readTerms(int[] terms) {
    int count = 0;
    var row = new Row();
    for (int document = 0; document < rows.length; document++) {
      row.wrap(rows[document]);
      while (row.nextField()) {
        fields[row.field()].addDocument(document, row.length());
        while (!row.isNumeric() && row.hasToken()) {
          terms[count] = row.nextToken();
          count += terms[count] < 0 ? 0 : 1;
        }
      }
    }
    return count;
  }

  private int[] listRanks() {
    long[] words = ranksPresent.getBits();
    int[] ranks = new int[ranksPresent.cardinality()];
    int present = 0;
    for (int word = 0; word < words.length; word++) {
      presentBeforeWord[word] = present;
      for (long bits = words[word]; bits != 0; bits &= bits - 1) {
        ranks[present++] = word * Long.SIZE + Long.numberOfTrailingZeros(bits);
      }
    }
    return ranks;
  }

  private byte[] copyTexts(int[] ranks, int[] starts) {
    int[] wholeStarts = order.textStarts();
    int[] from = new int[ranks.length];
    for (int place = 0; place < ranks.length; place++) {
      from[place] = wholeStarts[ranks[place]];
      starts[place + 1] = starts[place] + wholeStarts[ranks[place] + 1] - from[place];
    }
    byte[] texts = new byte[starts[ranks.length]];
    for (int place = 0; place < ranks.length; place++) {
      System.arraycopy(
          order.texts(), from[place], texts, starts[place], starts[place + 1] - starts[place]);
    }
    return texts;
  }

  /** A keyword field's doc values need its terms by their numbers in the rows. */
  private void listKeywords(int[] ranks) {
    for (int field = 0; field < fields.length; field++) {
      if (part.fields().isKeyword(field)) {
        for (int place = firstPlace(field); place < firstPlace(field + 1); place++) {
          fields[field].addTerm(order.termByRank()[ranks[place]]);
        }
      }
    }
  }

  private int firstPlace(int field) {
    return placeOf(order.firstRanks()[field]);
  }

  /** How many present terms have a lower rank. */
  private int placeOf(int rank) {
    long below = ranksPresent.getBits()[rank >>> 6] & ((1L << rank) - 1);
    return presentBeforeWord[rank >>> 6] + Long.bitCount(below);
  }

  private void group(int[] places) {
    int[] starts = inverted.starts();
    char[] documents = inverted.documents();
    int[] next = starts.clone();
    int read = 0;
    var row = new Row();
    for (int document = 0; document < rows.length; document++) {
      row.wrap(rows[document]);
      while (row.nextField()) {
        for (int position = -1; !row.isNumeric() && row.hasToken(); ) {
          int token = row.nextToken();
          if (token < 0) {
            position -= token;
            continue;
          }
          int place = places[read++];
          int at = next[place]++;
          if (at == starts[place] || documents[at - 1] != document) {
            fields[row.field()].addPosting();
          }
          documents[at] = (char) document;
          inverted.positions()[at] = ++position;
        }
      }
    }
  }
}
