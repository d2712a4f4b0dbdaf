package quillstone.http;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The named values in a request's URL. */
public record Parameters(Map<String, String> values) implements Values {

  @Override
  public @Nullable String text(String name) {
    return values.get(name);
  }

  @Override
  public String describe(String name) {
    return "parameter [" + name + "]";
  }

  /** A comma-separated list, which is empty if the parameter is absent. */
  public List<String> list(String name) {
    String text = text(name, "");
    return text.isEmpty() ? List.of() : List.of(text.split(","));
  }
}
