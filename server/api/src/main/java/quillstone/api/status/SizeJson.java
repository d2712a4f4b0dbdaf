package quillstone.api.status;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quillstone.http.ApiException;
import quillstone.model.store.StoreSize;

/** The sections that {@code _stats} and {@code _nodes/stats} share. */
final class SizeJson {
  static final List<String> SECTIONS = List.of("docs", "store", "segments");

  private SizeJson() {}

  /** The sections that a path lists, or all that are known if it lists none. */
  static List<String> choose(List<String> asked, List<String> known) {
    for (String section : asked) {
      if (!known.contains(section) && !section.equals("_all")) {
        throw ApiException.badRequest("there is no metric [" + section + "] among " + known);
      }
    }
    return asked.isEmpty() || asked.contains("_all") ? known : asked;
  }

  /** Leaves out what is not known, since a zero would pass for a figure. */
  static ObjectNode of(@Nullable StoreSize size, @Nullable Long documents, List<String> sections) {
    ObjectNode json = JsonNodeFactory.instance.objectNode();
    if (documents != null) {
      json.putObject("docs").put("count", documents);
    }
    if (size != null) {
      json.withObjectProperty("docs").put("deleted", size.deleted());
      json.putObject("store").put("size_in_bytes", size.bytes()).put("reserved_in_bytes", 0);
      json.putObject("segments").put("count", size.segments());
    }
    return json.retain(sections);
  }
}
