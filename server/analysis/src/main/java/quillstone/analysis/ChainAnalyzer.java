package quillstone.analysis;

import java.io.IOException;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.CharFilter;
import org.apache.lucene.analysis.TokenFilter;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.Tokenizer;
import org.apache.lucene.analysis.core.KeywordTokenizer;
import org.apache.lucene.analysis.icu.segmentation.ICUTokenizer;
import org.apache.lucene.analysis.miscellaneous.LengthFilter;
import org.apache.lucene.analysis.miscellaneous.RemoveDuplicatesTokenFilter;
import org.apache.lucene.analysis.standard.StandardTokenizer;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.analysis.tokenattributes.PositionIncrementAttribute;
import org.apache.lucene.analysis.util.CharTokenizer;
import org.jspecify.annotations.Nullable;
import quillstone.analysis.Part.Kind;

/**
 * Filters of characters, a tokenizer, and filters of terms. It gives no term twice at one position,
 * and an empty one only in the {@link ThirdReading}. Its streams throw {@link
 * InvalidValueException} past their {@link WorkBudget}.
 */
public final class ChainAnalyzer extends Analyzer {
  /** The positions left empty between a field's values, so that no phrase spans two. */
  public static final int POSITION_GAP = 100;

  /** Of each kind of filter. */
  public static final int MAX_PARTS = 32;

  /** Filters' buffers never shrink, so a thread does not keep those that a longer value grew. */
  private static final int MAX_CHARS_FOR_REUSE = 16 << 10;

  private static final Object PLAIN_INDEX = new Object();

  /** What is done behind the filters. */
  private enum Finish {
    DROP_EMPTY,
    BOTH_OKINA_FORMS,
    ONE_OKINA_FORM
  }

  private final List<Part<Reader>> charFilters;
  private final Function<WorkBudget, Tokenizer> tokenizer;
  private final List<Part<TokenStream>> filters;
  private final Finish finish;
  private final boolean keepsReadings;
  private final @Nullable ChainAnalyzer beforeSynonyms;

  /** The filters of single terms behind {@code folded}. Null unless a form may be noted there. */
  private final @Nullable Analyzer behindFolding;

  private final Map<Kind, Analyzer> ofOneTerm = new ConcurrentHashMap<>();
  private final Map<Integer, Analyzer> shortened = new ConcurrentHashMap<>(1);
  private final List<OlderSynonyms> older;
  private volatile @Nullable Analyzer ofQueries;

  /** By the analyzer of the index, or by {@link #PLAIN_INDEX} for any that lengthens nothing. */
  private final Map<Object, Analyzer> ofOtherIndices = new WeakHashMap<>();

  ChainAnalyzer(
      List<Part<Reader>> charFilters,
      Function<WorkBudget, Tokenizer> tokenizer,
      List<Part<TokenStream>> filters) {
    this(charFilters, tokenizer, filters, Finish.DROP_EMPTY, false, null);
  }

  private ChainAnalyzer(
      List<Part<Reader>> charFilters,
      Function<WorkBudget, Tokenizer> tokenizer,
      List<Part<TokenStream>> filters,
      Finish finish,
      boolean keepsReadings,
      @Nullable ChainAnalyzer beforeSynonyms) {
    this.finish = finish;
    this.beforeSynonyms = beforeSynonyms;
    this.keepsReadings = keepsReadings;
    this.charFilters = List.copyOf(charFilters);
    this.tokenizer = tokenizer;
    this.filters = List.copyOf(filters);
    older = filters.stream().flatMap(filter -> Stream.ofNullable(filter.older())).toList();
    var folding = filters.stream().dropWhile(filter -> filter.kind() != Kind.FOLDED).toList();
    behindFolding =
        finish == Finish.DROP_EMPTY || folding.isEmpty()
            ? null
            : new ChainAnalyzer(
                List.of(), _ -> new KeywordTokenizer(), upTo(Kind.LINEAR, plainest(folding)));
  }

  static ChainAnalyzer of(PartSettings definition, PartSettings tokenizerSettings) {
    var _ = definition.choice("position_increment_gap", Integer.toString(POSITION_GAP));
    List<PartSettings> ofChars = definition.parts("char_filter");
    List<PartSettings> ofTerms = definition.parts("filter");
    var charFilters = ofChars.stream().map(CharFilters::of).toList();
    var tokenizer = tokenizerSettings.read(type -> Tokenizers.of(type, tokenizerSettings));
    var filters = new ArrayList<Part<TokenStream>>();
    ChainAnalyzer beforeSynonyms = null;
    for (PartSettings settings : ofTerms) {
      if (beforeSynonyms == null
          && settings.isOfSynonyms()
          && filters.stream().anyMatch(filter -> filter.kind() == Kind.LINEAR)) {
        beforeSynonyms = new ChainAnalyzer(charFilters, tokenizer, filters);
      }
      var ofRules = upTo(Kind.LINEAR, settings.isRevised() ? plainest(filters) : filters);
      try (var before = new ChainAnalyzer(charFilters, tokenizer, ofRules)) {
        filters.add(TokenFilters.of(settings, before));
      }
    }
    return new ChainAnalyzer(
        charFilters, tokenizer, filters, Finish.DROP_EMPTY, false, beforeSynonyms);
  }

