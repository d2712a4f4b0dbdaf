package quillstone.cli.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import quillstone.analysis.InvalidValueException;
import quillstone.api.mapping.PutValidator;
import quillstone.cli.text.TextLines.BadLineException;
import quillstone.http.ApiException;
import quillstone.model.document.Action;
import quillstone.model.document.Write;
import quillstone.model.schema.Analyzers;
import quillstone.model.schema.Json;
import quillstone.model.schema.Mapping;
import quillstone.model.schema.Mapping.Field;

/** Finds what a collection would take from a source without complaint, and yet misread or miss. */
final class MappingFit {
  private static final Pattern NUMBER = Pattern.compile("(-?\\d{1,18})(\\.\\d+)?");

  /** As milliseconds, 19200105 and a count of seconds are below this. */
  private static final long FOUR_MONTHS_MILLIS = 10_000_000_000L;

  /** And 19200105093000 and a count of microseconds are above this. */
  private static final long YEAR_2286_MILLIS = 10_000_000_000_000L;

  /** Such as 201906151230, which as milliseconds is in 1975 or 1976. */
  private static final Pattern COMPACT_MINUTE =
      Pattern.compile(
          "(1[6-9]|20)\\d\\d(0[1-9]|1[0-2])(0[1-9]|[12]\\d|3[01])([01]\\d|2[0-3])[0-5]\\d");

  /** Databases date what has no end in this year. */
  private static final int LAST_YEAR = 9999;

  /**
   * What a source holds.
   *
   * @param findable whether it has an indexed word. A keyword such as its kind does not do, if its
   *     text is somewhere else.
   * @param unindexed its fields that have words and that the mapping lacks
   * @param awaited whether it has a value in a field that the mapping may gain
   */
  record Words(boolean findable, Set<String> unindexed, boolean awaited) {}

  private final Mapping mapping;
  private final String idField;
  private final Map<String, List<Field>> fieldsByPath;
  private final PutValidator validator;

  MappingFit(Mapping mapping, String idField) {
    this.mapping = mapping;
    this.idField = idField;
    fieldsByPath = mapping.fieldsByPath();
    validator = new PutValidator(mapping);
  }

  /** That of the mapping which a put of this source leaves: this very one if it adds no field. */
  MappingFit after(String source) {
    var put = new Write(Action.PUT, "any", 0, source.getBytes(UTF_8));
    try {
      return PutValidator.awaitsFields(validator.checkRestored(put, /* sameMapping= */ false))
          ? new MappingFit(PutValidator.extendedFor(mapping, List.of(put)), idField)
          : this;
    } catch (ApiException _) {
      return this; // The cluster says why.
    }
  }

  /** Of two mappings of one index, which only ever gains fields. */
  boolean isOlderThan(MappingFit other) {
    return fieldsByPath.size() < other.fieldsByPath.size();
  }

  /** Where a source's text must be. */
  List<String> textPaths() {
    return mapping.fields().stream()
        .filter(field -> field.type() == Mapping.Type.TEXT)
        .map(Field::path)
        .distinct()
        .toList();
  }

  /** Refuses a source with a date that would be misread. */
  Words check(String source) throws IOException {
    try (JsonParser json = Json.VALIDATED.createParser(source)) {
      var walk = new Walk(json);
      json.nextToken();
      walk.value("");
      boolean keywordsDo = walk.hasKeyword && (walk.unindexed.isEmpty() || textPaths().isEmpty());
      return new Words(walk.hasText || keywordsDo, walk.unindexed, walk.awaited);
    } catch (JacksonException e) {
      throw FileDocument.notJson(e);
    }
  }

  private final class Walk {
    private final JsonParser json;
    private final Set<String> unindexed = new LinkedHashSet<>();
    private boolean hasText;
    private boolean hasKeyword;
    private boolean awaited;

    Walk(JsonParser json) {
      this.json = json;
    }

    void value(String path) throws IOException {
      if (json.hasToken(JsonToken.START_OBJECT) && holdsSavedSearch(path)) {
        hasText = true;
        json.skipChildren();
      } else if (json.hasToken(JsonToken.START_OBJECT)) {
        while (json.nextToken() == JsonToken.FIELD_NAME) {
          String inner = path.isEmpty() ? json.currentName() : path + "." + json.currentName();
          json.nextToken();
          value(inner);
        }
      } else if (json.hasToken(JsonToken.START_ARRAY)) {
        while (json.nextToken() != JsonToken.END_ARRAY) {
          value(path);
        }
      } else if (!json.hasToken(JsonToken.VALUE_NULL)) {
        scalar(path);
      }
    }

    private void scalar(String path) throws IOException {
      List<Field> fields = fieldsByPath.getOrDefault(path, List.of());
      for (Field field : fields) {
        if (mapping.numberOf(field.name()) < 0) {
          continue;
        }
        if (field.type() == Mapping.Type.TEXT) {
          hasText = hasText || !isWordless(field, json.getText());
        } else if (field.type() == Mapping.Type.KEYWORD) {
          hasKeyword = hasKeyword || !json.getText().isBlank();
        } else if (field.type().isDate()) {
          checkDate(field, json.getText());
        }
      }
      awaited = awaited || (fields.isEmpty() && mapping.awaits(path));
      if (fields.isEmpty()
          && json.hasToken(JsonToken.VALUE_STRING)
          && !path.equals(idField)
          && !mapping.disables(path)
          && json.getText().codePoints().anyMatch(Character::isLetter)) {
        if (mapping.awaits(path)) {
          hasText = true;
        } else {
          unindexed.add(path);
        }
      }
    }
  }

  private boolean holdsSavedSearch(String path) {
    return fieldsByPath.getOrDefault(path, List.of()).stream().anyMatch(Field::holdsQueries);
  }

  private static boolean isWordless(Field field, String text) throws BadLineException {
    try {
      return Analyzers.tokens(Analyzers.of(field), text, 1).isEmpty();
    } catch (InvalidValueException e) {
      throw new BadLineException("field [" + field.name() + "]: " + e.getMessage());
    }
  }

  private static void checkDate(Field field, String text) throws BadLineException {
    Matcher number = NUMBER.matcher(text);
    if (!number.matches() || field.format().equals("epoch_millis")) {
      return;
    }
    Instant read;
    try {
      read = field.dates().parse(text, ZoneOffset.UTC, false);
    } catch (InvalidValueException _) {
      return; // The cluster says why.
    }
    long millis = Long.parseLong(number.group(1));
    boolean doubtful =
        (Math.abs(millis) < FOUR_MONTHS_MILLIS || COMPACT_MINUTE.matcher(text).matches())
            ? millis != 0
            : Math.abs(millis) >= YEAR_2286_MILLIS
                && read.atZone(ZoneOffset.UTC).getYear() != LAST_YEAR;
    if (doubtful && Duration.between(Instant.ofEpochMilli(millis), read).abs().toSeconds() == 0) {
      throw new BadLineException(
          "field [%s] would take %s for epoch milliseconds, and date it %s: write it as 2024-03-01, or give the field a [format] in the mapping"
              .formatted(field.name(), text, read));
    }
    if (read.atZone(ZoneOffset.UTC).getYear() > LAST_YEAR) {
      throw new BadLineException(
          "field [%s] would date %s as %s: write it as 2024-03-01, or in the unit of the field's [format]"
              .formatted(field.name(), text, read));
    }
  }
}
