package quillstone.postings.load;

import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import quillstone.postings.analysis.AnalyzedDocument;
import quillstone.postings.analysis.DocumentAnalyzer;
import quillstone.postings.row.Row;
import quillstone.postings.row.RowWriter;
import quillstone.postings.row.TermDictionary;
import quillstone.postings.segment.Draft;

/** Analyzes stored documents into drafts, each of which ends at so many tokens or terms. */
public record Drafter(DocumentAnalyzer analyzer, long maxTokens, long maxTerms) {
  private static final int EXPECTED_TERMS = 1 << 14;

  public void draft(List<Portion> group, Consumer<Draft> onDraft) throws IOException {
    var cursor = new Row();
    var writer = new RowWriter();
    var terms = new TermDictionary(EXPECTED_TERMS);
    var draft = new Draft(terms.list(), null);
    long tokens = 0;
    for (Portion portion : group) {
      StoredDocuments stored = portion.stored();
      for (int document = portion.from(); document < portion.to(); document++) {
        if (!stored.isWanted(document)) {
          continue;
        }
        AnalyzedDocument analyzed = analyzer.analyze(stored.source(document));
        int[] numbers = terms.addAll(analyzed.terms());
        writer.renumber(cursor.wrap(analyzed.row()), term -> numbers[term]);
        draft.add(stored.label(document), writer.finish());
        tokens += analyzed.row().length;
        if (tokens >= maxTokens || terms.size() >= maxTerms) {
          onDraft.accept(draft);
          terms = new TermDictionary(EXPECTED_TERMS);
          draft = new Draft(terms.list(), null);
          tokens = 0;
        }
      }
    }
    if (draft.documents() > 0) {
      onDraft.accept(draft);
    }
  }
}
