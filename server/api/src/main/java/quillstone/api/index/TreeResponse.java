package quillstone.api.index;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import quillstone.http.Response;

/** For a rare answer that is easier to build as a tree than to stream. */
public final class TreeResponse {
  private static final ObjectMapper JSON = new ObjectMapper();

  private TreeResponse() {}

  /** It keeps only the text, which is what the answer is charged for. */
  public static Response of(ObjectNode body) {
    return Response.jsonText(body.toString());
  }

  public static Response small(int status, ObjectNode body) {
    return Response.jsonValue(status, json -> JSON.writeValue(json, body));
  }
}
