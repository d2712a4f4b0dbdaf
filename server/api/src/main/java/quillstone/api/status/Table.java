package quillstone.api.status;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import quillstone.http.ApiException;
import quillstone.http.Parameters;
import quillstone.http.Response;

/** The answer of a {@code _cat} endpoint, as aligned text or as JSON. */
final class Table {
  static final String PARAMETERS = "format v h";

  private final List<String> columns;
  private final List<List<String>> rows = new ArrayList<>();

  Table(String... columns) {
    this.columns = List.of(columns);
  }

  void add(String... cells) {
    rows.add(List.of(cells));
  }

  Response toResponse(Parameters url) {
    List<String> chosen = url.list("h").isEmpty() ? columns : url.list("h");
    for (String column : chosen) {
      if (!columns.contains(column)) {
        throw ApiException.badRequest("there is no column [" + column + "] among " + columns);
      }
    }
    int[] shown = chosen.stream().distinct().mapToInt(columns::indexOf).toArray();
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
