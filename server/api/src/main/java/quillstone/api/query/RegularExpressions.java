package quillstone.api.query;

import java.util.Locale;
import org.apache.lucene.util.automaton.Automaton;
import org.apache.lucene.util.automaton.Operations;
import org.apache.lucene.util.automaton.RegExp;
import org.apache.lucene.util.automaton.TooComplexToDeterminizeException;
import org.jspecify.annotations.Nullable;
import quillstone.http.ApiException;
import quillstone.http.Values;
import quillstone.model.schema.InvalidValueException;
import quillstone.model.schema.Mapping.Field;
import quillstone.model.search.Query;

/** Reads Lucene's regular expressions, and bounds them. */
public final class RegularExpressions {
  private static final int MAX_PATTERN_CHARS = 1000;

  /** About the states of a pattern's automaton, which is built on an event loop. */
  private static final int MAX_PATTERN_SIZE = 1000;

  private RegularExpressions() {}

  static Query query(Context context, Field field, String pattern, Values options) {
    if (!field.type().isTextual() || field.equals(Fields.ID)) {
      throw new InvalidValueException("regular expressions need a text or keyword field");
    }
    int syntax = options.count("flags_value", syntaxOf(options), Integer.MAX_VALUE) & RegExp.ALL;
    int match = options.flag("case_insensitive", false) ? RegExp.CASE_INSENSITIVE : 0;

    if (context.expansion().countRegexp(syntax + " " + match + " " + pattern)) {
      var _ = automaton("the pattern for field [" + field.name() + "]", pattern, syntax, match);
    }
    return new Query.Regexp(field.name(), pattern, syntax, match);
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

  public static Automaton automaton(String place, String text, int syntaxFlags, int matchFlags) {
    try {
      if (text.length() <= MAX_PATTERN_CHARS) {
        var pattern = new RegExp(text, syntaxFlags, matchFlags);
        if (sizeOf(pattern) <= MAX_PATTERN_SIZE) {
          return Operations.determinize(
              pattern.toAutomaton(), Operations.DEFAULT_DETERMINIZE_WORK_LIMIT);
        }
      }
    } catch (IllegalArgumentException e) {
      throw ApiException.badRequest(place + " is no regular expression: " + e.getMessage());
    } catch (TooComplexToDeterminizeException _) {
      // Refused below.
    }
    throw ApiException.badRequest(place + " is too long or too complex a regular expression");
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
