package quillstone.client;

import com.fasterxml.jackson.databind.JsonNode;

/** Names one write of a document, so that another can be made on the condition that it stands. */
public record Revision(long seqNo, long primaryTerm) {
  /** Takes it from the answer to a read or a write, or from a hit. */
  public static Revision of(JsonNode document) {
    return new Revision(
        document.required("_seq_no").asLong(), document.required("_primary_term").asLong());
  }

  String asQuery() {
    return "?if_seq_no=" + seqNo + "&if_primary_term=" + primaryTerm;
  }
}
