package quillstone.search.program;

import static quillstone.search.program.QueryProgram.ALL;
import static quillstone.search.program.QueryProgram.ANY;
import static quillstone.search.program.QueryProgram.BEST;
import static quillstone.search.program.QueryProgram.CONSTANT;
import static quillstone.search.program.QueryProgram.EVERY;
import static quillstone.search.program.QueryProgram.MAX_DEPTH;
import static quillstone.search.program.QueryProgram.MAX_NODES;
import static quillstone.search.program.QueryProgram.MAY;
import static quillstone.search.program.QueryProgram.MUST;
import static quillstone.search.program.QueryProgram.NOT;
import static quillstone.search.program.QueryProgram.PAIR;
import static quillstone.search.program.QueryProgram.PHRASE;
import static quillstone.search.program.QueryProgram.PREFIX;
import static quillstone.search.program.QueryProgram.RANGE;
import static quillstone.search.program.QueryProgram.SHOULD;
import static quillstone.search.program.QueryProgram.TERM;
import static quillstone.search.program.QueryProgram.WORD;

import java.util.Arrays;
import java.util.List;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.UnicodeUtil;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Query;
import quillstone.model.search.Statistics;

/** Writes one query into a {@link QueryProgram}. Each step says whether it could. */
public final class ProgramCompiler {
  private static final int MAX_TEXT_BYTES = 1 << 16;
  private static final int MAX_LISTED_TERMS = 64;
  private static final int MAX_PHRASE_WORDS = 64;

  private final QueryProgram out;
  private final Mapping mapping;
  private final Statistics statistics;

  // Where the next node goes.
  private int parent = -1;
  private int depth;
  private byte role = MUST;

  // The field that was named last.
  private String name = "";
  private int field = -1;
  private float averageLength;

  private ProgramCompiler(QueryProgram out, Mapping mapping, Statistics statistics) {
    this.out = out;
    this.mapping = mapping;
    this.statistics = statistics;
  }

  /** False if the query is too large, or has a clause for which there is no node. */
  public static boolean compile(
      Query query, Mapping mapping, Statistics statistics, QueryProgram out) {
    Arrays.fill(out.source, 0, out.nodes, null);
    out.nodes = 0;
    out.words = 0;
    return new ProgramCompiler(out, mapping, statistics).add(query, 1);
  }

  /** As in Lucene, boosts multiply on the way down. */
  private boolean add(Query query, float boost) {
    // No one clause adds more nodes or words before it comes here again.
    if (Math.max(out.nodes, out.words) + 2 * MAX_PHRASE_WORDS > MAX_NODES
        || depth + 3 > MAX_DEPTH) {
      return false;
    }
    return switch (query) {
      case Query.Term term -> term(term, boost == 0 ? 0 : boost * statistics.idf(term), true);
      case Query.Bool bool -> bool(bool, boost);
      case Query.Boost boosted -> add(boosted.query(), boosted.boost() * boost);
      case Query.DisMax best ->
          close(open(BEST, best.tieBreaker()), addAll(best.clauses(), boost, MUST));
      case Query.Phrase phrase -> phrase(phrase, boost);
      case Query.Range range -> range(range, boost);
      case Query.Wildcard like -> prefix(like, boost);
      case Query.ConstantScore constant -> constant(constant.query(), boost);
      case Query.Terms terms -> close(open(CONSTANT, boost), anyOf(terms));
      case Query.MatchNone _ -> nothing();
      case Query.LaterFields later -> later.fields().in(mapping).isEmpty() && nothing();
      case Query.MatchAll _ -> close(open(EVERY, boost), true);
      case Query.Exists _,
          Query.Ids _,
          Query.TermRange _,
          Query.Ranges _,
          Query.Proximity _,
          Query.Regexp _,
          Query.Fuzzy _,
          Query.HashedIds _,
          Query.LaterTerms _,
          Query.Draft _ ->
          false;
    };
  }

  private boolean addAll(List<Query> queries, float boost, byte theirRole) {
    for (int i = 0; i < queries.size(); i++) {
      role = theirRole;
      if (!add(queries.get(i), boost)) {
        return false;
      }
    }
    return true;
  }

  private boolean bool(Query.Bool bool, float boost) {
    boolean onlyShould = bool.must().isEmpty() && bool.filter().isEmpty();
    if (onlyShould && bool.mustNot().isEmpty()) {
      return should(bool, boost);
    }
    int node = open(ALL, 0);
    boolean fits = addAll(bool.must(), boost, MUST) && addAll(bool.filter(), 0, MUST);
    role = onlyShould || bool.minimumShouldMatch() > 0 ? SHOULD : MAY;
    if (fits && (role == SHOULD || !bool.should().isEmpty())) {
      fits = should(bool, boost);
    }
    return close(node, fits && addAll(bool.mustNot(), 0, NOT));
  }

  private boolean should(Query.Bool bool, float boost) {
    int node = open(ANY, 0);
    out.minimum[node] = Math.max(1, bool.minimumShouldMatch());
    return close(node, addAll(bool.should(), boost, MUST));
  }

