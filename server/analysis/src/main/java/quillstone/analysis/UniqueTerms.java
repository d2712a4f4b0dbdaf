package quillstone.analysis;

import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
import org.apache.lucene.analysis.TokenFilter;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;

/** The filter {@code unique}. As in OpenSearch, a repeat that it drops leaves no gap. */
final class UniqueTerms extends TokenFilter {
  static final Part<TokenStream> PART =
      Part.<TokenStream>of(Part.Kind.LINEAR, UniqueTerms::new).spanningWords(true);

  private final CharTermAttribute term = addAttribute(CharTermAttribute.class);
  private Set<String> seen = new HashSet<>();

  private UniqueTerms(TokenStream input) {
    super(input);
  }

  @Override
  public boolean incrementToken() throws IOException {
    while (input.incrementToken()) {
      if (seen.add(term.toString())) {
        return true;
      }
    }
    return false;
  }

  @Override
  public void close() throws IOException {
    super.close();
    seen = new HashSet<>();
  }
}
