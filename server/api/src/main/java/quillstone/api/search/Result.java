package quillstone.api.search;

import quillstone.http.ApiException;
import quillstone.http.Response;

/**
 * The answer to one search, which is a response of its own or an item of {@code _msearch}.
 *
 * @param fields those of its JSON object; a failure's include its status
 * @param dueNanos when writing it must end, if it is large
 */
record Result(int status, long expectedBytes, Response.JsonWriter fields, long dueNanos) {
  /** A result with no time of its own, which any other in its {@code _msearch} outlasts. */
  Result(int status, long expectedBytes, Response.JsonWriter fields) {
    this(status, expectedBytes, fields, Long.MIN_VALUE);
  }

  static Result failed(ApiException error) {
    return new Result(error.status(), 0, error::writeFields);
  }

  Result dueBy(long nanos) {
    return new Result(status, expectedBytes, fields, nanos);
  }

  Response toResponse() {
    return Response.json(status, fields).expecting(expectedBytes).dueBy(dueNanos);
  }
}
