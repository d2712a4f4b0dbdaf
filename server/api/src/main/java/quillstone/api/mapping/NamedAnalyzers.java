package quillstone.api.mapping;

import java.util.stream.Stream;
import quillstone.analysis.AnalyzerSpec;
import quillstone.analysis.InvalidValueException;
import quillstone.http.ApiException;
import quillstone.model.schema.Mapping;

/** Finds the analyzer that a query names. */
public final class NamedAnalyzers {
  private NamedAnalyzers() {}

  /** A field's is built already. Any other is built now, on an event loop, so it must be short. */
  public static AnalyzerSpec of(Mapping mapping, String name) {
    return mapping.fields().stream()
        .filter(field -> field.type() == Mapping.Type.TEXT)
        .flatMap(
            field -> Stream.of(field.analyzer(), field.searchAnalyzer(), field.quoteAnalyzer()))
        .filter(spec -> spec != null && spec.name().equals(name))
        .findFirst()
        .orElseGet(() -> unused(mapping, name));
  }

  private static AnalyzerSpec unused(Mapping mapping, String name) {
    try {
      AnalysisSettings settings = AnalysisSettings.of(mapping);
      if (!new AnalyzerSpec(name, settings.definition(AnalysisSettings.ANALYZER, name)).isShort()) {
        throw ApiException.badRequest(
            "analyzer [%s] is long, so a query may name it only if some field uses it"
                .formatted(name));
      }
      return settings.spec(AnalysisSettings.ANALYZER, name);
    } catch (InvalidValueException e) {
      throw ApiException.badRequest(e.getMessage());
    }
  }
}
