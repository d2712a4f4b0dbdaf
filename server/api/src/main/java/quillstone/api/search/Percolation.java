package quillstone.api.search;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import quillstone.analysis.AnalysisDeadline;
import quillstone.analysis.InvalidValueException;
import quillstone.analysis.Rescans;
import quillstone.api.index.Index;
import quillstone.api.input.JsonTrees;
import quillstone.api.query.Percolate;
import quillstone.api.query.SavedQuery;
import quillstone.api.query.SavedQueryTerms;
import quillstone.http.ApiException;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Condition;
import quillstone.model.schema.Mapping;
import quillstone.model.schema.SourceFilter;
import quillstone.model.schema.SourceParser;
import quillstone.model.search.Coverage;
import quillstone.model.search.Fetch;
import quillstone.model.search.Hit;
import quillstone.model.search.Query;
import quillstone.search.HeldDocuments;
import quillstone.search.account.SearchAccount;
import quillstone.search.account.TooMuchWorkException;

/**
 * One {@code percolate} clause on one index: its documents, and the saved searches that have been
 * found to match them. Owned by one thread at a time.
 */
final class Percolation {
  private static final String SLOT = "_percolator_document_slot";

  private static final int ENTRY_BYTES = 256;

  /** Of one hit, so that no saved search fills an answer by itself. */
  private static final int MAX_NAME_BYTES = 4 << 20;

  /** It keeps the JSON and not the query, which may be a hundred times as large. */
  private record Match(byte[] json, BitSet slots, boolean hasNames, @Nullable String failure) {}

  /** A saved search that matched, as it was when it was tried. */
  private record Alert(Match match, int shard, @Nullable Condition revision) {}

  final Index index;
  final Percolate clause;

  /** The shards whose saved searches have all been tried. */
  Coverage coverage;

  private final Mapping mapping;
  private final SourceParser saved;
  private final long nowMillis = System.currentTimeMillis();

  /** By id, in the order of their slots. */
  private final SequencedMap<String, byte[]> sources = new LinkedHashMap<>();

  /** By digest, since many readers save the same search. */
  private final Map<String, Match> tried = new HashMap<>();

  private final Map<String, Alert> matchesById = new LinkedHashMap<>();
  private @Nullable HeldDocuments documents;
  private @Nullable EditWatch watch;
  private boolean finished;

  Percolation(Index index, Percolate clause) {
    this.index = index;
    this.clause = clause;
    mapping = index.spec().mapping().allowingUnmapped();
    saved = new SourceParser(mapping, clause.field()::equals);
    int shards = index.spec().shardCount();
    coverage = new Coverage(shards, ShardSet.range(0, shards));
    // These have no ids, so they get such as no saved search names.
    String start = Long.toHexString(ThreadLocalRandom.current().nextLong()) + " ";
    clause.documents().forEach(it -> sources.put(start + sources.size(), JsonTrees.bytesOf(it)));
  }

  void addStored(Hit document) {
    sources.put(document.id(), document.source());
  }

  /** Analyzes the documents, and gives what finds the saved searches that are to be tried. */
  Query candidates(SearchAccount account) {
    try {
      sources.values().forEach(this::requireNoValueAtAlias);
      documents =
          AnalysisDeadline.within(
              account::poll,
              () -> Rescans.charged(() -> new HeldDocuments(mapping, sources, account)));
    } catch (InvalidValueException e) {
      throw new ApiException(
          400, "mapper_parsing_exception", "the document of [percolate]: " + e.getMessage());
    }
    return shown(SavedQueryTerms.candidates(mapping, clause.field().name(), documents.analyzed()));
  }

  /** As in a put. No saved search could find such a value. */
  private void requireNoValueAtAlias(byte[] source) {
    mapping
        .rules()
        .aliases()
        .forEach(
            (alias, path) -> {
              if (SourceFilter.hasValueAt(alias, source)) {
                throw new InvalidValueException(
                    "field [%s] is an alias, and takes no value: give it as [%s]"
                        .formatted(alias, path));
              }
            });
  }

  /** Runs a candidate on the documents. What it keeps is charged to the first account. */
  void attempt(Hit candidate, SkippedSearches skipped, SearchAccount kept, SearchAccount work) {
    SavedQuery.forEachIn(
        saved,
        candidate.source(),
        (_, json) -> {
          Match match =
              tried.computeIfAbsent(
                  SavedQueryTerms.digestOf(json),
                  _ -> {
                    Match made = run(json, work);
                    kept.charge(ENTRY_BYTES + made.json.length);
                    return made;
                  });
          if (match.failure != null) {
            skipped.addFailed(index, candidate, match.failure);
          } else if (!match.slots.isEmpty()) {
            kept.charge(ENTRY_BYTES);
            matchesById.put(
                candidate.id(), new Alert(match, candidate.shard(), candidate.revision()));
          }
        });
  }

  /** One that fails must not stop the others. */
  private Match run(byte[] json, SearchAccount work) {
    try {
      SavedQuery search = read(json);
      BitSet slots = requireNonNull(documents).matches(search.query(), work);
      return new Match(
          slots.isEmpty() ? new byte[0] : json, slots, !search.named().isEmpty(), null);
    } catch (ApiException | TooMuchWorkException e) {
      return new Match(new byte[0], new BitSet(), false, faultOfOne(e));
    }
  }

  /** Throws the failure, unless it is one saved search's own. */
  private static String faultOfOne(RuntimeException failure) {
    if (failure instanceof ApiException refusal && refusal.status() != 400) {
      throw failure;
    }
    return String.valueOf(failure.getMessage());
  }