  ChainAnalyzer asThird() {
    ChainAnalyzer before = beforeSynonyms == null ? null : beforeSynonyms.asThird();
    return new ChainAnalyzer(
        charFilters, tokenizer, filters, Finish.BOTH_OKINA_FORMS, false, before);
  }

  ChainAnalyzer asNormalizer() {
    if (upTo(Kind.ENDS, filters).size() < filters.size()) {
      throw new InvalidValueException("a normalizer cannot have a filter that drops or adds terms");
    }
    return this;
  }

  boolean stacks() {
    return filters.stream().anyMatch(filter -> filter.kind() == Kind.STACKING);
  }

  /** Whether it may put other words for a word, as synonyms do. */
  public boolean rewords() {
    return stacks() || filters.stream().anyMatch(filter -> filter.kind() == Kind.REWORDING);
  }

  /** This one without the filter {@code unique}, or else null. */
  @Nullable ChainAnalyzer keepingRepeats() {
    var others = filters.stream().filter(filter -> !filter.equals(UniqueTerms.PART)).toList();
    return others.size() == filters.size()
        ? null
        : new ChainAnalyzer(charFilters, tokenizer, others, finish, false, null);
  }

  /** Whether it gives signs and digits the script of the word before, and cuts them by that. */
  boolean goesByScript() {
    return tokenizer.apply(new WorkBudget()) instanceof ICUTokenizer;
  }

  /** See {@link WordAnalyzer}. */
  boolean goesWordByWord() {
    Tokenizer source = tokenizer.apply(new WorkBudget());
    return (source instanceof StandardTokenizer
            || source instanceof CharTokenizer
            || (goesByScript() && charFilters.isEmpty()))
        && charFilters.stream().noneMatch(Part::spansWords)
        && filters.stream().noneMatch(Part::spansWords);
  }

  /** This one, but it repeats a term at a position for each reading that goes on elsewhere. */
  public Analyzer ofQueries() {
    Analyzer known = ofQueries;
    return known == null ? firstOfQueries() : known;
  }

  /** Whether it lays a synonym of several words over the words that follow. */
  public boolean laysSynonymsOver() {
    return !older.isEmpty();
  }

  /** As {@link #ofQueries}, for terms that another analyzer has indexed. */
  public synchronized Analyzer ofQueriesOn(Analyzer index) {
    List<OlderSynonyms> indexed =
        index instanceof ChainAnalyzer chain
            ? chain.older.stream().filter(rules -> !rules.lengthening().isEmpty()).toList()
            : List.of();
    return ofOtherIndices.computeIfAbsent(
        indexed.isEmpty() ? PLAIN_INDEX : index,
        _ ->
            new ChainAnalyzer(
                charFilters,
                tokenizer,
                filters.stream()
                    .map(it -> it.older() == null ? it : it.older().forIndexOf(indexed))
                    .toList(),
                finish,
                true,
                beforeSynonyms));
  }

  /** Queries group their fields by the identity of this. */
  private synchronized Analyzer firstOfQueries() {
    Analyzer known = ofQueries;
    if (known == null) {
      known =
          stacks()
              ? new ChainAnalyzer(charFilters, tokenizer, filters, finish, true, beforeSynonyms)
              : this;
      ofQueries = known;
    }
    return known;
  }

  /** Its parts before its synonyms. Null unless it has those, behind one that may drop terms. */
  public @Nullable Analyzer beforeSynonyms() {
    return beforeSynonyms;
  }

  /**
   * Its parts up to the last that may give a text several readings. Null unless one behind that may
   * drop terms.
   */
  public @Nullable Analyzer beforeDropping() {
    int kept = filters.stream().map(Part::kind).toList().lastIndexOf(Kind.STACKING) + 1;
    if (kept == 0 || filters.stream().skip(kept).noneMatch(it -> it.kind() == Kind.LINEAR)) {
      return null;
    }
    return shortened.computeIfAbsent(
        kept,
        _ ->
            new ChainAnalyzer(
                charFilters, tokenizer, filters.subList(0, kept), finish, keepsReadings, null));
  }

