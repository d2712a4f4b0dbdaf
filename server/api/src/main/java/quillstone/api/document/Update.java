package quillstone.api.document;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import quillstone.api.input.JsonSlice;
import quillstone.api.input.Names;
import quillstone.api.input.Options;
import quillstone.api.input.SourceChoice;
import quillstone.http.Access;
import quillstone.http.ApiException;
import quillstone.http.Caller;
import quillstone.http.Limits;
import quillstone.http.Values;
import quillstone.model.document.Action;
import quillstone.model.document.Change;
import quillstone.model.document.Condition;
import quillstone.model.document.Outcome;
import quillstone.model.document.Write;
import quillstone.model.schema.Mapping;

/**
 * A client's request to change part of a document.
 *
 * @param routing the one that the request names. With none, the document keeps its own
 * @param upsert the source to create if there is no document, if any
 * @param condition the client's own {@code if_seq_no} and {@code if_primary_term}
 * @param shown the part of the result that the answer is to have
 */
record Update(
    String id,
    @Nullable String routing,
    JsonSlice doc,
    @Nullable JsonSlice upsert,
    boolean detectNoop,
    Condition.@Nullable Unchanged condition,
    SourceChoice shown) {
  /** Looking for a repeated key takes a set of all of an object's keys. */
  private static final long WORK_PER_BYTE = 12;

  /** Takes the options of the URL or the action line, and the choice of source that those make. */
  static Update parse(
      @Nullable String id,
      @Nullable String routing,
      Values options,
      SourceChoice asked,
      byte[] body,
      Caller caller) {
    if (body.length > Writes.DOCUMENT_BYTES) {
      throw ApiException.tooLarge("an update", Writes.DOCUMENT_BYTES);
    }
    WriteOptions.requireAbsent(options, List.of("version", "version_type"));
    Map<String, JsonSlice> members = JsonSlice.membersOf("update", body);
    JsonSlice doc = takeObject(members, "doc");
    JsonSlice upsert = takeObject(members, "upsert");
    byte[] others = JsonSlice.objectOf(members);
    if (others.length > Limits.BODY_BYTES) {
      throw ApiException.tooLarge("an update's options", Limits.BODY_BYTES);
    }
    Options rest = Options.parse("update", others);
    upsert = rest.flag("doc_as_upsert", false) ? doc : upsert;
    var _ = rest.choice("scripted_upsert", "false");
    boolean detectNoop = rest.flag("detect_noop", true);
    SourceChoice shown = asked.overriddenBy(rest);
    Condition.Unchanged inBody = Writes.unchanged(rest);
    Condition.Unchanged condition = inBody == null ? Writes.unchanged(options) : inBody;
    rest.finish();
    if (doc == null) {
      throw ApiException.badRequest("[doc] of [update] is required");
    }
    if (options.count("retry_on_conflict", 0, Integer.MAX_VALUE) > 0 && condition != null) {
      throw ApiException.badRequest("[if_seq_no] does not go with [retry_on_conflict]");
    }
    if (upsert != null && condition != null) {
      throw ApiException.badRequest("[if_seq_no] does not go with an upsert");
    }
    if (shown.wanted()) {
      caller.require(Access.READ);
    }
    return new Update(Names.requireId(id), routing, doc, upsert, detectNoop, condition, shown);
  }

  private static @Nullable JsonSlice takeObject(Map<String, JsonSlice> members, String key) {
    JsonSlice value = members.remove(key);
    if (value == null || value.isNull()) {
      return null;
    }
    if (!value.isObject()) {
      throw ApiException.malformed("[" + key + "] must be a JSON object");
    }
    return value;
  }

  /**
   * The put that applies it to this very version and to no other. It {@linkplain Write#keeping
   * keeps} that version if nothing would change.
   *
   * @throws ApiException if it cannot follow that version
   */
  Write putAfter(Change read) {
    if (read.action() == Action.TAKEDOWN) {
      throw WriteResult.errorOf(Outcome.Refused.takenDown(id));
    }
    if (read.action() == Action.DELETE) {
      if (upsert == null) {
        throw missing();
      }
      return put(read, upsert.toBytes(), new Condition.Absent());
    }
    Outcome.Refused conflict = put(read, read.body(), condition).conflictWith(read.head());
    if (conflict != null) {
      throw WriteResult.errorOf(conflict);
    }
    byte[] merged = doc.mergedInto(read.body());
    return merged == null && detectNoop
        ? Write.keeping(read)
        : put(
            read, merged == null ? read.body() : merged, Condition.Unchanged.since(read.version()));
  }

  /** Its answer if an alias's filter hides the document, which an upsert must not replace. */
  ApiException refusalIfHidden() {
    return upsert == null ? missing() : WriteResult.conflictBehindFilter(id);
  }

  private ApiException missing() {
    return new ApiException(404, "document_missing_exception", "[" + id + "]: document missing");
  }

  /** About the most heap that merging it into so long a source, and checking the result, take. */
  long workingBytes(int sourceBytes) {
    return WORK_PER_BYTE
        * (sourceBytes + Math.max(doc.length(), upsert == null ? 0 : upsert.length()));
  }

  /** What the answer shows of the resulting source, which is empty for nothing. */
  byte[] shownOf(byte[] source, Mapping mapping) {
    return shown.wanted() ? shown.shownOf(source, mapping) : new byte[0];
  }

  private Write put(Change read, byte[] source, @Nullable Condition demanded) {
    Write put = new Write(Action.PUT, id, 0, source).onCondition(demanded);
    return routing == null ? put.withRoutingOf(read) : put.withRouting(routing);
  }
}
