package quillstone.model.schema;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quillstone.analysis.AnalyzerSpec;
import quillstone.analysis.Revision;
import quillstone.analysis.ThirdReading;
import quillstone.model.cluster.FeatureVersion;
import quillstone.model.schema.Mapping.Analysis;
import quillstone.model.schema.Mapping.Field;

/**
 * Which release's reading of analyzers a mapping has. Its fields tell, and all have the same. A
 * mapping with no field that depends on it has none yet, and takes the latest with its first.
 */
public final class Readings {
  private Readings() {}

  public static boolean hasThird(Mapping mapping) {
    return mapping.declared().stream().anyMatch(Readings::hasThird);
  }

  /** If so, no node of the cluster is older than that reading. */
  public static boolean hasThird(Field field) {
    return field.analysis() == Analysis.FOLDED
        || analyzersOf(field).anyMatch(it -> ThirdReading.isMarked(it.definition()));
  }

  public static boolean hasEarlier(Mapping mapping) {
    return mapping.declared().stream()
        .anyMatch(
            field ->
                field.analysis() == Analysis.EARLIER_FOLDED
                    || analyzersOf(field).anyMatch(it -> !ThirdReading.isMarked(it.definition())));
  }

  /** A new mapping, or one with new fields, as every node of this feature version can read it. */
  public static Mapping atFeatureVersion(int version, Mapping latest) {
    if (version < FeatureVersion.ARCHIVE_MAPPINGS && hasLaterOptions(latest)) {
      throw new IllegalArgumentException(
          "nodes of the earlier release would misread this mapping: upgrade every node first");
    }
    Mapping mapping =
        version >= FeatureVersion.LATE_FIELDS ? latest : latest.with(latest.rules().with(null));
    if (version >= FeatureVersion.THIRD_READING || !hasThird(mapping)) {
      return mapping;
    }
    return new Mapping(
        earlier(mapping.fields()),
        mapping.k1(),
        mapping.b(),
        mapping.disabled(),
        mapping.allowsUnmapped(),
        earlier(mapping.unindexed()),
        mapping.analysisSettings(),
        mapping.added(),
        mapping.fieldRules(),
        mapping.sort());
  }

  /**
   * Whether a node of release 5c2822c0 would index, search or change these fields otherwise.
   *
   * @param stored the fields that the index has so far
   */
  public static boolean needRevision(List<Field> fields, List<Field> stored) {
    return (takesDefaultOfPhrases(fields) && !takesDefaultOfPhrases(stored))
        || fields.stream().flatMap(Readings::specsOf).anyMatch(AnalyzerSpec::isRevised);
  }

  private static boolean hasLaterOptions(Mapping mapping) {
    FieldRules rules = mapping.rules();
    return !rules.hidden().isEmpty()
        || !rules.aliases().isEmpty()
        || !rules.watched().isEmpty()
        || !rules.defaultFields().isEmpty()
        || !rules.similarities().isEmpty()
        || mapping.fields().stream()
            .anyMatch(field -> field.holdsQueries() || field.distinctTerms())
        || mapping.declared().stream()
            .flatMap(Readings::specsOf)
            .distinct()
            .anyMatch(AnalyzerSpec::hasLaterParts);
  }

  private static boolean takesDefaultOfPhrases(List<Field> fields) {
    return fields.stream()
        .map(Field::quoteAnalyzer)
        .anyMatch(spec -> spec != null && spec.name().equals(Revision.OF_PHRASES));
  }

  /** Normalizers are read alike in both. */
  private static Stream<AnalyzerSpec> analyzersOf(Field field) {
    return field.type() == Mapping.Type.TEXT ? specsOf(field) : Stream.empty();
  }

  private static Stream<AnalyzerSpec> specsOf(Field field) {
    return Stream.of(field.analyzer(), field.searchAnalyzer(), field.quoteAnalyzer())
        .flatMap(Stream::ofNullable);
  }

  private static List<Field> earlier(List<Field> fields) {
    return fields.stream()
        .map(
            field ->
                field.withAnalysis(
                    field.analysis() == Analysis.FOLDED
                        ? Analysis.EARLIER_FOLDED
                        : field.analysis(),
                    earlier(field.analyzer()),
                    earlier(field.searchAnalyzer()),
                    earlier(field.quoteAnalyzer())))
        .toList();
  }

  private static @Nullable AnalyzerSpec earlier(@Nullable AnalyzerSpec spec) {
    return spec == null
        ? null
        : new AnalyzerSpec(spec.name(), ThirdReading.unmarked(spec.definition()));
  }
}
