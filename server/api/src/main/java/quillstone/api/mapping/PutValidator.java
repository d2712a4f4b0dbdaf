package quillstone.api.mapping;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.github.benmanes.caffeine.cache.CacheLoader;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quillstone.analysis.InvalidValueException;
import quillstone.api.input.Options;
import quillstone.api.query.AliasFilters;
import quillstone.api.query.SavedQuery;
import quillstone.http.ApiException;
import quillstone.model.document.Action;
import quillstone.model.document.Write;
import quillstone.model.runtime.HeapAccount;
import quillstone.model.schema.Alias;
import quillstone.model.schema.LateFields;
import quillstone.model.schema.Mapping;
import quillstone.model.schema.SourceFilter;
import quillstone.model.schema.SourceParser;

/**
 * Checks puts against one mapping, and notes in each the fields that are to index it. Thread-safe.
 */
public final class PutValidator {
  /** In place of a count: the mapping must gain fields before the put can be written. */
  private static final int AWAITS_FIELDS = -1;

  /** The documents of a bulk mostly lack the same few sets of fields. */
  private static final int KEPT_EXTENSIONS = 16;

  private final Mapping mapping;
  private final int countBeforeLate;
  private final FilterReach filters;
  private final boolean namesAliases;
  private volatile @Nullable PutValidator discreet;
  private final SourceParser parser;

  /** Null unless some field holds saved searches. */
  private final @Nullable SourceParser savedQueries;

  private final @Nullable UnknownFields unknown;
  private final LoadingCache<ObjectNode, PutValidator> extensions = cacheOf(this::with);
  private final LoadingCache<String, PutValidator> unwatched = cacheOf(this::withoutWatchOn);
  private final LoadingCache<Integer, SourceParser> earlierParsers;

  /** Sets of new fields that filters read, and that are known to spoil none. */
  private final Set<ObjectNode> harmless =
      Collections.newSetFromMap(smallCache().<ObjectNode, Boolean>build().asMap());

  /** For an index with no aliases. */
  public PutValidator(Mapping mapping) {
    this(mapping, Map.of());
  }

  /** It refuses a put whose new fields would spoil the filter of one of these aliases. */
  public PutValidator(Mapping mapping, Map<String, Alias> aliases) {
    this(mapping, new FilterReach(mapping, aliases), /* namesAliases= */ true);
  }

  private PutValidator(Mapping mapping, FilterReach filters, boolean namesAliases) {
    this.namesAliases = namesAliases;
    this.filters = filters;
    this.mapping = mapping;
    countBeforeLate = LateFields.of(mapping).countBefore(mapping);
    parser = new SourceParser(mapping);
    savedQueries =
        mapping.fields().stream().anyMatch(Mapping.Field::holdsQueries)
            ? new SourceParser(mapping, Mapping.Field::holdsQueries)
            : null;
    unknown =
        mapping.rules().heedsUnknown() || !mapping.rules().aliases().isEmpty()
            ? new UnknownFields(mapping)
            : null;
    earlierParsers = cacheOf(count -> new SourceParser(mapping.asOf(count)));
  }

  /** One whose refusals name no alias, and quote no filter. */
  public PutValidator discreet() {
    PutValidator made = discreet;
    if (made == null) {
      made = new PutValidator(mapping, filters, /* namesAliases= */ false);
      discreet = made;
    }
    return made;
  }

  /** Whether a write that was checked has fields which the mapping has yet to gain. */
  public static boolean awaitsFields(Write write) {
    return write.fields() == AWAITS_FIELDS;
  }

  /**
   * The mapping with the fields of these puts. One that does not fit what those before it have
   * added adds nothing, and is refused when it is checked again.
   */
  public static Mapping extendedFor(Mapping mapping, List<Write> puts) {
    return extendedFor(mapping, Map.of(), puts);
  }

  /** The same for an index with these aliases. */
  public static Mapping extendedFor(Mapping mapping, Map<String, Alias> aliases, List<Write> puts) {
    var validator = new PutValidator(mapping, aliases);
    for (Write put : puts) {
      try {
        validator =
            validator.fitted(
                put.body(), each -> each.validate(put.body(), HeapAccount.processBytes()));
      } catch (ApiException _) {
        // The next check tells its sender.
      }
    }
    return validator.mapping;
  }

  /** The write as it may be sent to this index. Throws unless its document fits. */
  public Write check(Write write) {
    if (write.action() != Action.PUT) {
      return write;
    }
    Write checked = check(write, each -> each.validate(write.body()));
    if (savedQueries != null && !awaitsFields(checked)) {
      SavedQuery.requireUsable(mapping, savedQueries, write.body());
    }
    return checked;
  }

