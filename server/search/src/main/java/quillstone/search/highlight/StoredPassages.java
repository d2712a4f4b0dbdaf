package quillstone.search.highlight;

import static java.util.Objects.requireNonNull;

import java.util.List;
import org.jspecify.annotations.Nullable;
import quillstone.index.segment.Bisection;
import quillstone.index.segment.Segment;
import quillstone.model.schema.Mapping;
import quillstone.model.search.ProximityRule.Passage;
import quillstone.model.search.Query;
import quillstone.search.account.SearchAccount;
import quillstone.search.proximity.RuleFinder;
import quillstone.store.StoredDocument;

/**
 * The sentences and paragraphs of one stored document after another. No index records them, so it
 * reads a document's text, but only once it is asked about words that are near enough. One search
 * owns it.
 */
public final class StoredPassages implements RuleFinder.Passages {
  /** What is stored of a segment's documents, as a snapshot gives it. */
  public interface Documents {
    List<? extends StoredDocument> documents(Segment segment, int[] docs);
  }

  private final Mapping.Field field;
  private final FieldReader reader;
  private final RuleFinder finder;
  private final Documents documents;
  private final SearchAccount account;
  private final FieldText text;
  private final PassageBreaks breaks;
  private @Nullable SoughtTerms sought;

  private @Nullable Segment segment;
  private int doc;

  /** The rule's words in the text. Null until the document is read. */
  private @Nullable Matches matches;

  private List<Matches.Word> words = List.of();

  /** Of each of those. Skimming skips words uncounted, so they are taken from the index. */
  private int[] positions = new int[0];

  /** The finder must have a document's positions whenever it asks about that. */
  public StoredPassages(
      Mapping mapping, String name, RuleFinder finder, Documents documents, SearchAccount account) {
    this.finder = finder;
    this.documents = documents;
    this.account = account;
    field = requireNonNull(mapping.field(name));
    reader = new FieldReader(mapping, List.of(field), account);
    text = new FieldText(account::charge);
    breaks = new PassageBreaks(text);
  }

  /** Turns to a document. */
  public RuleFinder.Passages of(Segment itsSegment, int itsNumber) {
    segment = itsSegment;
    doc = itsNumber;
    if (matches != null) {
      matches.close();
      matches = null;
      words = List.of();
    }
    return this;
  }

  @Override
  public boolean joins(Passage passage, int first, int last) {
    if (matches == null) {
      readText();
      findWords();
    }
    if (words.isEmpty()) {
      return false;
    }
    int from = startOf(Bisection.first(0, positions.length, i -> positions[i] >= first));
    int to = startOf(Bisection.first(0, positions.length, i -> positions[i] > last) - 1);
    account.poll(1 + Math.max(0, to - from));
    return !breaks.isAnyBetween(passage, from, to);
  }

  private int startOf(int word) {
    return words.get(Math.clamp(word, 0, words.size() - 1)).start;
  }

  private void readText() {
    account.poll();
    StoredDocument stored =
        documents.documents(requireNonNull(segment), new int[] {doc}).getFirst();
    account.charge(2L * stored.bodyBytes());
    reader.open(stored.body());
    var _ = reader.read(0, text);
    reader.close();
    account.refund(2L * stored.bodyBytes());
  }

  private void findWords() {
    if (sought == null) {
      sought =
          new SoughtTerms(
              field, new Query.DisMax(finder.shape().words(), 0), /* anyField= */ false, account);
    }
    matches =
        MatchFinder.find(
            sought, text, new SnippetCutter.Span(0, text.length()), Integer.MAX_VALUE, account);
    words = matches.marked();
    positions =
        sought.openings().isEmpty()
            ? words.stream().mapToInt(word -> word.position).toArray()
            : finder.positions();
  }
}
