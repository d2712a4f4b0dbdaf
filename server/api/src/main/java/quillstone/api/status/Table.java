package quillstone.api.status;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import quillstone.http.ApiException;
import quillstone.http.Parameters;
import quillstone.http.Response;

/** The answer of a {@code _cat} endpoint, as aligned text or as JSON. */
final class Table {
  static final String PARAMETERS = "format v h s bytes";

  private static final List<String> UNITS = List.of("b", "kb", "mb", "gb", "tb", "pb");

  /** Whole numbers go by their values, and before any other text. */
  private static final Comparator<String> CELL_ORDER =
      Comparator.<String>comparingInt(
              cell -> cell.chars().allMatch(Character::isDigit) ? cell.length() : Integer.MAX_VALUE)
          .thenComparing(Comparator.naturalOrder());

  private final List<String> columns;
  private List<String> usual;
  private final List<List<String>> rows = new ArrayList<>();

  /** One whose name ends with {@code .size} holds numbers of bytes. */
  Table(String... columns) {
    this.columns = List.of(columns);
    usual = this.columns;
  }

  /** Leaves its last column out, unless a request names that. */
  Table hidingLast() {
    usual = columns.subList(0, columns.size() - 1);
    return this;
  }

  void add(String... cells) {
    rows.add(Arrays.asList(cells));
  }

  Response toResponse(Parameters url) {
    List<String> chosen = url.list("h").isEmpty() ? usual : url.list("h");
    int[] shown = chosen.stream().distinct().mapToInt(this::placeOf).toArray();
    url.list("s").stream().distinct().toList().reversed().forEach(this::sortBy);
    showSizesIn(url.choice("bytes", "auto", "b", "kb", "mb", "gb", "tb", "pb"));
    if (url.choice("format", "text", "txt", "json").equals("json")) {
      return Response.jsonValue(200, json -> write(json, shown))
          .expecting(24L * shown.length * rows.size());
    }
    var lines = new ArrayList<>(rows);
    if (url.flag("v", false)) {
      lines.addFirst(columns);
    }
    return Response.text(align(lines, shown));
  }

  private int placeOf(String column) {
    if (!columns.contains(column)) {
      throw ApiException.badRequest("there is no column [" + column + "] among " + columns);
    }
    return columns.indexOf(column);
  }

  private void sortBy(String key) {
    int column = placeOf(key.replaceFirst(":(asc|desc)$", ""));
    rows.sort(
        Comparator.comparing(
            row -> row.get(column), key.endsWith(":desc") ? CELL_ORDER.reversed() : CELL_ORDER));
  }

  private void showSizesIn(String unit) {
    for (int column = 0; column < columns.size(); column++) {
      for (List<String> row : rows) {
        if (columns.get(column).endsWith(".size") && !row.get(column).isEmpty()) {
          row.set(column, sizeIn(unit, Long.parseLong(row.get(column))));
        }
      }
    }
  }

  private static String sizeIn(String unit, long bytes) {
    if (UNITS.contains(unit)) {
      return Long.toString(bytes >> (10 * UNITS.indexOf(unit)));
    }
    int power = Math.min((63 - Long.numberOfLeadingZeros(bytes | 1)) / 10, UNITS.size() - 1);
    long tenths = (10 * bytes) >> (10 * power);
    return (tenths / 10) + (tenths % 10 == 0 ? "" : "." + (tenths % 10)) + UNITS.get(power);
  }

  private void write(JsonGenerator json, int[] shown) throws IOException {
    json.writeStartArray();
    for (List<String> row : rows) {
      json.writeStartObject();
      for (int column : shown) {
        json.writeStringField(columns.get(column), row.get(column));
      }
      json.writeEndObject();
    }
    json.writeEndArray();
  }

  private String align(List<List<String>> lines, int[] shown) {
    int[] widths = new int[columns.size()];
    for (List<String> line : lines) {
      for (int column : shown) {
        widths[column] = Math.max(widths[column], line.get(column).length());
      }
    }
    var text = new StringBuilder();
    for (List<String> line : lines) {
      for (int column : shown) {
        String cell = line.get(column);
        boolean last = column == shown[shown.length - 1];
        text.append(cell).append(last ? "\n" : " ".repeat(widths[column] - cell.length() + 1));
      }
    }
    return text.toString();
  }
}
