package quillstone.engine.match;

import java.util.List;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import quillstone.engine.segment.FieldIndex;
import quillstone.engine.segment.Postings;
import quillstone.model.search.Query;

/** A phrase in the form that segments are asked about. */
record PhraseTerms(List<BytesRef> terms, int[] offsets, int slop) {
  static PhraseTerms of(Query.Phrase phrase) {
    return new PhraseTerms(
        phrase.terms().stream().map(BytesRef::new).toList(),
        phrase.positions().stream().mapToInt(Integer::intValue).toArray(),
        phrase.slop());
  }

  /** Each word's postings, or null if one has none. */
  Postings @Nullable [] postings(FieldIndex field) {
    var postings = new Postings[terms.size()];
    for (int i = 0; i < postings.length; i++) {
      Postings found = field.postings(terms.get(i));
      if (found == null) {
        return null;
      }
      postings[i] = found;
    }
    return postings;
  }
}
