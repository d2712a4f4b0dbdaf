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

  /** They measure parts of Lucene that a node does not have, and the Java client demands them. */
  private static final List<String> IDLE_FIGURES =
      List.of(
          "memory",
          "terms_memory",
          "stored_fields_memory",
          "term_vectors_memory",
          "norms_memory",
          "points_memory",
          "doc_values_memory",
          "index_writer_memory",
          "version_map_memory",
          "fixed_bit_set_memory");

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
      ObjectNode segments = json.putObject("segments").put("count", size.segments());
      IDLE_FIGURES.forEach(name -> segments.put(name + "_in_bytes", 0));
      segments.put("max_unsafe_auto_id_timestamp", -1).putObject("file_sizes");
    }
    return json.retain(sections);
  }
}