  private boolean constant(Query inner, float score) {
    return switch (inner) {
      case Query.Term term -> term(term, score, false);
      case Query.Range _, Query.Wildcard _, Query.Terms _ -> add(inner, score);
      default -> close(open(CONSTANT, score), add(inner, 0));
    };
  }

  private boolean anyOf(Query.Terms terms) {
    int node = open(ANY, 0);
    boolean fits = terms.texts().size() <= MAX_LISTED_TERMS;
    for (int i = 0; fits && i < terms.texts().size(); i++) {
      fits = term(new Query.Term(terms.field(), terms.texts().get(i)), 0, false);
    }
    return close(node, fits);
  }

  private boolean term(Query.Term term, float weight, boolean scored) {
    if (!turnTo(term.field())) {
      return nothing();
    }
    out.averageLength[node(TERM, weight)] = scored && weight != 0 ? averageLength : 0;
    return addWord(term.text(), term.text().length()) && averageLength > 0;
  }

  private boolean phrase(Query.Phrase phrase, float boost) {
    if (!turnTo(phrase.field()) || mapping.fields().get(field).type() != Mapping.Type.TEXT) {
      return nothing();
    }
    List<String> terms = phrase.terms();
    if (terms.size() < 2 || terms.size() > MAX_PHRASE_WORDS) {
      return false;
    }
    double idf = 0;
    for (int i = 0; i < terms.size(); i++) {
      idf += statistics.idf(new Query.Term(phrase.field(), terms.get(i)));
    }
    int node = open(PHRASE, boost * (float) idf);
    out.source[node] = phrase;
    out.averageLength[node] = out.weight[node] == 0 ? 0 : averageLength;
    if (phrase.slop() > 0) {
      // Each match moves one word on, and two different words move in turn.
      out.repeats[node] = (byte) (terms.size() == 2 && !terms.get(0).equals(terms.get(1)) ? 2 : 0);
    }
    return close(node, addParts(phrase) && averageLength > 0);
  }

  private boolean addParts(Query.Phrase phrase) {
    List<Integer> positions = phrase.positions();
    for (int i = 0; i < positions.size(); i++) {
      boolean isPair =
          phrase.slop() == 0
              && i + 1 < positions.size()
              && positions.get(i + 1) == positions.get(i) + 1;
      var _ = node(isPair ? PAIR : WORD, 0);
      if (!addWord(phrase.terms().get(i), phrase.terms().get(i).length())) {
        return false;
      }
    }
    return true;
  }

  private boolean prefix(Query.Wildcard like, float score) {
    String pattern = like.pattern();
    int length = pattern.indexOf('*');
    if (length < 0
        || length < pattern.length() - 1
        || pattern.indexOf('?') >= 0
        || pattern.indexOf('\\') >= 0
        || !turnTo(like.field())) {
      return false;
    }
    var _ = node(PREFIX, score);
    return addWord(pattern, length);
  }

  private boolean range(Query.Range range, float score) {
    if (!turnTo(range.field())) {
      return nothing();
    }
    out.source[node(RANGE, score)] = range;
    return true;
  }

  private boolean nothing() {
    var _ = node(ANY, 0);
    return true;
  }

  /** False if the mapping lacks the field. */
  private boolean turnTo(String fieldName) {
    if (!name.equals(fieldName)) {
      name = fieldName;
      field = mapping.numberOf(name);
      averageLength = statistics.averageLength(name);
    }
    return field >= 0;
  }

  private int node(byte kind, float weight) {
    int node = out.nodes++;
    out.kind[node] = kind;
    out.role[node] = role;
    out.parent[node] = parent;
    out.end[node] = node + 1;
    out.negated[node] = parent >= 0 && out.negated[parent] != (role == NOT);
    out.minimum[node] = 1;
    out.field[node] = field;
    out.weight[node] = weight + 0f; // No score is then -0.
    out.averageLength[node] = 0;
    out.repeats[node] = 1;
    out.word[node] = out.words;
    return node;
  }

  /** The nodes that follow are its children, until it is closed. */
  private int open(byte kind, float weight) {
    parent = node(kind, weight);
    role = MUST;
    depth++;
    return parent;
  }

  private boolean close(int node, boolean fits) {
    out.end[node] = out.nodes;
    parent = out.parent[node];
    depth--;
    return fits;
  }

  private boolean addWord(String text, int chars) {
    int start = out.wordStart[out.words];
    if (start + (long) chars > MAX_TEXT_BYTES) {
      return false;
    }
    int room = start + UnicodeUtil.maxUTF8Length(chars) + 2 * Long.BYTES;
    if (room > out.text.length) {
      out.text = ArrayUtil.grow(out.text, room);
    }
    out.wordField[out.words++] = field;
    out.wordStart[out.words] = UnicodeUtil.UTF16toUTF8(text, 0, chars, out.text, start);
    return true;
  }
}
