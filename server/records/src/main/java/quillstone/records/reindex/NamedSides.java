package quillstone.records.reindex;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quillstone.api.index.IndexNames;
import quillstone.api.index.IndexSelection;
import quillstone.control.state.NameHomes;
import quillstone.http.ApiException;
import quillstone.http.Caller;
import quillstone.model.schema.CollectionEntry;

/**
 * The indices that a reindex names, as far as they can be told from a request that may yet be
 * refused, even for its JSON. They serve only to hold swaps back.
 */
record NamedSides(List<String> sources, @Nullable String target) {
  private static final int DEEPEST_NAME = 3;
  private static final JsonFactory LENIENT =
      JsonFactory.builder()
          .enable(
              JsonReadFeature.ALLOW_TRAILING_COMMA,
              JsonReadFeature.ALLOW_MISSING_VALUES,
              JsonReadFeature.ALLOW_SINGLE_QUOTES,
              JsonReadFeature.ALLOW_UNQUOTED_FIELD_NAMES,
              JsonReadFeature.ALLOW_JAVA_COMMENTS)
          .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
          .build();

  static NamedSides in(byte[] body) {
    var sources = new ArrayList<String>();
    String target = null;
    try (JsonParser json = LENIENT.createParser(body)) {
      for (JsonToken token = json.nextToken(); token != null; token = json.nextToken()) {
        if (token == JsonToken.VALUE_STRING
            && json.getParsingContext().getNestingDepth() <= DEEPEST_NAME) {
          String path = json.getParsingContext().pathAsPointer() + "/";
          if (path.startsWith("/source/index/")) {
            sources.add(json.getText());
          } else if (path.startsWith("/dest/index/")) {
            target = json.getText();
          }
        }
      }
    } catch (IOException _) {
      // What came before the error is all that can be told.
    }
    return new NamedSides(sources, target);
  }

  /** The ids of those that exist, closed or not. */
  List<Integer> sourcesIn(IndexNames names, Caller caller) {
    try {
      return sources.isEmpty()
          ? List.of()
          : new IndexSelection(String.join(",", sources), true, true)
              .entriesIn(names.catalog(), caller).stream().map(CollectionEntry::id).toList();
    } catch (ApiException _) {
      return List.of();
    }
  }

  /** The index of that name or the one that takes its writes, closed or not, if there is one. */
  @Nullable CollectionEntry targetIn(IndexNames names, Caller caller) {
    if (target == null || !IndexNames.permits(caller, target)) {
      return null;
    }
    List<CollectionEntry> holders = names.catalog().byName().getOrDefault(target, List.of());
    return NameHomes.writersOf(target, holders).stream()
        .findFirst()
        .map(names.catalog()::ownerOf)
        .orElse(null);
  }
}
