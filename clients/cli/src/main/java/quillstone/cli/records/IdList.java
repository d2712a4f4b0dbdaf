package quillstone.cli.records;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.Closeable;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.lucene.util.IOSupplier;
import org.jspecify.annotations.Nullable;
import quillstone.analysis.InvalidValueException;
import quillstone.api.document.Receipt;
import quillstone.api.input.Names;
import quillstone.cli.text.JsonLines;
import quillstone.cli.text.TextLines;
import quillstone.cli.text.TextLines.BadLineException;
import quillstone.model.schema.Json;

/**
 * The ids that an operator asks to take down. A line of a file is an id, or a JSON object with an
 * {@code _id}, as in the list that {@code receipts} exports.
 */
final class IdList implements Closeable {
  private static final ObjectMapper JSON =
      new ObjectMapper(Json.FACTORY.copy()).enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

  private static final Pattern BLANK = Pattern.compile("[\\s\\p{Z}\\p{Cf}]*");

  private record Doubt(Pattern pattern, String what) {
    Doubt(String pattern, String what) {
      this(Pattern.compile(pattern), what);
    }
  }

  /** Signs that a line is more than an id, or no id at all. */
  private static final List<Doubt> DOUBTS =
      List.of(
          new Doubt("^\\s*[\\[\\]}][\\[\\]{},\\s]*$", "looks like part of JSON that spans lines"),
          new Doubt("^\\p{Z}|\\p{Z}$", "starts or ends with a space"),
          new Doubt("[\\p{Cc}\\p{Cf}\\p{Zl}\\p{Zp}]", "has a tab or an invisible character"),
          new Doubt("^[\"'`„‚\\[\\p{Pi}\\p{Pf}]", "starts with a quote or a bracket"),
          new Doubt("[\\u0300-\\u036F]", "has an accent as a character of its own"),
          new Doubt("[,;]", "has a comma or a semicolon"),
          new Doubt("^(#|//)|\\s#\\s", "looks like a comment"),
          new Doubt("(?i)^(doc(ument)?[ _-]?|_)?ids?$", "looks like a heading"));

  /**
   * One id.
   *
   * @param reason null if the line gives none
   * @param doubt why the id may not be what was meant, or null
   * @param receipt null unless the line is an exported receipt
   */
  record Entry(
      String id,
      @Nullable String reason,
      @Nullable String doubt,
      @Nullable Receipt receipt,
      String place) {}

  private final String collection;
  private final IOSupplier<List<String>> lookUp;
  private @Nullable List<String> indices;
  private final BiConsumer<String, String> onUnusable;
  private final EntryQueue entries = new EntryQueue(EntryQueue.BATCH_BYTES);
  private boolean hasReceipts;
  private final Map<String, JsonNode> seals = new LinkedHashMap<>();

  /** {@code onUnusable} gets the place of each line that names no id of the collection, and why. */
  IdList(String collection, BiConsumer<String, String> onUnusable) {
    this(collection, List::of, onUnusable);
  }

  /** The same for what may be an alias. Its indices are looked up once, if a line names another. */
  IdList(
      String collection, IOSupplier<List<String>> lookUp, BiConsumer<String, String> onUnusable) {
    this.lookUp = lookUp;
    this.collection = collection;
    this.onUnusable = onUnusable;
  }

  EntryQueue entries() {
    return entries;
  }

  boolean hasReceipts() {
    return hasReceipts;
  }

  @Override
  public void close() throws IOException {
    entries.close();
  }

  /** By their places, the last lines of exported lists, which must fit the collection. */
  Map<String, JsonNode> seals() {
    return seals;
  }

  /** Arguments have the faults of a file's lines, since {@code xargs} makes them of those. */
  void addArguments(List<String> ids) throws IOException {
    for (int i = 0; i < ids.size(); i++) {
      String place = "argument " + (i + 1);
      try {
        addBare(ids.get(i), place);
      } catch (BadLineException e) {
        onUnusable.accept(place, e.getMessage());
      }
    }
  }

  void addFile(TextLines file) throws IOException {
    try (var lines = new JsonLines(file)) {
      int depth = 0;
      while (true) {
        try {
          String line = lines.next();
          if (line == null) {
            return;
          } else if (depth > 0 || lines.beginsLongerValue()) {
            depth = Math.max(0, depth + lines.opened());
            throw new BadLineException(
                "it is part of JSON that spans lines: put each object on one line, as jq -c does");
          } else if (line.stripLeading().startsWith("{")) {
            addObject(JSON.readTree(line), lines.place());
          } else {
            addBare(line, lines.place());
          }
        } catch (BadLineException e) {
          onUnusable.accept(lines.place(), e.getMessage());
        } catch (JacksonException e) {
          onUnusable.accept(lines.place(), "not one JSON object: " + e.getOriginalMessage());
        }
      }
    }
  }

  private void addBare(String id, String place) throws IOException {
    String doubt =
        DOUBTS.stream()
            .filter(each -> each.pattern.matcher(id).find())
            .map(Doubt::what)
            .findFirst()
            .orElse(null);
    entries.add(new Entry(checked(id), null, doubt, null, place));
  }

  private void addObject(JsonNode fields, String place) throws IOException {
    if (fields.has("as_of") && !fields.has("_id")) {
      // The last line of an exported list speaks for all the others.
      seals.put(place, fields);
      return;
    }
    String id = checked(fields.path("_id").textValue());
    if (fields.hasNonNull("_index") && !standsFor(fields.get("_index").asText())) {
      throw new BadLineException(
          "its _index is " + fields.get("_index") + ", and this collection is " + collection);
    }
    // A number would not keep its spelling, and a receipt cannot be corrected.
    if (fields.hasNonNull("reason") && !fields.get("reason").isTextual()) {
      throw new BadLineException("its reason is not text: put it in quotes");
    }
    Receipt receipt = receiptIn(fields);
    hasReceipts |= receipt != null;
    entries.add(new Entry(id, reasonIn(fields), null, receipt, place));
  }

  private boolean standsFor(String index) throws IOException {
    if (collection.equals(index)) {
      return true;
    }
    if (indices == null) {
      indices = lookUp.get();
    }
    return indices.contains(index);
  }

  /** A spreadsheet gives an empty cell as empty text, or as spaces. */
  private static @Nullable String reasonIn(JsonNode fields) {
    String reason = fields.path("reason").textValue();
    return reason == null || BLANK.matcher(reason).matches() ? null : reason;
  }

  /** A docket may have a time and an author of its own, but not all that a receipt has. */
  private static @Nullable Receipt receiptIn(JsonNode fields) throws IOException {
    if (!fields.has("erased")
        || !Stream.of("time", "reason", "by").map(fields::path).allMatch(JsonNode::isTextual)) {
      return null;
    }
    try {
      return Receipt.parse(JSON.writeValueAsBytes(fields));
    } catch (InvalidValueException _) {
      return null; // It still names an id.
    }
  }

  private static String checked(@Nullable String id) throws BadLineException {
    if (id == null || !Names.isId(id)) {
      throw new BadLineException(
          "expected an id of 1 to " + Names.ID_BYTES + " bytes, alone or as {\"_id\": \"...\"}");
    }
    return id;
  }
}
