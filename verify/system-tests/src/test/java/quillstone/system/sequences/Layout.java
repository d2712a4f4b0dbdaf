package quillstone.system.sequences;

import static quillstone.system.sequences.SwapStep.LIVE;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * A namespace's indices, as the cluster describes them.
 *
 * @param named those that the clients' name leads to
 * @param writing the one that takes its writes
 */
record Layout(List<String> indices, List<String> named, Optional<String> writing) {
  static final Layout EMPTY = new Layout(List.of(), List.of(), Optional.empty());

  static Layout of(Namespace namespace) {
    return of(namespace.ok("GET /@*", ""));
  }

  static Layout of(JsonNode all) {
    List<String> indices = all.propertyStream().map(Map.Entry::getKey).sorted().toList();
    List<String> named =
        indices.stream()
            .filter(index -> index.equals(LIVE) || all.get(index).path("aliases").has(LIVE))
            .toList();
    Optional<String> writing =
        named.stream()
            .filter(
                index ->
                    all.get(index).at("/aliases/live/is_write_index").asBoolean(named.size() == 1))
            .findFirst();
    return new Layout(indices, named, writing);
  }
}