  /**
   * The same for a backup's put, which was acknowledged once, so that only the heap that this node
   * has can keep it out. In the mapping that it comes from, it keeps the fields that indexed it,
   * and gains those that the index takes every document to have.
   */
  public Write checkRestored(Write put, boolean sameMapping) {
    Consumer<SourceParser> validation =
        each -> each.validate(put.body(), HeapAccount.processBytes());

    if (!sameMapping
        || put.fields() < 0
        || put.fields() > mapping.added().size()
        || watchedNameIn(put.body()) != null) {
      return check(put, validation);
    }
    Write restored = checkAsIndexed(put, validation);
    for (String alias : mapping.rules().aliases().keySet()) {
      if (SourceFilter.hasValueAt(alias, put.body())) {
        throw ApiException.badRequest(
            "[%s] became a field alias during the backup, whose document [%s] has a value there: restore into an index without that alias"
                .formatted(alias, put.id()));
      }
    }
    return restored;
  }

  private Write checkAsIndexed(Write put, Consumer<SourceParser> validation) {
    if (put.fields() < countBeforeLate) {
      try {
        validation.accept(earlierParsers.get(countBeforeLate));
        return put.withFields(countBeforeLate);
      } catch (InvalidValueException _) {
        // It was acknowledged without them, and must not be lost for that.
      }
    }
    validate(earlierParsers.get(put.fields()), validation);
    return put;
  }

  private Write check(Write put, Consumer<SourceParser> validation) {
    return put.withFields(
        equals(fitted(put.body(), validation)) ? mapping.added().size() : AWAITS_FIELDS);
  }

  /** This one, or that of the mapping with the source's unknown fields. */
  private PutValidator fitted(byte[] source, Consumer<SourceParser> validation) {
    validate(parser, validation);
    String watched = watchedNameIn(source);
    if (watched != null) {
      return unwatched.get(watched).fitted(source, validation);
    }
    ObjectNode lacking = unknown == null ? null : unknown.of(source);
    return lacking == null || lacking.isEmpty()
        ? this
        : extensions.get(lacking).fitted(source, validation);
  }

  private @Nullable String watchedNameIn(byte[] source) {
    for (String name : mapping.rules().watched().keySet()) {
      if (SourceFilter.hasValueAt(name, source)) {
        return name;
      }
    }
    return null;
  }

  private PutValidator with(ObjectNode properties) {
    JsonNode addition = JsonNodeFactory.instance.objectNode().set("properties", properties);
    Mapping extended = MappingJson.extend(mapping, Options.of("mapping", addition));
    if (extended.equals(mapping)) {
      throw ApiException.badRequest(
          "[%s] cannot be mapped as its dynamic template says"
              .formatted(properties.fieldNames().next()));
    }
    requireFiltersUnspoilt(properties, extended);
    return new PutValidator(extended, filters, namesAliases);
  }

  private PutValidator withoutWatchOn(String name) {
    var others = new HashMap<>(mapping.rules().watched());
    others.remove(name);
    return new PutValidator(mapping.with(mapping.rules().watching(others)), filters, namesAliases);
  }

  /** An index may have thousands of filters, and each document of a bulk other new fields. */
  private void requireFiltersUnspoilt(ObjectNode properties, Mapping extended) {
    ObjectNode read = JsonNodeFactory.instance.objectNode();
    var readers = new HashMap<String, Alias>();
    for (var property : properties.properties()) {
      Map<String, Alias> own = filters.readersOf(property.getKey());
      if (!own.isEmpty()) {
        read.set(property.getKey(), property.getValue());
        readers.putAll(own);
      }
    }
    if (!readers.isEmpty() && !harmless.contains(read)) {
      try {
        var _ = AliasFilters.requireUnspoilt(mapping, extended, readers);
      } catch (ApiException refusal) {
        throw namesAliases
            ? refusal
            : ApiException.badRequest(
                "the new fields %s would not fit the filter of an alias, so have them mapped first"
                    .formatted(read.propertyStream().map(Map.Entry::getKey).toList()));
      }
      harmless.add(read);
    }
  }

  private static void validate(SourceParser parser, Consumer<SourceParser> validation) {
    try {
      validation.accept(parser);
    } catch (InvalidValueException e) {
      throw new ApiException(400, "mapper_parsing_exception", e.getMessage());
    }
  }

  private static <K, V> LoadingCache<K, V> cacheOf(CacheLoader<K, V> loader) {
    return smallCache().build(loader);
  }

  private static Caffeine<Object, Object> smallCache() {
    return Caffeine.newBuilder().executor(Runnable::run).maximumSize(KEPT_EXTENSIONS);
  }
}
