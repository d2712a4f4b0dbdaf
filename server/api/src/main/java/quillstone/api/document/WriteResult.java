package quillstone.api.document;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.function.BiFunction;
import quillstone.api.index.Index;
import quillstone.http.ApiException;
import quillstone.http.Response;
import quillstone.model.document.Outcome;
import quillstone.model.document.Version;
import quillstone.model.document.Write;

/** What the client is told of one write. */
public sealed interface WriteResult {
  int status();

  /** The same, with this part of an updated source in the answer unless it is empty. */
  default WriteResult showing(byte[] source) {
    return this instanceof Acknowledged done
        ? new Acknowledged(done.status, done.result, done.written, source)
        : this;
  }

  /** As it is told through this name. A conflict may be with a version that its filter hides. */
  default WriteResult toldThrough(Index index, String id) {
    return mayTellOfHidden(status(), index) ? new Failed(conflictBehindFilter(id)) : this;
  }

  /** The same for the error of a job's write. */
  static ApiException toldThrough(Index index, String id, ApiException error) {
    return mayTellOfHidden(error.status(), index) ? conflictBehindFilter(id) : error;
  }

  private static boolean mayTellOfHidden(int status, Index index) {
    return status == 409 && !index.filter().isEmpty();
  }

  static ApiException conflictBehindFilter(String id) {
    return errorOf(
        new Outcome.Refused(
            Outcome.Reason.VERSION_CONFLICT,
            "[" + id + "]: version conflict, of which a filtered alias gives no details"));
  }

  /** Whether it is to be tried again, once its name has been looked up again. */
  default boolean indexChanged() {
    return false;
  }

  /**
   * The write did not happen or, with status 500, may not have.
   *
   * @param wasLive see {@link Outcome.Unknown}
   */
  record Failed(ApiException error, boolean indexChanged, boolean wasLive) implements WriteResult {
    Failed(ApiException error) {
      this(error, false, false);
    }

    @Override
    public int status() {
      return error.status();
    }

    /** Whether its client is to send it again. */
    boolean isPassing() {
      return status() == 429 || status() >= 500;
    }

    /** What the later puts, updates and deletes of its id get, if it is passing. */
    Failed ofLaterActions() {
      String why = Outcome.EARLIER_FAILED + error.getMessage();
      return new Failed(
          status() == 500
              ? ApiException.overloaded(why)
              : new ApiException(status(), error.type(), why),
          indexChanged,
          false);
    }
  }

  /** The write is durable. */
  record Acknowledged(int status, String result, Outcome.Written written, byte[] source)
      implements WriteResult {
    private static final String NOOP = "noop";
    private static final int REPLICAS = 3;
    private static final int MAJORITY = 2;

    /** For a takedown whose first try, of which the client knows nothing, found the document. */
    Acknowledged asLive() {
      return new Acknowledged(status, result, written.asLive(), source);
    }

    void writeFields(JsonGenerator json) throws IOException {
      Version version = written.head().version();
      json.writeNumberField("_version", version.number());
      json.writeStringField("result", result);
      json.writeObjectFieldStart("_shards");
      json.writeNumberField("total", result.equals(NOOP) ? 0 : REPLICAS);
      json.writeNumberField("successful", result.equals(NOOP) ? 0 : MAJORITY);
      json.writeNumberField("failed", 0);
      json.writeEndObject();
      // No condition on a write may hold for the one that overwrote it.
      writeSeqNo(json, version.seqNo() ^ (written.overwritten() ? 1 : 0), version.primaryTerm());
      if (source.length > 0) {
        json.writeObjectFieldStart("get");
        writeSeqNo(json, version.seqNo(), version.primaryTerm());
        json.writeBooleanField("found", true);
        Response.writeRawField(json, "_source", source);
        json.writeEndObject();
      }
      if (written.receipt().length > 0) {
        // An id may be taken down before it is loaded, so only this shows a mistyped one.
        json.writeBooleanField("was_live", written.wasLive());
        if (written.offsite() != null) {
          json.writeBooleanField("offsite", written.offsite());
        }
        Response.writeRawField(
            json, "receipt", Receipt.forClients(written.head().version(), written.receipt()));
      }
    }
  }

  static WriteResult of(Write write, Outcome outcome) {
    if (!(outcome instanceof Outcome.Written written)) {
      return failure(outcome);
    }
    BiFunction<Integer, String, WriteResult> done =
        (status, result) -> new Acknowledged(status, result, written, new byte[0]);
    if (write.isKeeping()) {
      return done.apply(200, Acknowledged.NOOP);
    }
    return switch (write.action()) {
      case PUT -> written.wasLive() ? done.apply(200, "updated") : done.apply(201, "created");
      case DELETE -> written.wasLive() ? done.apply(200, "deleted") : done.apply(404, "not_found");
      case TAKEDOWN -> done.apply(200, "taken_down");
    };
  }

  static WriteResult failure(Outcome outcome) {
    return new Failed(
        errorOf(outcome),
        outcome.isIndexChanged(),
        outcome instanceof Outcome.Unknown unknown && unknown.wasLive());
  }

  /** The error for a write or read that was refused, or whose fate is unknown. */
  static ApiException errorOf(Outcome outcome) {
    return switch (outcome) {
      case Outcome.Refused(Outcome.Reason reason, String detail) ->
          switch (reason) {
            case VERSION_CONFLICT ->
                new ApiException(409, "version_conflict_engine_exception", detail);
            case TAKEN_DOWN -> new ApiException(410, "document_taken_down_exception", detail);
            case NO_MAJORITY -> new ApiException(503, "unavailable_shards_exception", detail);
            case OVERLOADED -> ApiException.overloaded(detail);
            case DISK_FULL -> new ApiException(429, "cluster_block_exception", detail);
            case RESTORING, INDEX_CHANGED ->
                new ApiException(503, "cluster_block_exception", detail);
          };
      case Outcome.Unknown(String detail, _) ->
          new ApiException(500, "write_outcome_unknown_exception", detail);
      case Outcome.Written _, Outcome.Found _ ->
          throw new IllegalStateException("an outcome of the wrong kind: " + outcome.getClass());
    };
  }

  /** What a client gives back as {@code if_seq_no} and {@code if_primary_term}. */
  static void writeSeqNo(JsonGenerator json, long seqNo, long primaryTerm) throws IOException {
    json.writeNumberField("_seq_no", seqNo);
    json.writeNumberField("_primary_term", primaryTerm);
  }
}
