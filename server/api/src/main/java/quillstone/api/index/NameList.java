package quillstone.api.index;

import java.util.ArrayList;
import java.util.List;
import quillstone.http.ApiException;
import quillstone.model.schema.Glob;

/** Names and patterns, read from left to right, where a leading minus takes some away again. */
public record NameList(List<Part> parts) {
  /** One name or pattern, without its minus. */
  public record Part(String text, boolean excludes, Glob glob) {
    public boolean isPattern() {
      return NameList.isPattern(text);
    }

    boolean fitsEverything() {
      return text.matches("_all|\\*+");
    }
  }

  /** An empty list stands for every name. */
  public static NameList of(List<String> texts) {
    var parts = new ArrayList<Part>();
    for (String given : texts.isEmpty() ? List.of("*") : texts) {
      boolean excludes = given.startsWith("-") && !parts.isEmpty();
      String text = excludes ? given.substring(1) : given;
      parts.add(new Part(text, excludes, new Glob(text.equals("_all") ? "*" : text)));
    }
    return new NameList(parts);
  }

  /**
   * Refuses an exclusion that comes first. It would spare nothing, though its sender relies on it.
   */
  NameList forChange() {
    String first = parts.getFirst().text();
    if (first.startsWith("-")) {
      throw ApiException.badRequest(
          "[%s] excludes only from what comes before it, so put it last".formatted(first));
    }
    return this;
  }

  static boolean isPattern(String text) {
    return text.equals("_all") || text.contains("*");
  }

  /** The last part that fits the name decides. */
  public boolean takes(String name) {
    for (Part part : parts.reversed()) {
      if (part.glob().matches(name)) {
        return !part.excludes();
      }
    }
    return false;
  }

  /** The names that it takes and spells out. */
  List<String> spelledOut() {
    return parts.stream()
        .filter(part -> !part.isPattern())
        .map(Part::text)
        .filter(this::takes)
        .distinct()
        .toList();
  }
}