  void finish() {
    finished = true;
    if (!matchesById.isEmpty()) {
      watch = new EditWatch(requireNonNull(matches()), except(ids(), digests()));
    }
  }

  /** The index, searched so that this learns if it {@link #countedAnEdit}. */
  Index watching(Index searched) {
    return watch == null || searched.entry().id() != index.entry().id()
        ? searched
        : searched.searchedBy(watch.around(searched.searches()));
  }

  boolean countedAnEdit() {
    return watch != null && watch.sawEdit();
  }

  /**
   * Finds the matches, whatever has been written to them since, so that none is lost to an edit
   * that is undone again. Null until all are known.
   */
  @Nullable Query matches() {
    if (!finished || matchesById.isEmpty()) {
      return finished ? new Query.MatchNone() : null;
    }
    return new Query.ConstantScore(ids());
  }

  /**
   * The matches among the hits that have been written since they were tried. {@code _version}
   * cannot tell, since several writes may have one.
   */
  List<Hit> rewritten(List<Hit> hits) {
    return hits.stream()
        .filter(
            hit -> {
              Alert alert = matchesById.get(hit.id());
              return alert != null && !Objects.equals(alert.revision, hit.revision());
            })
        .toList();
  }

  /**
   * Finds those of the {@link #rewritten} hits that have the query which was tried, and the other
   * matches that have none which matched. So it finds just those hits unless a query was edited.
   * Null if there are no matches.
   */
  @Nullable Query recheck(List<Hit> rewritten) {
    if (matchesById.isEmpty()) {
      return null;
    }
    Query others = except(ids(), new Query.Ids(rewritten.stream().map(Hit::id).toList()));
    var kinds = new ArrayList<>(List.of(except(others, digests())));
    for (Hit hit : rewritten) {
      byte[] json = requireNonNull(matchesById.get(hit.id())).match.json;
      var own = new Query.Term(clause.field().name(), SavedQueryTerms.digestOf(json));
      List<Query> both = List.of(new Query.Ids(List.of(hit.id())), own);
      kinds.add(new Query.Bool(List.of(), List.of(), both, List.of(), 0));
    }
    return shown(new Query.Bool(List.of(), kinds, List.of(), List.of(), 0));
  }

  private static Query except(Query some, Query others) {
    return new Query.Bool(List.of(), List.of(), List.of(some), List.of(others), 0);
  }

  /**
   * Adds what a hit shows of the documents, if it is among the matches. One whose names or snippets
   * cannot be found is shown without them, and noted as skipped.
   *
   * @param alone whether the search has no other such clause, so that no name needs this one's
   */
  void describe(
      Hit hit,
      boolean alone,
      List<Fetch.Highlight> wanted,
      HitNotes notes,
      Map<String, List<String>> snippets,
      SkippedSearches skipped,
      SearchAccount work) {
    Alert alert = matchesById.get(hit.id());
    if (alert == null) {
      return;
    }
    Match match = alert.match;
    var slots =
        new HitNotes.Slots(alone ? SLOT : SLOT + "_" + clause.name(), match.slots, Map.of());
    if (match.hasNames || !wanted.isEmpty()) {
      work.poll();
      try {
        SavedQuery search = read(match.json);
        slots = withNames(slots, search, work);
        addSnippets(search, match.slots, alone, wanted, snippets, work);
      } catch (ApiException | TooMuchWorkException e) {
        skipped.add(index.name(), alert.shard, hit.id(), faultOfOne(e));
      }
    }
    notes.slots().add(slots);
    if (clause.label() != null) {
      notes.matchedQueries().add(clause.label());
    }
  }

  private HitNotes.Slots withNames(HitNotes.Slots slots, SavedQuery search, SearchAccount work) {
    var named = new LinkedHashMap<String, BitSet>();
    for (var name : search.named().entrySet()) {
      var places = new BitSet();
      for (Query each : name.getValue()) {
        work.poll();
        places.or(requireNonNull(documents).matches(each, work));
      }
      places.and(slots.all());
      if (!places.isEmpty()) {
        named.put(name.getKey(), places);
      }
    }
    var all = new HitNotes.Slots(slots.field(), slots.all(), named);
    if (all.textBytes() > MAX_NAME_BYTES) {
      throw new TooMuchWorkException(
          "it matches, but the names of its clauses come to over %d MiB for these documents"
              .formatted(MAX_NAME_BYTES >> 20));
    }
    return all;
  }

  private void addSnippets(
      SavedQuery search,
      BitSet slots,
      boolean alone,
      List<Fetch.Highlight> wanted,
      Map<String, List<String>> snippets,
      SearchAccount work) {
    for (int slot : wanted.isEmpty() ? new int[0] : slots.stream().toArray()) {
      String prefix = (alone ? "" : clause.name() + "_") + (sources.size() > 1 ? slot + "_" : "");
      requireNonNull(documents)
          .snippets(slot, search.query(), wanted, work)
          .forEach((field, texts) -> snippets.put(prefix + field, texts));
    }
  }

  private SavedQuery read(byte[] json) {
    return SavedQuery.parseFor(requireNonNull(documents)::filledFields, mapping, json, nowMillis);
  }

  private Query ids() {
    return new Query.Ids(List.copyOf(matchesById.keySet()));
  }

  private Query digests() {
    return new Query.Terms(
        clause.field().name(),
        tried.entrySet().stream()
            .filter(it -> !it.getValue().slots.isEmpty())
            .map(Map.Entry::getKey)
            .toList());
  }

  private Query shown(Query query) {
    return PercolationRounds.shownBy(index, query);
  }
}
