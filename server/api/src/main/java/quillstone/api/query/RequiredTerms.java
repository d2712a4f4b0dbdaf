package quillstone.api.query;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.StringHelper;
import org.jspecify.annotations.Nullable;
import quillstone.model.search.ProximityRule;
import quillstone.model.search.Query;
import quillstone.model.search.QueryDraft;
import quillstone.model.search.WordPattern;

/**
 * What any document that a query matches must have: one key of each of some groups. A key is a hash
 * of a field with one of its terms, the start of one, a number, or two neighbouring terms.
 *
 * <p>Invariant: it errs only by asking too little. The keys are stored, so they can never change.
 *
 * @param words the likely rarest first, and at most {@link #WORD_GROUPS}
 * @param pairs null if no neighbours are needed
 */
record RequiredTerms(List<Group> words, @Nullable Group pairs) {
  static final int WORD_GROUPS = 3;
  static final int PREFIX_BYTES = 4;

  /** A larger group is dropped. */
  private static final int MAX_KEYS = 4096;

  private static final Group NO_KEY = new Group(Set.of(), Integer.MAX_VALUE);
  private static final RequiredTerms ANY = new RequiredTerms(List.of(), null);

  /** A longer word is mostly a rarer one, so the rarity is the length of its shortest. */
  record Group(Set<Integer> keys, int rarity) {
    static @Nullable Group union(List<Group> groups) {
      var keys = new HashSet<Integer>();
      groups.forEach(group -> keys.addAll(group.keys));
      int rarity = groups.stream().mapToInt(Group::rarity).min().orElse(Integer.MAX_VALUE);
      return keys.size() > MAX_KEYS ? null : new Group(keys, rarity);
    }
  }

  static int keyOfWord(String field, BytesRef term) {
    return StringHelper.murmurhash3_x86_32(term, field.hashCode());
  }

  static int keyOfPrefix(String field, BytesRef term) {
    return StringHelper.murmurhash3_x86_32(
        term.bytes, term.offset, PREFIX_BYTES, ~field.hashCode());
  }

  static int keyOfNumber(String field, long number) {
    return keyOfWord(field, new BytesRef(Long.toString(number)));
  }

  static int keyOfPair(int first, int second) {
    return Integer.rotateLeft(first, 13) * 0x9E3779B9 + second;
  }

  static RequiredTerms of(Query query) {
    Function<List<? extends Query>, List<RequiredTerms>> each =
        clauses -> clauses.stream().map(clause -> of(clause)).toList();
    return switch (query) {
      case Query.Term term -> word(term.field(), term.text());
      case Query.Terms terms ->
          any(terms.texts().stream().map(text -> word(terms.field(), text)).toList());
      case Query.Phrase phrase -> phrase(phrase);
      case Query.Bool bool -> {
        var needed = new ArrayList<>(each.apply(bool.must()));
        needed.addAll(each.apply(bool.filter()));
        if (needed.isEmpty() || bool.minimumShouldMatch() > 0) {
          needed.add(any(each.apply(bool.should())));
        }
        yield all(needed);
      }
      case Query.DisMax best -> any(each.apply(best.clauses()));
      case Query.Boost boost -> of(boost.query());
      case Query.ConstantScore constant -> of(constant.query());
      case Query.Wildcard like -> prefix(like.field(), like.pattern().split("[*?\\\\]", 2)[0]);
      case Query.Range(String field, long min, long max) ->
          min == max
              ? of(new Group(Set.of(keyOfNumber(field, min)), Long.toString(min).length()))
              : ANY;
      case Query.Proximity near -> of(near.rule());
      case Query.Draft(QueryDraft.OpenProximity open) -> of(open.query());
      case Query.Draft(QueryDraft.AcrossFields across) -> any(each.apply(across.terms()));
      case Query.Draft(QueryDraft.OpenPhrase open) -> all(each.apply(QueryDraft.termsOf(open)));
      case Query.Draft(QueryDraft.Variants(WordPattern pattern)) ->
          pattern.edits() == WordPattern.PREFIX ? prefix(pattern.field(), pattern.text()) : ANY;
      case Query.MatchNone _ -> new RequiredTerms(List.of(NO_KEY), NO_KEY);
      case Query.MatchAll _, Query.Draft(QueryDraft.Shown _) -> ANY;
      case Query.Exists _,
          Query.Ids _,
          Query.Ranges _,
          Query.Regexp _,
          Query.Fuzzy _,
          Query.LaterFields _,
          Query.HashedIds _,
          Query.LaterTerms _,
          Query.TermRange _ ->
          ANY;
    };
  }

