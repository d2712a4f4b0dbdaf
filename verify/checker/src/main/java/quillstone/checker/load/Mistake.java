package quillstone.checker.load;

import java.util.List;
import quillstone.checker.history.Write;
import quillstone.checker.history.Write.Kind;
import quillstone.checker.load.Endpoint.Call;

/** Ways to spoil a write of a live document, each of which the manual answers with a 400. */
enum Mistake {
  BODY_CUT_SHORT(Kind.PUT),
  BAD_DATE(Kind.PUT),
  REPEATED_KEY(Kind.PUT),
  NESTED_TOO_DEEPLY(Kind.PUT),
  PUT_IN_BROKEN_BULK(Kind.PUT),
  VERSION_ZERO(Kind.DELETE),
  UNSUPPORTED_OPTION(Kind.DELETE),
  DELETE_IN_BROKEN_BULK(Kind.DELETE),
  REASON_TOO_LONG(Kind.TAKEDOWN),
  TAKEDOWN_IN_BROKEN_BULK(Kind.TAKEDOWN);

  final Kind kind;

  Mistake(Kind kind) {
    this.kind = kind;
  }

  Call in(Write write, Requests requests) {
    Call good = requests.writes(List.of(write));
    String unclosed = good.body().substring(0, Math.max(0, good.body().length() - 1));
    return switch (this) {
      case BODY_CUT_SHORT -> withBody(good, unclosed);
      case BAD_DATE -> withBody(good, good.body().replace("-01-01", "-13-45"));
      case REPEATED_KEY -> withBody(good, unclosed + ",\"kind\":\"again\"}");
      case NESTED_TOO_DEEPLY ->
          withBody(good, unclosed + ",\"deep\":" + "[".repeat(200) + "]".repeat(200) + "}");
      case REASON_TOO_LONG ->
          withBody(good, good.body().replace("\"}", " sealed".repeat(600) + "\"}"));
      case VERSION_ZERO -> withQuery(good, "version_type=external&version=0");
      case UNSUPPORTED_OPTION -> withQuery(good, "pipeline=elsewhere");
      case PUT_IN_BROKEN_BULK, DELETE_IN_BROKEN_BULK, TAKEDOWN_IN_BROKEN_BULK ->
          requests.post("_bulk", requests.bulkAction(write) + "no action\n");
    };
  }

  private static Call withBody(Call call, String body) {
    return new Call(call.method(), call.path(), body);
  }

  private static Call withQuery(Call call, String query) {
    return new Call(call.method(), call.path() + "?" + query, call.body());
  }
}
