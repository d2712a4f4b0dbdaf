package quillstone.http;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.filter.FilteringGeneratorDelegate;
import com.fasterxml.jackson.core.filter.TokenFilter;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import quillstone.model.schema.Glob;

/**
 * A request's {@code filter_path}: the parts of its answer to keep, and with {@code -} those to
 * drop. In a path {@code *} is any text within a key, and {@code **} any number of keys. An array
 * has no key of its own, and a container that is left empty goes too.
 */
public final class PathFilter {
  public static final String PARAMETER = "filter_path";

  /** Each key of an answer may be tried against them all. */
  private static final int MAX_STEPS = 256;

  private static final Pattern DOT = Pattern.compile("(?<!\\\\)\\.");

  /** One key of a path. Steps are equal only to themselves. */
  private static final class Step {
    /** Null for {@code **}. */
    final @Nullable Glob key;

    final @Nullable Step next;

    Step(String text, @Nullable Step next) {
      key = text.equals("**") ? null : new Glob(text.replace("\\.", "."));
      this.next = next;
    }

    /** Adds what is left to fit after this key. True if the whole path has fitted. */
    boolean follow(String name, Set<Step> left) {
      if (key == null) {
        left.add(this);
        return next == null || next.follow(name, left);
      }
      if (!key.matches(name)) {
        return false;
      }
      if (next != null) {
        left.add(next);
      }
      return next == null;
    }
  }

  private static final class Paths extends TokenFilter {
    private final Set<Step> steps;
    private final boolean keeps;

    Paths(Set<Step> steps, boolean keeps) {
      this.steps = steps;
      this.keeps = keeps;
    }

    @Override
    public @Nullable TokenFilter includeProperty(String name) {
      var left = new LinkedHashSet<Step>();
      for (Step step : steps) {
        if (step.follow(name, left)) {
          return keeps ? INCLUDE_ALL : null;
        }
      }
      return !left.isEmpty() ? new Paths(left, keeps) : keeps ? null : INCLUDE_ALL;
    }

    @Override
    protected boolean _includeScalar() {
      return !keeps;
    }
  }

  private final List<Paths> filters;

  private PathFilter(List<Paths> filters) {
    this.filters = filters;
  }

  /** Null if the request wants its whole answer. */
  static @Nullable PathFilter of(Parameters url) {
    List<String> paths = url.list(PARAMETER);
    if (paths.isEmpty()) {
      return null;
    }
    var kept = new LinkedHashSet<Step>();
    var dropped = new LinkedHashSet<Step>();
    int steps = 0;
    for (String given : paths) {
      String path = given.strip();
      boolean drops = path.startsWith("-");
      Step first = null;
      for (String key : List.of(DOT.split(path.substring(drops ? 1 : 0), -1)).reversed()) {
        // A run of them means no more than one, and each would try all that follow it.
        if (!(key.equals("**") && first != null && first.key == null)) {
          first = new Step(key, first);
        }
        if (++steps > MAX_STEPS) {
          throw ApiException.badRequest("[filter_path] may have " + MAX_STEPS + " keys in all");
        }
      }
      if (first != null && !path.isEmpty()) {
        (drops ? dropped : kept).add(first);
      }
    }
    var filters = new ArrayList<>(List.of(new Paths(dropped, false), new Paths(kept, true)));
    filters.removeIf(each -> each.steps.isEmpty());
    return filters.isEmpty() ? null : new PathFilter(filters);
  }

  /** A generator that passes on what is wanted, which may be nothing at all. */
  JsonGenerator around(JsonGenerator json) {
    JsonGenerator filtered = json;
    for (Paths paths : filters) {
      filtered =
          new FilteringGeneratorDelegate(
              filtered, paths, TokenFilter.Inclusion.INCLUDE_ALL_AND_PATH, true);
    }
    return filtered;
  }
}
