package quillstone.analysis;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Set;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.synonym.SynonymFilter;
import org.apache.lucene.analysis.synonym.SynonymMap;
import org.apache.lucene.store.ByteArrayDataInput;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.CharsRef;
import org.apache.lucene.util.fst.IntsRefFSTEnum;

/**
 * A filter {@code synonym} that puts in several words at once. Lucene lays those over the words
 * that follow, so a query would ask for them all. Its graph filter cannot stand in, since that
 * misplaces the terms which an earlier filter has stacked.
 *
 * @param lengthening the rules that replace words by more. An index has those only as they are laid
 */
@SuppressWarnings("deprecation") // Mappings name the older filter.
record OlderSynonyms(SynonymMap map, Set<Rule> lengthening) {
  record Rule(String input, String output) {}

  /** The filter, with each longer synonym as a reading of its own unless it was indexed as none. */
  Part<TokenStream> forIndexOf(List<OlderSynonyms> indexed) {
    try {
      SynonymMap joined = joinedUnlessIn(indexed);
      return Part.of(Part.Kind.STACKING, in -> new SidePaths(new SynonymFilter(in, joined, false)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private SynonymMap joinedUnlessIn(List<OlderSynonyms> indexed) throws IOException {
    var joined = new SynonymMap.Builder(/* dedup= */ true);
    var inputs = new IntsRefFSTEnum<>(map.fst);
    var word = new BytesRef();
    for (var entry = inputs.next(); entry != null; entry = inputs.next()) {
      var input = new String(entry.input.ints, entry.input.offset, entry.input.length);
      var outputs =
          new ByteArrayDataInput(entry.output.bytes, entry.output.offset, entry.output.length);
      // Their count, above a bit that says whether they replace the input.
      int head = outputs.readVInt();
      for (int left = head >>> 1; left > 0; left--) {
        var rule = new Rule(input, map.words.get(outputs.readVInt(), word).utf8ToString());
        String output =
            indexed.stream().anyMatch(other -> other.lengthening.contains(rule))
                ? rule.output
                : rule.output.replace(SynonymMap.WORD_SEPARATOR, SidePaths.JOINER);
        joined.add(new CharsRef(input), new CharsRef(output), (head & 1) == 0);
      }
    }
    return joined.build();
  }
}
