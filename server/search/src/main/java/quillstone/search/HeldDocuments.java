package quillstone.search;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import quillstone.index.analysis.AnalysisMeter;
import quillstone.index.analysis.AnalyzedDocument;
import quillstone.index.analysis.DocumentAnalyzer;
import quillstone.index.analysis.TokenList;
import quillstone.index.buffer.WriteBuffer;
import quillstone.index.segment.Deletions;
import quillstone.index.segment.FieldIndex;
import quillstone.index.segment.SegmentView;
import quillstone.index.segment.TermCursor;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Key;
import quillstone.model.document.Version;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.schema.Mapping;
import quillstone.model.search.DraftResolver;
import quillstone.model.search.Fetch;
import quillstone.model.search.Query;
import quillstone.model.search.Statistics;
import quillstone.model.search.WordPattern;
import quillstone.search.account.SearchAccount;
import quillstone.search.highlight.Highlighter;
import quillstone.search.match.QueryPlan;
import quillstone.search.match.SegmentSearch;
import quillstone.store.StoredDocument;
import quillstone.store.Summary;

/**
 * A few documents that are in no index, and are searched as they would be in one. Owned by one
 * thread at a time.
 */
public final class HeldDocuments {
  private static final ShardSet ONLY_SHARD = ShardSet.range(0, 1);

  private record Held(byte[] id, byte[] body) implements StoredDocument {
    @Override
    public int shard() {
      return 0;
    }

    @Override
    public Version version() {
      return Version.NONE;
    }

    @Override
    public byte[] summary() {
      try {
        return Summary.of(body);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    @Override
    public int bodyBytes() {
      return body.length;
    }
  }

  private final CollectionSpec collection;
  private final List<Held> held = new ArrayList<>();
  private final List<AnalyzedDocument> analyzed = new ArrayList<>();
  private final SegmentView view;
  private final Map<String, List<Query.Term>> termsByField = new HashMap<>();
  private @Nullable Set<Mapping.Field> filled;

  /** The sources, by id, must be valid. The account is charged for as long as this is held. */
  public HeldDocuments(
      Mapping mapping, SequencedMap<String, byte[]> sources, SearchAccount account) {
    collection = new CollectionSpec("held", 1, mapping);
    var analyzer = new DocumentAnalyzer(mapping);
    var buffer = new WriteBuffer(mapping, null);
    long[] charged = new long[1];
    var meter =
        new AnalysisMeter(
            bytes -> {
              account.charge(bytes - charged[0]);
              account.poll(bytes - charged[0]);
              charged[0] = bytes;
              return bytes;
            });
    sources.forEach(
        (id, source) -> {
          held.add(new Held(id.getBytes(UTF_8), source));
          analyzed.add(analyzer.analyze(source, meter));
          buffer.add(Key.of(id, 1), analyzed.getLast());
        });
    view = new SegmentView(buffer.snapshot(), Deletions.NONE);
  }

  public List<AnalyzedDocument> analyzed() {
    return analyzed;
  }

  /** Those in which any of them has a value. */
  public Set<Mapping.Field> filledFields() {
    if (filled == null) {
      List<Mapping.Field> fields = collection.mapping().fields();
      filled =
          IntStream.range(0, fields.size())
              .filter(number -> analyzed.stream().anyMatch(each -> each.field(number) != null))
              .mapToObj(fields::get)
              .collect(Collectors.toSet());
    }
    return filled;
  }

  /** The places of those that the query matches, each as if it were the only one. */
  public BitSet matches(Query query, SearchAccount account) {
    if (DraftResolver.draftsOf(query).isEmpty()) {
      return run(query, account);
    }
    DraftResolver shared =
        resolverOf(query, name -> termsByField.computeIfAbsent(name, this::termsOf), account);
    Query resolved = shared.resolve(query);
    if (shared.cutTerms() == 0 || held.size() == 1) {
      return run(resolved, account);
    }
    // One document's terms may have pushed another's out of a pattern.
    var found = new BitSet();
    for (int place = 0; place < held.size(); place++) {
      Query only = new Query.Ids(List.of(new String(held.get(place).id, UTF_8)));
      List<Query> both = List.of(only, resolvedFor(place, query, account));
      found.or(run(new Query.Bool(List.of(), List.of(), both, List.of(), 0), account));
    }
    return found;
  }

  private BitSet run(Query resolved, SearchAccount account) {
    long heldBefore = account.heldBytes();
    var plan =
        new QueryPlan(
            collection,
            new Query.ConstantScore(resolved),
            Statistics.NONE,
            (_, docs) -> Arrays.stream(docs).mapToObj(held::get).toList(),
            account,
            () -> false);
    var found = new BitSet();
    for (var search = new SegmentSearch(plan, view, ONLY_SHARD); search.nextWindow(); ) {
      search.retainMatches().forEach(found::set);
    }
    account.refund(account.heldBytes() - heldBefore);
    return found;
  }

  /** What the query marks in the document at this place. */
  public Map<String, List<String>> snippets(
      int place, Query query, List<Fetch.Highlight> wanted, SearchAccount account) {
    List<Fetch.Highlight> plain =
        wanted.stream()
            .map(
                it ->
                    it.query() == null
                        ? it
                        : it.of(it.field(), resolvedFor(place, it.query(), account)))
            .toList();
    long heldBefore = account.heldBytes();
    Map<String, List<String>> snippets =
        new Highlighter(collection.mapping(), resolvedFor(place, query, account), plain, account)
            .snippets(held.get(place).body);
    account.refund(account.heldBytes() - heldBefore);
    return snippets;
  }

  private Query resolvedFor(int place, Query query, SearchAccount account) {
    return resolverOf(query, name -> termsOf(place, name), account).resolve(query);
  }

  /** Each pattern stands for the closest of its field's terms. */
  private static DraftResolver resolverOf(
      Query query, Function<String, List<Query.Term>> termsOfField, SearchAccount account) {
    var found = new LinkedHashMap<Query.Term, Long>();
    for (WordPattern pattern : DraftResolver.patternsOf(DraftResolver.draftsOf(query))) {
      List<Query.Term> terms = termsOfField.apply(pattern.field());
      account.poll((long) Byte.SIZE * terms.size());
      pattern
          .choose(terms)
          .forEach(it -> found.put(new Query.Term(pattern.field(), it.text()), 1L));
    }
    return new DraftResolver(Statistics.NONE, new Statistics(Map.of(), found));
  }

  private List<Query.Term> termsOf(int place, String name) {
    int number = collection.mapping().numberOf(name);
    if (number < 0 || !(analyzed.get(place).field(number) instanceof TokenList tokens)) {
      return List.of();
    }
    var text = new BytesRef();
    return IntStream.range(0, tokens.length())
        .mapToObj(token -> new Query.Term(name, tokens.textOf(token, text).utf8ToString()))
        .distinct()
        .toList();
  }

  private List<Query.Term> termsOf(String name) {
    int number = collection.mapping().numberOf(name);
    FieldIndex field = number < 0 ? null : view.segment().field(number);
    var terms = new ArrayList<Query.Term>();
    if (field != null) {
      for (TermCursor cursor = field.terms(new BytesRef(), null); cursor.next(); ) {
        terms.add(new Query.Term(name, cursor.term().utf8ToString()));
      }
    }
    return terms;
  }
}
