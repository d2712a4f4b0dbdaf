package quillstone.api.input;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import quillstone.http.ApiException;
import quillstone.http.Parameters;
import quillstone.model.schema.Mapping;
import quillstone.model.schema.SourceFilter;

/** The part of each source that a client wants. */
public record SourceChoice(boolean wanted, List<String> includes, List<String> excludes) {
  public static final String PARAMETERS = "_source _source_includes _source_excludes";
  public static final SourceChoice ALL = new SourceChoice(true, List.of(), List.of());
  public static final SourceChoice NONE = new SourceChoice(false, List.of(), List.of());

  /** Every key of every hit is tried against every path. */
  private static final int MAX_PATHS = 256;

  /** The paths are compiled for each job of a search, and for each document of an _mget. */
  private static final int MAX_CHARS = 65_536;

  /** Throws for paths that are too many, or at odds. */
  public static SourceChoice of(List<String> includes, List<String> excludes) {
    if (charsOf(includes) + charsOf(excludes) > MAX_CHARS) {
      throw ApiException.badRequest(
          "the paths of [_source] may have at most " + MAX_CHARS + " characters in all");
    }
    if (includes.size() + excludes.size() > MAX_PATHS) {
      throw ApiException.badRequest("[_source] may name at most " + MAX_PATHS + " paths");
    }
    if (!Collections.disjoint(includes, excludes)) {
      throw ApiException.badRequest("[_source] cannot both include and exclude one path");
    }
    return new SourceChoice(true, includes, excludes);
  }

  /** This choice, less what the mapping hides. */
  public SourceChoice in(Mapping mapping) {
    List<String> hidden = mapping.rules().hidden();
    return wanted && !hidden.isEmpty()
        ? new SourceChoice(
            true, includes, Stream.concat(excludes.stream(), hidden.stream()).toList())
        : this;
  }

  /** What it keeps of a source of this mapping. */
  public byte[] shownOf(byte[] source, Mapping mapping) {
    return new SourceFilter(includes, in(mapping).excludes).apply(source);
  }

  /** What the URL asks for, or this choice if it is silent. */
  public SourceChoice overriddenBy(Parameters url) {
    List<String> includes = url.list("_source_includes");
    List<String> excludes = url.list("_source_excludes");
    return switch (url.text("_source")) {
      case null -> includes.isEmpty() && excludes.isEmpty() ? this : of(includes, excludes);
      case "false" -> NONE;
      case "true" -> of(includes, excludes);
      default -> of(includes.isEmpty() ? url.list("_source") : includes, excludes);
    };
  }

  /** What the object's {@code _source} asks for, or this choice if it has none. */
  public SourceChoice overriddenBy(Options body) {
    JsonNode node = body.node("_source");
    if (node == null) {
      return this;
    }
    if (node.isBoolean()) {
      return node.booleanValue() ? ALL : NONE;
    }
    if (!node.isObject()) {
      return of(body.texts("_source"), List.of());
    }
    Options filter = body.object("_source");
    var choice = of(paths(filter, "include"), paths(filter, "exclude"));
    filter.finish();
    return choice;
  }

  private static int charsOf(List<String> paths) {
    int chars = 0;
    for (String path : paths) {
      chars += path.length();
    }
    return chars;
  }

  private static List<String> paths(Options filter, String key) {
    return Stream.concat(filter.texts(key + "s").stream(), filter.texts(key).stream()).toList();
  }
}
