package quillstone.records.api;

import quillstone.api.index.IndexJson;
import quillstone.control.state.ClusterState;
import quillstone.http.ApiException;
import quillstone.http.Parameters;
import quillstone.model.cluster.ClusterIds;
import quillstone.model.schema.CollectionEntry;

/**
 * Each request of an export or a restore names its cluster and its index, since others may come to
 * answer under the same names.
 */
final class SameIndex {
  static final String PARAMETERS = "cluster_uuid index_uuid";

  private SameIndex() {}

  static void require(Parameters url, CollectionEntry collection, ClusterState state) {
    String index = IndexJson.uuidOf(collection);
    if (!url.text("index_uuid", index).equals(index)) {
      throw ApiException.badRequest(
          "the index was deleted or replaced after this began: start again");
    }
    String cluster = ClusterIds.textOf(state.cluster());
    if (!url.text("cluster_uuid", cluster).equals(cluster)) {
      throw url.invalid("cluster_uuid", "that of this cluster, " + cluster);
    }
  }
}
