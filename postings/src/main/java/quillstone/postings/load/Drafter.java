package quillstone.postings.load;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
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
  private static final int EXPECTED_BYTES = 1 << 20;

  /** The listener must pack a draft before it returns. */
  public void draft(List<Portion> group, Consumer<Draft> onDraft) throws IOException {
    var left = new ArrayDeque<>(group);
    while (!left.isEmpty()) {
      var terms = new TermDictionary(EXPECTED_TERMS);
      try (var draft = new Draft(terms.list(), null, EXPECTED_BYTES)) {
        fill(draft, terms, left);
        if (draft.documents() > 0) {
          onDraft.accept(draft);
        }
      }
    }
  }

  private void fill(Draft draft, TermDictionary terms, Deque<Portion> left) throws IOException {
    var cursor = new Row();
    var writer = new RowWriter();
    long tokens = 0;
    while (!left.isEmpty()) {
      Portion portion = left.removeFirst();
      StoredDocuments stored = portion.stored();
      for (int document = portion.from(); document < portion.to(); document++) {
        if (tokens >= maxTokens || terms.size() >= maxTerms) {
          left.addFirst(new Portion(stored, document, portion.to()));
          return;
        }
        if (stored.isWanted(document)) {
          AnalyzedDocument analyzed = analyzer.analyze(stored.source(document));
          int[] numbers = terms.addAll(analyzed.terms());
          writer.renumber(cursor.wrap(analyzed.row()), term -> numbers[term]);
          draft.add(stored.label(document), writer.finish());
          tokens += analyzed.row().length;
        }
      }
    }
  }
}
