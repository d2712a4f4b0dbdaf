package quillstone.api.search;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.StringHelper;
import org.jspecify.annotations.Nullable;
import quillstone.api.index.Index;
import quillstone.api.index.IndexSelection;
import quillstone.api.query.LikedDocument;
import quillstone.api.query.LikenessSource;
import quillstone.api.query.Percolate;
import quillstone.http.ApiException;
import quillstone.model.search.Query;

/**
 * What the {@code more_like_this} and {@code percolate} clauses of one search ask of each index,
 * and what {@link LikenessRounds} and {@link PercolationRounds} have learned of that. Owned by one
 * thread at a time.
 */
final class LikenessLookups {
  private static final int MAX_DOCUMENTS = 256;
  private static final int MAX_TERMS = 12_800;
  private static final int MAX_PERCOLATIONS = 16;

  /** What is asked of one collection, through one filter. */
  static final class Lookup {
    final Index index;
    final Set<String> ids = new LinkedHashSet<>();
    final Set<Query.Term> terms = new LinkedHashSet<>();
    final Map<String, LikedDocument> documents = new HashMap<>();
    LikenessSource.Counts counts = new LikenessSource.Counts(0, Map.of());

    private Lookup(Index index) {
      this.index = index;
    }
  }

  private final Function<IndexSelection, List<Index>> select;
  private final Map<IndexSelection, List<Index>> named = new LinkedHashMap<>();
  private final Map<List<?>, Lookup> lookups = new LinkedHashMap<>();
  private final List<Percolation> percolations = new ArrayList<>(0);
  private boolean counted;
  private int documentCount;
  private long digest;

  /** The function finds indices as the search's caller may see them. */
  LikenessLookups(Function<IndexSelection, List<Index>> select) {
    this.select = select;
  }

  /** None, unless the search has such a clause. */
  Collection<Lookup> all() {
    return lookups.values();
  }

  /** One for each {@code percolate} clause in each index. */
  List<Percolation> percolations() {
    return percolations;
  }

  /** The indices, {@linkplain Percolation#watching watched} for edits of saved searches. */
  List<Index> watching(List<Index> searched) {
    List<Index> watched = searched;
    for (Percolation each : percolations) {
      watched = watched.stream().map(each::watching).toList();
    }
    return watched;
  }

  /** What each {@code _index} was taken to stand for. */
  Map<IndexSelection, List<Index>> named() {
    return named;
  }

  /** That of all that the clauses came to, for a {@link TermsCursor}. */
  long digest() {
    return digest;
  }

  void noteCounted() {
    counted = true;
  }

  LikenessSource sourceFor(Index searched) {
    return new LikenessSource() {
      @Override
      public @Nullable LikedDocument document(@Nullable String index, String id) {
        Lookup lookup = lookupOf(index == null ? searched : single(index));
        if (lookup.ids.add(id) && ++documentCount > MAX_DOCUMENTS) {
          throw ApiException.badRequest(
              "[more_like_this] may read at most " + MAX_DOCUMENTS + " documents in one search");
        }
        return lookup.documents.get(id);
      }

      @Override
      public @Nullable Counts counts(Collection<Query.Term> terms) {
        Lookup lookup = lookupOf(searched);
        lookup.terms.addAll(terms);
        if (lookup.terms.size() > MAX_TERMS) {
          throw ApiException.badRequest(
              "[more_like_this] may choose among at most %d terms: raise [min_term_freq], or name fewer [fields]"
                  .formatted(MAX_TERMS));
        }
        return counted ? lookup.counts : null;
      }

      @Override
      public @Nullable Query matchesOf(Percolate clause) {
        return percolationOf(searched, clause).matches();
      }

      @Override
      public void chose(Query clause) {
        digest += StringHelper.murmurhash3_x64_128(new BytesRef(searched.name() + clause))[0];
      }
    };
  }

  @SuppressWarnings("ReferenceEquality")
  private Percolation percolationOf(Index index, Percolate clause) {
    for (Percolation known : percolations) {
      if (known.index.entry().id() == index.entry().id()) {
        if (known.clause.node() == clause.node()) {
          return known;
        }
        if (known.clause.name().equals(clause.name())) {
          throw ApiException.badRequest("each [percolate] of a search needs a [name] of its own");
        }
      }
    }
    if (percolations.size() == MAX_PERCOLATIONS) {
      throw ApiException.badRequest(
          "a search may have at most "
              + MAX_PERCOLATIONS
              + " [percolate] clauses, counted once for each index");
    }
    percolations.add(new Percolation(index, clause));
    return percolations.getLast();
  }

  private Lookup lookupOf(Index index) {
    return lookups.computeIfAbsent(
        List.of(index.entry().id(), index.filter()), _ -> new Lookup(index));
  }

  Index single(String name) {
    List<Index> chosen = named.computeIfAbsent(new IndexSelection(name, false, false), select);
    if (chosen.size() != 1) {
      throw ApiException.badRequest(
          "the index of a liked or percolated document must stand for one index, unlike ["
              + name
              + "]");
    }
    return chosen.getFirst();
  }
}
