package quillstone.postings.recent;

import com.carrotsearch.hppc.IntArrayList;
import java.io.IOException;
import java.util.Arrays;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.util.FixedBitSet;
import quillstone.postings.row.Row;

/**
 * Some documents of a snapshot, inverted anew with their positions. One shard's slice has a small
 * part of the dictionary, so a bit for each rank finds and orders its terms, and a counting sort
 * groups its tokens: nothing is hashed or compared.
 */
final class Slice {
  private final RecentSnapshot whole;
  private final TermOrder order;
  private final short[][] rows;
  private final RecentField[] fields;
  private final FixedBitSet ranksPresent;
  private final int[] presentBeforeWord;

  /** Where each present term's occurrences start in the two arrays below. */
  private final int[] starts;

  private final int[] holderCounts;
  private final char[] documents;
  private final int[] positions;

  Slice(RecentSnapshot whole, int[] chosen) {
    this.whole = whole;
    order = whole.order();
    rows = Arrays.stream(chosen).mapToObj(whole::row).toArray(short[][]::new);
    fields = new RecentField[whole.fields().size()];
    Arrays.setAll(fields, _ -> RecentField.presorted());
    ranksPresent = new FixedBitSet(whole.terms().size());
    presentBeforeWord = new int[ranksPresent.getBits().length];
    IntArrayList tokens = readRanks();
    holderCounts = new int[listTerms()];
    starts = new int[holderCounts.length + 1];
    for (int i = 0; i < tokens.size(); i++) {
      tokens.buffer[i] = placeOf(tokens.buffer[i]);
      starts[tokens.buffer[i] + 1]++;
    }
    for (int place = 0; place < holderCounts.length; place++) {
      starts[place + 1] += starts[place];
    }
    documents = new char[tokens.size()];
    positions = new int[tokens.size()];
    group(tokens.buffer);
  }

  RecentReader reader() {
    var part =
        new RecentSnapshot(whole.fields(), whole.terms(), fields, new int[0][], rows, rows.length);
    return new RecentReader(part, this::postings);
  }

  private IntArrayList readRanks() {
    var ranks = new IntArrayList(Arrays.stream(rows).mapToInt(row -> row.length).sum());
    var row = new Row();
    for (int document = 0; document < rows.length; document++) {
      row.wrap(rows[document]);
      while (row.nextField()) {
        fields[row.field()].addDocument(document, row.length());
        while (!row.isNumeric() && row.hasToken()) {
          int token = row.nextToken();
          if (token >= 0) {
            ranks.add(order.rankByTerm()[token]);
            ranksPresent.set(order.rankByTerm()[token]);
          }
        }
      }
    }
    return ranks;
  }

  private int listTerms() {
    long[] words = ranksPresent.getBits();
    int present = 0;
    for (int word = 0; word < words.length; word++) {
      presentBeforeWord[word] = present;
      for (long bits = words[word]; bits != 0; bits &= bits - 1, present++) {
        int term = order.termByRank()[word * Long.SIZE + Long.numberOfTrailingZeros(bits)];
        fields[whole.terms().fieldOf(term)].addTerm(term);
      }
    }
    return present;
  }

  /** How many present terms have a lower rank. */
  private int placeOf(int rank) {
    long below = ranksPresent.getBits()[rank >>> 6] & ((1L << rank) - 1);
    return presentBeforeWord[rank >>> 6] + Long.bitCount(below);
  }

  private void group(int[] places) {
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
            holderCounts[place]++;
            fields[row.field()].addPosting();
          }
          documents[at] = (char) document;
          positions[at] = ++position;
        }
      }
    }
  }

  private PostingsEnum postings(int term) {
    int rank = order.rankByTerm()[term];
    if (!ranksPresent.get(rank)) {
      return new Occurrences(0, 0, 0);
    }
    int place = placeOf(rank);
    return new Occurrences(starts[place], starts[place + 1], holderCounts[place]);
  }

  private final class Occurrences extends PlainPostings {
    private final int stop;
    private final int holders;
    private int document = -1;
    private int first;
    private int end;
    private int at;

    Occurrences(int start, int stop, int holders) {
      this.stop = stop;
      this.holders = holders;
      end = start;
    }

    @Override
    public int nextDoc() {
      first = end;
      at = first;
      document = first < stop ? documents[first] : NO_MORE_DOCS;
      while (end < stop && documents[end] == document) {
        end++;
      }
      return document;
    }

    @Override
    public int advance(int target) throws IOException {
      return slowAdvance(target);
    }

    @Override
    public int docID() {
      return document;
    }

    @Override
    public int freq() {
      return end - first;
    }

    @Override
    public int nextPosition() {
      return positions[at++];
    }

    @Override
    public long cost() {
      return holders;
    }
  }
}
