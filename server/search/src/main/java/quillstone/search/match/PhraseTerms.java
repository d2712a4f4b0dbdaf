package quillstone.search.match;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import quillstone.index.segment.FieldIndex;
import quillstone.index.segment.HashedTerm;
import quillstone.index.segment.Postings;
import quillstone.model.search.Query;
import quillstone.search.account.SearchAccount;

/**
 * A phrase in the form that segments are asked about.
 *
 * @param originals for each word, the index of the first that is the same
 */
record PhraseTerms(List<HashedTerm> terms, int[] offsets, int[] originals, int slop) {
  static PhraseTerms of(Query.Phrase phrase) {
    var terms = new ArrayList<HashedTerm>(phrase.terms().size());
    int[] offsets = new int[phrase.terms().size()];
    int[] originals = new int[offsets.length];
    for (int i = 0; i < offsets.length; i++) {
      originals[i] = phrase.terms().indexOf(phrase.terms().get(i));
      terms.add(new HashedTerm(phrase.terms().get(i)));
      offsets[i] = phrase.positions().get(i);
    }
    return new PhraseTerms(terms, offsets, originals, phrase.slop());
  }

  BytesRef word(int index) {
    return terms.get(index).text();
  }

  boolean repeatsWord() {
    return IntStream.range(0, originals.length).anyMatch(i -> originals[i] < i);
  }

  /** Each word's postings, or null if one has none. */
  Postings @Nullable [] postings(FieldIndex field, SearchAccount account) {
    var postings = new Postings[terms.size()];
    for (int i = 0; i < postings.length; i++) {
      // A write buffer builds them at each call.
      Postings found = originals[i] < i ? postings[originals[i]] : field.postings(terms.get(i));
      if (found == null) {
        return null;
      }
      account.poll(originals[i] < i ? 0 : found.lookUpWork());
      postings[i] = found;
    }
    return postings;
  }
}