  /** Respells a piece of a word, such as a prefix, as one term. */
  public Analyzer ofPieces() {
    return ofOneTerm(Kind.CHARS);
  }

  /** A normalizer as it treats the middle of a value. */
  public Analyzer ofInnerPieces() {
    return ofOneTerm(Kind.WHOLE);
  }

  /** Only folds a text, as one term. Null unless this has the filter {@code folded}. */
  public @Nullable Analyzer folding() {
    return upTo(Kind.FOLDED, filters).isEmpty() ? null : ofOneTerm(Kind.CASE);
  }

  private Analyzer ofOneTerm(Kind most) {
    return ofOneTerm.computeIfAbsent(
        most,
        _ ->
            new ChainAnalyzer(
                upTo(most, charFilters),
                _ -> new KeywordTokenizer(),
                upTo(most, plainest(filters)),
                finish == Finish.DROP_EMPTY ? finish : Finish.ONE_OKINA_FORM,
                false,
                null));
  }

  private static List<Part<TokenStream>> plainest(List<Part<TokenStream>> filters) {
    return filters.stream().map(Part::plainest).toList();
  }

  private static <T> List<Part<T>> upTo(Kind most, List<Part<T>> parts) {
    return parts.stream().filter(part -> part.isAtMost(most)).toList();
  }

  @Override
  protected TokenStreamComponents createComponents(String field) {
    var budget = new WorkBudget();
    Tokenizer source = tokenizer.apply(budget);
    TokenStream terms = new Metered(source, budget);
    for (Part<TokenStream> filter : filters) {
      terms = new Metered(filter.wrap().apply(terms, budget), budget);
    }
    if (finish == Finish.DROP_EMPTY) {
      terms = new LengthFilter(terms, 1, Integer.MAX_VALUE);
    } else if (behindFolding != null) {
      Analyzer later = behindFolding;
      terms = new OkinaForms(terms, it -> onlyTerm(later, it), finish == Finish.BOTH_OKINA_FORMS);
    }
    terms = keepsReadings ? new DistinctEdges(terms) : new RemoveDuplicatesTokenFilter(terms);
    terms =
        new TokenFilter(terms) {
          @Override
          public boolean incrementToken() throws IOException {
            return input.incrementToken();
          }

          @Override
          public void close() throws IOException {
            super.close();
            if (budget.charsRead() > MAX_CHARS_FOR_REUSE) {
              getReuseStrategy().setReusableComponents(ChainAnalyzer.this, field, null);
            }
          }
        };
    return new TokenStreamComponents(text -> source.setReader(filtered(text, budget)), terms);
  }

  private static String onlyTerm(Analyzer analyzer, String word) {
    try (TokenStream terms = analyzer.tokenStream("", word)) {
      var term = terms.addAttribute(CharTermAttribute.class);
      terms.reset();
      String first = terms.incrementToken() ? term.toString() : "";
      return first.isEmpty() || terms.incrementToken() ? "" : first;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Reader filtered(Reader text, WorkBudget budget) {
    budget.reset();
    Reader filtered = new Counted(text, budget::noteRead);
    for (Part<Reader> filter : charFilters) {
      filtered = new Counted(filter.wrap().apply(filtered, budget), budget::checkLength);
    }
    return filtered;
  }

  /** Tells how many characters have been read in all. */
  private static final class Counted extends CharFilter {
    private final LongConsumer listener;
    private long total;

    Counted(Reader input, LongConsumer listener) {
      super(input);
      this.listener = listener;
    }

    @Override
    public int read(char[] chars, int from, int length) throws IOException {
      int count = input.read(chars, from, length);
      total += Math.max(0, count);
      listener.accept(total);
      return count;
    }

    @Override
    protected int correct(int offset) {
      return offset;
    }
  }

  private static final class Metered extends TokenFilter {
    private final CharTermAttribute term = addAttribute(CharTermAttribute.class);
    private final PositionIncrementAttribute step = addAttribute(PositionIncrementAttribute.class);
    private final WorkBudget budget;
    private boolean begun;

    Metered(TokenStream input, WorkBudget budget) {
      super(input);
      this.budget = budget;
    }

    @Override
    public void reset() throws IOException {
      super.reset();
      begun = false;
    }

    @Override
    public boolean incrementToken() throws IOException {
      try {
        if (!input.incrementToken()) {
          return false;
        }
      } catch (IllegalArgumentException | IndexOutOfBoundsException _) {
        // Some of Lucene's filters cannot follow one that stacks or drops terms.
        throw new InvalidValueException(
            "its analyzer's filters do not work in this order on this text");
      }
      if (!begun && step.getPositionIncrement() == 0) {
        step.setPositionIncrement(1);
      }
      begun = true;
      budget.spendOnTerm(term.length());
      return true;
    }
  }
}
