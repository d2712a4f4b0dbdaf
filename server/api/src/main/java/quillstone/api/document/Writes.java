package quillstone.api.document;

import java.time.Instant;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import quillstone.analysis.InvalidValueException;
import quillstone.api.index.Index;
import quillstone.api.input.Names;
import quillstone.api.mapping.PutValidator;
import quillstone.http.ApiException;
import quillstone.http.Caller;
import quillstone.http.Values;
import quillstone.model.document.Action;
import quillstone.model.document.Condition;
import quillstone.model.document.Write;
import quillstone.model.runtime.HeapAccount;
import quillstone.model.schema.DocumentRoom;

/** Builds valid writes, from a URL's parameters and from a bulk's action lines alike. */
final class Writes {
  static final int DOCUMENT_BYTES =
      (int) Math.min(32 << 20, HeapAccount.processBytes() / DocumentRoom.HEAP_PER_SOURCE_BYTE);

  /** OpenSearch's value for an {@code if_seq_no} that is not set. */
  private static final long NO_SEQ_NO = -2;

  private final PutValidator validator;

  Writes(Index index) {
    this.validator = index.puts().get();
  }

  /** A put, under a new random id if none is given. */
  Write put(@Nullable String id, Values options, byte[] source) {
    String checkedId = id == null ? UUID.randomUUID().toString() : Names.requireId(id);
    Write write = withOptions(Action.PUT, checkedId, options, source);
    if (id == null && write.isConditional()) {
      throw ApiException.badRequest("[if_seq_no] needs an id");
    }
    return checked(write);
  }

  /**
   * The write, which may have been made for another index, unless its document does not fit this
   * one.
   */
  Write checked(Write write) {
    if (write.body().length > DOCUMENT_BYTES) {
      throw ApiException.tooLarge("a document", DOCUMENT_BYTES);
    }
    return validator.check(write);
  }

  /** A put that must not replace a document. A new random id needs no condition for that. */
  Write create(@Nullable String id, Values options, byte[] source) {
    Write write = put(id, options, source);
    if (id != null && !write.isPlain()) {
      throw ApiException.badRequest("[create] takes no [version] or [if_seq_no]: use [index]");
    }
    return id == null ? write : write.onCondition(new Condition.Absent());
  }

  static Write delete(@Nullable String id, Values options) {
    return withOptions(Action.DELETE, Names.requireId(id), options, new byte[0]);
  }

  /** A takedown, whose body is its receipt. */
  static Write takedown(@Nullable String id, Values options, Caller caller) {
    WriteOptions.requireAbsent(
        options, List.of("version", "version_type", "if_seq_no", "if_primary_term"));
    try {
      return new Receipt(Instant.now(), options.text("reason", ""), caller.name(), null)
          .takedown(Names.requireId(id));
    } catch (InvalidValueException e) {
      throw ApiException.badRequest(String.valueOf(e.getMessage()));
    }
  }

  /** What {@code if_seq_no} and {@code if_primary_term} demand, if they are given. */
  static Condition.@Nullable Unchanged unchanged(Values options) {
    long seqNo = options.number("if_seq_no", NO_SEQ_NO, NO_SEQ_NO, Long.MAX_VALUE);
    long primaryTerm = options.number("if_primary_term", 0, 0, Long.MAX_VALUE);
    if ((seqNo < 0) != (primaryTerm == 0)) {
      throw ApiException.badRequest("[if_seq_no] and an [if_primary_term] above 0 go together");
    }
    return seqNo < 0 ? null : new Condition.Unchanged(seqNo, primaryTerm);
  }

  private static Write withOptions(Action action, String id, Values options, byte[] body) {
    String type =
        options.choice("version_type", "internal", "external", "external_gt", "external_gte");
    boolean external = !type.equals("internal");
    long version = options.number("version", 0, 1, Long.MAX_VALUE);
    if (external != (version != 0)) {
      throw ApiException.badRequest("[version] and [version_type=external] go together");
    }
    Condition unchanged = unchanged(options);
    if (external && unchanged != null) {
      throw ApiException.badRequest("[if_seq_no] does not go with [version]");
    }
    return new Write(action, id, version, body)
        .withRouting(WriteOptions.routing(options, null))
        .onCondition(type.equals("external_gte") ? new Condition.NotNewer() : unchanged);
  }
}