  private static RequiredTerms of(ProximityRule rule) {
    List<RequiredTerms> parts = ProximityRule.partsOf(rule).stream().map(part -> of(part)).toList();
    return switch (rule) {
      case ProximityRule.Word(Query terms) -> of(terms);
      case ProximityRule.Near _, ProximityRule.Chain _ -> all(parts);
      case ProximityRule.AnyOf _ -> any(parts);
      case ProximityRule.Widened _, ProximityRule.Filtered _, ProximityRule.First _ ->
          parts.getFirst();
    };
  }

  private static RequiredTerms of(Group group) {
    return new RequiredTerms(List.of(group), null);
  }

  private static RequiredTerms word(String field, String text) {
    return of(new Group(Set.of(keyOfWord(field, new BytesRef(text))), text.length()));
  }

  private static RequiredTerms prefix(String field, String start) {
    var bytes = new BytesRef(start);
    return bytes.length < PREFIX_BYTES
        ? ANY
        : of(new Group(Set.of(keyOfPrefix(field, bytes)), PREFIX_BYTES));
  }

  private static RequiredTerms phrase(Query.Phrase phrase) {
    var parts = new ArrayList<RequiredTerms>();
    List<String> terms = phrase.terms();
    for (int i = 0; i < terms.size(); i++) {
      parts.add(word(phrase.field(), terms.get(i)));
      if (i > 0
          && phrase.slop() == 0
          && phrase.positions().get(i) == phrase.positions().get(i - 1) + 1) {
        int key =
            keyOfPair(
                keyOfWord(phrase.field(), new BytesRef(terms.get(i - 1))),
                keyOfWord(phrase.field(), new BytesRef(terms.get(i))));
        parts.add(
            new RequiredTerms(
                List.of(),
                new Group(Set.of(key), terms.get(i - 1).length() + terms.get(i).length())));
      }
    }
    return all(parts);
  }

  private static RequiredTerms all(List<RequiredTerms> parts) {
    Comparator<Group> rarestFirst = Comparator.comparingInt(group -> -group.rarity);
    return new RequiredTerms(
        parts.stream()
            .flatMap(part -> part.words.stream())
            .distinct()
            .sorted(rarestFirst)
            .limit(WORD_GROUPS)
            .toList(),
        parts.stream()
            .flatMap(part -> Stream.ofNullable(part.pairs))
            .min(rarestFirst)
            .orElse(null));
  }

  /** Each alternative puts one of its groups into each of the result's. */
  private static RequiredTerms any(List<RequiredTerms> parts) {
    if (parts.isEmpty() || parts.stream().anyMatch(part -> part.words.isEmpty())) {
      return ANY;
    }
    var words = new ArrayList<Group>();
    for (int i = 0; i < WORD_GROUPS; i++) {
      int place = i;
      Group group =
          Group.union(
              parts.stream().map(part -> part.words.get(place % part.words.size())).toList());
      if (group != null && !words.contains(group)) {
        words.add(group);
      }
    }
    List<Group> pairs = parts.stream().flatMap(part -> Stream.ofNullable(part.pairs)).toList();
    return new RequiredTerms(words, pairs.size() == parts.size() ? Group.union(pairs) : null);
  }
}
