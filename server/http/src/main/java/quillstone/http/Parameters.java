package quillstone.http;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The named values in a request's URL.
 *
 * @param refusal what they have earned, if the route {@linkplain Route#checkingParametersInHandler
 *     leaves that to its handler}
 */
public record Parameters(Map<String, String> values, @Nullable ApiException refusal)
    implements Values {
  public Parameters(Map<String, String> values) {
    this(values, null);
  }

  public void requireSupported() {
    if (refusal != null) {
      throw refusal;
    }
  }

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
