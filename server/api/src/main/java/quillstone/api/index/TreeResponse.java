package quillstone.api.index;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import quillstone.http.Response;

/** For a rare answer that is easier to build as a tree than to stream. */
public final class TreeResponse {
  private static final ObjectMapper JSON = new ObjectMapper();

  private TreeResponse() {}

  public static Response of(ObjectNode body) {
    return small(200, body).expecting(body.toString().length());
  }

  public static Response small(int status, ObjectNode body) {
    return Response.jsonValue(status, json -> JSON.writeValue(json, body));
  }
}
