package quillstone.index.search;

import static org.apache.lucene.search.DocIdSetIterator.NO_MORE_DOCS;

import java.io.IOException;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.util.Bits;
import org.apache.lucene.util.BytesRef;
import quillstone.index.disk.Mask;
import quillstone.index.state.Snapshot;
import quillstone.model.cluster.ShardSet;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Finding;
import quillstone.model.search.Query;
import quillstone.model.search.Statistics;

/** Counts the live documents that hold each term. Lucene's own counts include superseded ones. */
final class Measuring implements Tally {
  private static final int POSTINGS_PER_STEP = 100_000;

  /** What looking a term up costs, in postings read. */
  private static final int LOOKUP_COST = 200;

  private final Mapping mapping;
  private final List<Query.Term> terms;
  private final List<BytesRef> texts;
  private final Snapshot snapshot;
  private final long[] holders;

  Measuring(Mapping mapping, List<Query.Term> terms, Snapshot snapshot) {
    this.mapping = mapping;
    this.terms = terms.stream().distinct().sorted(Comparator.comparing(Query.Term::field)).toList();
    this.texts = this.terms.stream().map(term -> new BytesRef(term.text())).toList();
    this.snapshot = snapshot;
    holders = new long[texts.size()];
  }

  @Override
  public boolean takeShortcut(ShardSet shards, BooleanSupplier stop) {
    long[] counts = snapshot.derived().documentFrequencies(terms, shards);
    if (counts != null) {
      System.arraycopy(counts, 0, holders, 0, holders.length);
    }
    return counts != null;
  }

  @Override
  public Steps visit(Leaf leaf) {
    return new Steps() {
      private int next;
      private TermsEnum dictionary = TermsEnum.EMPTY;

      @Override
      public boolean next() throws IOException {
        for (long work = 0; next < holders.length && work < POSTINGS_PER_STEP; next++) {
          String field = terms.get(next).field();
          if (next == 0 || !field.equals(terms.get(next - 1).field())) {
            dictionary = Terms.getTerms(leaf.reader(), field).iterator();
          }
          work += LOOKUP_COST;
          if (dictionary.seekExact(texts.get(next))) {
            holders[next] += liveHolders(leaf, dictionary);
            work += dictionary.docFreq();
          }
        }
        return next < holders.length;
      }
    };
  }

  @Override
  public Steps conclude() {
    return Steps.NONE;
  }

  @Override
  public Finding finding(ShardSet covered) {
    var fields = new LinkedHashMap<String, Statistics.Field>();
    var frequencies = new LinkedHashMap<Query.Term, Long>();
    for (int i = 0; i < holders.length; i++) {
      frequencies.put(terms.get(i), holders[i]);
      fields.computeIfAbsent(terms.get(i).field(), field -> totals(field, covered));
    }
    return new Finding.Measured(new Statistics(fields, frequencies));
  }

  private Statistics.Field totals(String name, ShardSet covered) {
    return snapshot.totals().sum(mapping.fields().indexOf(mapping.field(name)), covered);
  }

  private static int liveHolders(Leaf leaf, TermsEnum term) throws IOException {
    Bits accepted = leaf.accepted();
    if (accepted == null) {
      return term.docFreq();
    }
    PostingsEnum postings = term.postings(null, PostingsEnum.NONE);
    if (leaf instanceof Leaf.OnDisk segment) {
      return term.docFreq() - hiddenAmong(postings, segment.mask());
    }
    int live = 0;
    while (postings.nextDoc() != NO_MORE_DOCS) {
      live += accepted.get(postings.docID()) ? 1 : 0;
    }
    return live;
  }

  /** Each side skips to the other, so the shorter of the two sets the cost. */
  private static int hiddenAmong(PostingsEnum postings, Mask mask) throws IOException {
    int count = 0;
    for (int hidden = mask.next(0); hidden != NO_MORE_DOCS; ) {
      int holder = postings.docID() < hidden ? postings.advance(hidden) : postings.docID();
      count += holder == hidden ? 1 : 0;
      hidden = holder == NO_MORE_DOCS ? holder : mask.next(Math.max(holder, hidden + 1));
    }
    return count;
  }
}
