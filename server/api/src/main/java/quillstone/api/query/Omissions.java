package quillstone.api.query;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import quillstone.model.schema.Analyzers;
import quillstone.model.schema.Mapping;
import quillstone.model.schema.Mapping.Field;
import quillstone.model.search.Query;

/** Which documents may hold one of a group's words unindexed, as a stop word or a sign. */
final class Omissions {
  /** Fields that index none of the group say nothing about it. */
  private final Set<Query> blind;

  /** Takes the {@link #omitters} of each of the clauses that a hit needs together. */
  Omissions(List<Set<Query>> ofClauses, boolean areIdle) {
    blind = areIdle ? Set.of() : common(ofClauses);
  }

  /** Those that omit all of the clauses. */
  static Set<Query> common(List<Set<Query>> ofClauses) {
    List<Set<Query>> narrow =
        ofClauses.stream().filter(each -> !each.contains(Queries.ALL)).toList();
    if (narrow.isEmpty()) {
      return ofClauses.isEmpty() ? Set.of() : ofClauses.getFirst();
    }
    var common = new LinkedHashSet<>(narrow.getFirst());
    narrow.forEach(common::retainAll);
    return common;
  }

  /** It adds nothing to a score, and is null if there are no such documents. */
  @Nullable Query mayHold(Set<Query> omitters) {
    List<Query> any = omitters.stream().filter(each -> !blind.contains(each)).toList();
    return any.isEmpty() ? null : Queries.boosted(Queries.anyOf(any), 0);
  }

  /**
   * For each text that is indexed without the word, the documents that have that text. A sign that
   * none indexes is asked of no document.
   */
  static Set<Query> omitters(Context context, Fields fields, String word) {
    context.expansion().count(fields.boosts().size(), word.length());
    var omitting = new LinkedHashMap<String, Field>();
    var keeping = new LinkedHashMap<String, List<String>>();
    for (Field field : fields.boosts().keySet()) {
      if (field.type() != Mapping.Type.TEXT) {
        continue;
      }
      if (keeps(field, word)) {
        keeping.computeIfAbsent(field.path(), _ -> new ArrayList<>()).add(field.name());
      } else {
        omitting.putIfAbsent(field.path(), field);
      }
    }
    if (keeping.isEmpty()
        && !omitting.isEmpty()
        && word.codePoints().noneMatch(Character::isLetterOrDigit)) {
      return Set.of(Queries.ALL);
    }
    var omitters = new LinkedHashSet<Query>();
    for (Field field : omitting.values()) {
      // A sub-field that keeps the word decides, but not for documents that are older than it is.
      List<String> others = keeping.getOrDefault(field.path(), List.of());
      if (context.mapping().added().containsAll(others)) {
        Query has = new Query.Exists(field.name());
        List<Query> decided = others.stream().<Query>map(Query.Exists::new).toList();
        omitters.add(
            others.isEmpty()
                ? has
                : new Query.Bool(List.of(), List.of(), List.of(has), decided, 0));
      }
    }
    return omitters;
  }

  static boolean keeps(Field text, String word) {
    return !TextQueries.tokens(text, Analyzers.ofQueries(text), word, 1).isEmpty();
  }
}
