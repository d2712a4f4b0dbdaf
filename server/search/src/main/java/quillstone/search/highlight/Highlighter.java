package quillstone.search.highlight;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import quillstone.analysis.AnalysisDeadline;
import quillstone.analysis.AnalyzerSpec;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Fetch.Highlight;
import quillstone.model.search.Query;
import quillstone.search.account.SearchAccount;

/** Finds the snippets of a search's hits in their sources. One search owns it. */
public final class Highlighter {
  /** A longer source gets a text of its own, so that no thread holds on to much. */
  private static final int MAX_REUSED_BYTES = 128 << 10;

  private static final ThreadLocal<FieldText> TEXTS = ThreadLocal.withInitial(FieldText::new);

  /** What decides the terms that are sought, so that the fields of a pattern can share them. */
  private record Seeking(
      Mapping.Type type, Mapping.Analysis analysis, @Nullable AnalyzerSpec analyzer, String name) {}

  private final SearchAccount account;
  private final List<FieldHighlighter> fields = new ArrayList<>();
  private final FieldReader reader;

  /** Prepares for one search. */
  public Highlighter(
      Mapping declared, Query query, List<Highlight> highlights, SearchAccount account) {
    this.account = account;
    Mapping mapping = declared.asIfAllIndexed();
    var read = new ArrayList<Mapping.Field>();
    var shared = new HashMap<Seeking, SoughtTerms>();
    Query last = query;
    for (Highlight highlight : highlights) {
      Query marked = Objects.requireNonNullElse(highlight.query(), query);
      if (!marked.equals(last)) {
        shared.clear();
        last = marked;
      }
      List<String> matched = highlight.matchedFields();
      boolean any = highlight.anyField();
      var sought = new ArrayList<SoughtTerms>(1);
      for (String name : matched.isEmpty() ? List.of(highlight.field()) : matched) {
        Mapping.Field field = requireNonNull(mapping.field(name));
        sought.add(
            shared.computeIfAbsent(
                new Seeking(field.type(), field.analysis(), field.analyzer(), any ? "" : name),
                _ -> new SoughtTerms(field, marked, any, account).skimmingWords()));
      }
      sought.removeIf(terms -> terms.clauses() == 0);
      if (!sought.isEmpty() || highlight.noMatchChars() > 0) {
        read.add(requireNonNull(mapping.field(highlight.field())));
        fields.add(new FieldHighlighter(highlight, sought, account));
      }
    }
    reader = new FieldReader(mapping, read, account);
  }

  /** Whether the query has no words of the fields, so that no source has any snippet. */
  public boolean marksNothing() {
    return fields.isEmpty();
  }

  /** The snippets of each field that has any. */
  public Map<String, List<String>> snippets(byte[] source) {
    return AnalysisDeadline.within(account::poll, () -> snippetsOfFields(source));
  }

  private Map<String, List<String>> snippetsOfFields(byte[] source) {
    FieldText text =
        source.length > MAX_REUSED_BYTES ? new FieldText(account::charge) : TEXTS.get();
    var snippets = new LinkedHashMap<String, List<String>>();
    account.poll(source.length);
    reader.open(source);
    for (int i = 0; i < fields.size(); i++) {
      List<String> found = reader.read(i, text) ? fields.get(i).snippets(text) : List.of();
      account.poll(1L + text.length());
      if (!found.isEmpty()) {
        snippets.put(fields.get(i).highlight().field(), found);
      }
    }
    reader.close();
    account.refund(source.length > MAX_REUSED_BYTES ? text.grownBytes() : 0);
    return snippets;
  }
}
