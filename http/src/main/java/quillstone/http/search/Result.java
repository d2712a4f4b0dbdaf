package quillstone.http.search;

import quillstone.http.server.ApiException;
import quillstone.http.server.Response;

/**
 * The answer to one search, which is a response of its own or an item of {@code _msearch}.
 *
 * @param fields those of its JSON object; a failure's include its status
 */
record Result(int status, long expectedBytes, Response.JsonWriter fields) {
  static Result failed(ApiException error) {
    return new Result(error.status(), 0, error::writeFields);
  }

  Response toResponse() {
    return Response.json(status, fields).expecting(expectedBytes);
  }
}
