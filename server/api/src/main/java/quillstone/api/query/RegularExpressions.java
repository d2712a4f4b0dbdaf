package quillstone.api.query;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.apache.lucene.util.automaton.Automaton;
import org.apache.lucene.util.automaton.Operations;
import org.apache.lucene.util.automaton.RegExp;
import org.apache.lucene.util.automaton.TooComplexToDeterminizeException;
import org.jspecify.annotations.Nullable;
import quillstone.analysis.InvalidValueException;
import quillstone.http.ApiException;
import quillstone.http.Values;
import quillstone.model.schema.Mapping.Field;
import quillstone.model.schema.TermSpelling;
import quillstone.model.search.LuceneLeaves;
import quillstone.model.search.Query;

/**
 * Reads one request's regular expressions, which are Lucene's, and bounds what they cost, however
 * many searches and indices it has. Thread-safe.
 */
public final class RegularExpressions {
  private static final int MAX_PATTERN_CHARS = 1000;

  /** About the states of a pattern's automaton, which is built on an event loop. */
  private static final int MAX_PATTERN_SIZE = 1000;

  /** Lucene's parser takes about ten frames of the stack for each. */
  private static final int MAX_GROUPS = 200;

  /** The transitions that a request may have built. Each takes about a microsecond. */
  private static final int MAX_WORK = 100_000;

  /** Every shard turns a query's automaton into one over bytes, which costs so much more. */
  private static final int SHARD_WORK = 4;

  private record Spelling(String text, int syntaxFlags, int matchFlags) {}

  private final Map<Spelling, Automaton> known = new HashMap<>();
  private final Set<Spelling> inQueries = new HashSet<>();
  private final Map<Map.Entry<TermSpelling, String>, String> respelled = new HashMap<>();
  private double work;

  static Query query(Context context, Field field, String pattern, Values options) {
    return query(context, field, TermSpelling.exact(field), pattern, options);
  }

  /** The same in a query string or in intervals, where it takes a text's letter case. */
  static Query typed(Context context, Field field, String pattern, Values options) {
    return query(context, field, TermSpelling.typed(field), pattern, options);
  }

  private static Query query(
      Context context, Field field, TermSpelling terms, String given, Values options) {
    if (!field.type().isTextual() || field.equals(Fields.ID)) {
      throw new InvalidValueException("regular expressions need a text or keyword field");
    }
    int syntax = options.count("flags_value", syntaxOf(options), Integer.MAX_VALUE) & RegExp.ALL;
    int match = options.flag("case_insensitive", false) ? RegExp.CASE_INSENSITIVE : 0;

    String place = "the pattern for field [" + field.name() + "]";
    String pattern = context.regexps().respelled(place, terms.inside(), given);
    context.expansion().countRegexp(syntax + " " + match + " " + given);
    context.regexps().checkForShards(place, new Spelling(pattern, syntax, match));
    return new Query.Regexp(field.name(), pattern, syntax, match);
  }

  private synchronized String respelled(String place, TermSpelling terms, String pattern) {
    if (terms.equals(TermSpelling.UNCHANGED) || pattern.length() > MAX_PATTERN_CHARS) {
      return pattern;
    }
    var spelling =
        new RegexpSpelling(
            piece -> {
              spend(place, 1);
              return terms.term(piece);
            });
    return respelled.computeIfAbsent(Map.entry(terms, pattern), _ -> spelling.of(pattern));
  }

  private synchronized void checkForShards(String place, Spelling pattern) {
    if (!inQueries.contains(pattern)) {
      spend(place, (double) SHARD_WORK * automaton(place, pattern).getNumTransitions());
      inQueries.add(pattern);
    }
  }

  private static int syntaxOf(Values options) {
    int flags = 0;
    for (String name : options.text("flags", "").toUpperCase(Locale.ROOT).split("\\|", -1)) {
      flags |=
          switch (name) {
            case "", "ALL" -> RegExp.ALL;
            case "NONE" -> RegExp.NONE;
            case "INTERSECTION" -> RegExp.INTERSECTION;
            case "EMPTY" -> RegExp.EMPTY;
            case "ANYSTRING" -> RegExp.ANYSTRING;
            case "INTERVAL" -> RegExp.INTERVAL;
            default ->
                throw options.invalid(
                    "flags", "ALL, NONE, or some of INTERSECTION|EMPTY|ANYSTRING|INTERVAL");
          };
    }
    return flags;
  }

  /** That of a pattern with every operator, which this node will run itself. */
  public Automaton automaton(String place, String text) {
    return automaton(place, new Spelling(text, RegExp.ALL, 0));
  }

  private synchronized Automaton automaton(String place, Spelling pattern) {
    return known.computeIfAbsent(
        pattern, _ -> build(place, pattern.text, pattern.syntaxFlags, pattern.matchFlags));
  }

  private Automaton build(String place, String text, int syntaxFlags, int matchFlags) {
    try {
      if (text.length() <= MAX_PATTERN_CHARS
          && text.chars().filter(c -> c == '(').count() <= MAX_GROUPS) {
        var pattern = new RegExp(text, syntaxFlags, matchFlags);
        if (sizeOf(pattern) <= MAX_PATTERN_SIZE) {
          var _ = AutomatonSize.of(pattern, transitions -> spend(place, transitions));
          Automaton automaton = deterministic(pattern.toAutomaton());
          spend(place, automaton.getNumTransitions());
          return automaton;
        }
      }
    } catch (IllegalArgumentException e) {
      throw ApiException.badRequest(place + " is no regular expression: " + e.getMessage());
    } catch (TooComplexToDeterminizeException _) {
      work = MAX_WORK;
    }
    throw tooComplex(place);
  }

  /** Lucene's limit counts the states that it visits, however many transitions each has. */
  private static Automaton deterministic(Automaton built) {
    int widest = 1;
    for (int state = 0; state < built.getNumStates(); state++) {
      widest = Math.max(widest, built.getNumTransitions(state));
    }
    return LuceneLeaves.deterministic(
        built, Math.min(Operations.DEFAULT_DETERMINIZE_WORK_LIMIT, MAX_WORK / widest));
  }

  private void spend(String place, double transitions) {
    work += transitions;
    if (work > MAX_WORK) {
      throw tooComplex(place);
    }
  }

  private static ApiException tooComplex(String place) {
    return ApiException.badRequest(
        place
            + " is too long or too complex a regular expression, alone or beside the request's others");
  }

  /** Counted repeats are spelled out, and an intersection pairs all the states of its sides. */
  private static double sizeOf(@Nullable RegExp pattern) {
    if (pattern == null) {
      return 0;
    }
    return Math.max(
        1,
        switch (pattern.kind) {
          case REGEXP_REPEAT_MIN, REGEXP_REPEAT_MINMAX ->
              sizeOf(pattern.exp1) * Math.max(pattern.min + 1.0, pattern.max);
          case REGEXP_INTERSECTION -> (1 + sizeOf(pattern.exp1)) * (1 + sizeOf(pattern.exp2));
          case REGEXP_STRING -> pattern.s.length();
          default -> sizeOf(pattern.exp1) + sizeOf(pattern.exp2);
        });
  }
}
