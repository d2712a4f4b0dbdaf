package quillstone.search.highlight;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quillstone.index.segment.Segment;
import quillstone.model.schema.Mapping;
import quillstone.model.search.ProximityRule.Passage;
import quillstone.search.account.SearchAccount;
import quillstone.search.proximity.RuleFinder;
import quillstone.store.StoredDocument;

/**
 * The sentences and paragraphs of one stored document after another. No index records them, so it
 * reads a document's text, but only once it is asked about words that are near enough, and only as
 * far as those. One search owns it.
 */
public final class StoredPassages implements RuleFinder.Passages {
  /** What is stored of a segment's documents, as a snapshot gives it. */
  public interface Documents {
    List<? extends StoredDocument> documents(Segment segment, int[] docs);
  }

  private final Mapping.Field field;
  private final FieldReader reader;
  private final Documents documents;
  private final SearchAccount account;
  private final FieldText text;
  private final PassageBreaks breaks;

  private @Nullable Segment segment;
  private int doc;

  /** Null until the document is read. */
  private @Nullable StretchAnalyzer analyzer;

  private int analyzedChars;

  /** Where the word at each position starts. For a stop word, that is where the next one does. */
  private int[] starts = new int[0];

  private int positions;

  public StoredPassages(Mapping mapping, String name, Documents documents, SearchAccount account) {
    this.documents = documents;
    this.account = account;
    field = requireNonNull(mapping.field(name));
    reader = new FieldReader(mapping, field);
    text = new FieldText(account::charge);
    breaks = new PassageBreaks(text);
  }

  /** Turns to a document. */
  public RuleFinder.Passages of(Segment itsSegment, int itsNumber) {
    segment = itsSegment;
    doc = itsNumber;
    analyzer = null;
    return this;
  }

  @Override
  public boolean joins(Passage passage, int first, int last) {
    if (analyzer == null) {
      read();
      analyzer = new StretchAnalyzer(field, text, text.length(), this::add, account);
    }
    while (positions <= last && analyzedChars < text.length()) {
      analyzedChars = analyzer.analyze(analyzedChars);
    }
    account.poll(last - first);
    return last < positions && !breaks.isAnyBetween(passage, starts[first], starts[last]);
  }

  private void read() {
    account.poll();
    StoredDocument stored =
        documents.documents(requireNonNull(segment), new int[] {doc}).getFirst();
    account.charge(2L * stored.bodyBytes());
    reader.read(stored.body(), text, account);
    account.refund(2L * stored.bodyBytes());
    analyzedChars = 0;
    positions = 0;
  }

  private void add(@Nullable String unusedTerm, int start, int unusedEnd, int position) {
    if (position >= starts.length) {
      account.charge((long) Integer.BYTES * (2 * position + 1 - starts.length));
      starts = Arrays.copyOf(starts, 2 * position + 1);
    }
    while (positions <= position) {
      starts[positions++] = start;
    }
  }
}
