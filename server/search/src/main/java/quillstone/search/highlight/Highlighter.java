package quillstone.search.highlight;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import quillstone.model.schema.Mapping;
import quillstone.model.schema.analysis.AnalysisDeadline;
import quillstone.model.search.Fetch.Highlight;
import quillstone.model.search.Query;
import quillstone.search.account.SearchAccount;

/** Finds the snippets of a search's hits in their sources. One search owns it. */
public final class Highlighter {
  /** A longer source gets a text of its own, so that no thread holds on to much. */
  private static final int MAX_REUSED_BYTES = 128 << 10;

  private static final ThreadLocal<FieldText> TEXTS = ThreadLocal.withInitial(FieldText::new);

  private record Field(FieldReader reader, FieldHighlighter highlighter) {}

  private final SearchAccount account;
  private final List<Field> fields = new ArrayList<>();

  /** Prepares for one search. */
  public Highlighter(
      Mapping declared, Query query, List<Highlight> highlights, SearchAccount account) {
    this.account = account;
    Mapping mapping = declared.asIfAllIndexed();
    for (Highlight highlight : highlights) {
      Query marked = Objects.requireNonNullElse(highlight.query(), query);
      List<String> matched = highlight.matchedFields();
      var sought = new ArrayList<SoughtTerms>(1);
      for (String name : matched.isEmpty() ? List.of(highlight.field()) : matched) {
        sought.add(
            new SoughtTerms(
                requireNonNull(mapping.field(name)), marked, highlight.anyField(), account));
      }
      sought.removeIf(terms -> terms.clauses() == 0);
      if (!sought.isEmpty() || highlight.noMatchChars() > 0) {
        fields.add(
            new Field(
                new FieldReader(mapping, requireNonNull(mapping.field(highlight.field()))),
                new FieldHighlighter(highlight, sought, account)));
      }
    }
  }

  /** Whether the query has no words of the fields, so that no source has any snippet. */
  public boolean marksNothing() {
    return fields.isEmpty();
  }

  /** The snippets of each field that has any, in the order of its text. */
  public Map<String, List<String>> snippets(byte[] source) {
    return AnalysisDeadline.within(account::poll, () -> snippetsOfFields(source));
  }

  private Map<String, List<String>> snippetsOfFields(byte[] source) {
    FieldText text =
        source.length > MAX_REUSED_BYTES ? new FieldText(account::charge) : TEXTS.get();
    var snippets = new LinkedHashMap<String, List<String>>();
    for (Field field : fields) {
      account.poll(source.length);
      field.reader.read(source, text, account);
      List<String> found = field.highlighter.snippets(text);
      if (!found.isEmpty()) {
        snippets.put(field.highlighter.highlight().field(), found);
      }
    }
    account.refund(source.length > MAX_REUSED_BYTES ? text.grownBytes() : 0);
    return snippets;
  }
}
