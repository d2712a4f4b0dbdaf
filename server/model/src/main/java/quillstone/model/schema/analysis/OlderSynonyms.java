package quillstone.model.schema.analysis;

import java.util.List;
import java.util.Set;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.synonym.SynonymFilter;
import org.apache.lucene.analysis.synonym.SynonymMap;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefHash;

/**
 * A filter {@code synonym} that puts in several words at once. Lucene lays those over the words
 * that follow, so a query would ask for them all. Its graph filter cannot stand in, since that
 * misplaces the terms which an earlier filter has stacked.
 *
 * @param lengthening what it puts in place of fewer words. An index has that only as it is laid
 */
@SuppressWarnings("deprecation") // Mappings name the older filter.
record OlderSynonyms(SynonymMap map, Set<String> lengthening) {
  /** The filter, with each longer synonym as a reading of its own unless it was indexed as none. */
  Part<TokenStream> forIndexOf(List<OlderSynonyms> indexed) {
    var outputs = new BytesRefHash();
    var scratch = new BytesRef();
    for (int id = 0; id < map.words.size(); id++) {
      String output = map.words.get(id, scratch).utf8ToString();
      boolean isLaid = indexed.stream().anyMatch(other -> other.lengthening.contains(output));
      outputs.add(
          new BytesRef(
              isLaid ? output : output.replace(SynonymMap.WORD_SEPARATOR, SidePaths.JOINER)));
    }
    var joined = new SynonymMap(map.fst, outputs, map.maxHorizontalContext);
    return Part.of(Part.Kind.STACKING, in -> new SidePaths(new SynonymFilter(in, joined, false)));
  }
}
