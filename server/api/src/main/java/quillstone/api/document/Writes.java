package quillstone.api.document;

import java.time.Instant;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import quillstone.api.index.Index;
import quillstone.api.input.Names;
import quillstone.api.mapping.PutValidator;
import quillstone.http.ApiException;
import quillstone.http.Caller;
import quillstone.http.Values;
import quillstone.model.document.Action;
import quillstone.model.document.Write;
import quillstone.model.schema.DocumentRoom;
import quillstone.model.schema.InvalidValueException;

/** Builds valid writes, from a URL's parameters and from a bulk's action lines alike. */
final class Writes {
  static final int DOCUMENT_BYTES =
      (int)
          Math.min(32 << 20, Runtime.getRuntime().maxMemory() / DocumentRoom.HEAP_PER_SOURCE_BYTE);

  private final PutValidator validator;

  Writes(Index index) {
    this.validator = index.puts().get();
  }

  /** A put, under a new random id if none is given. */
  Write put(@Nullable String id, Values options, byte[] source) {
    if (source.length > DOCUMENT_BYTES) {
      throw ApiException.tooLarge("a document", DOCUMENT_BYTES);
    }
    String checkedId = id == null ? UUID.randomUUID().toString() : Names.requireId(id);
    long version = externalVersion(options);
    return checked(new Write(Action.PUT, checkedId, version, source));
  }

  /**
   * The write, which may have been made for another index, unless its document does not fit this
   * one.
   */
  Write checked(Write write) {
    return validator.check(write);
  }

  /** A put that must not replace a document, which we can promise only of a new random id. */
  Write create(@Nullable String id, Values options, byte[] source) {
    if (id != null) {
      throw ApiException.badRequest("[create] with an id is not supported: use [index]");
    }
    return put(null, options, source);
  }

  static Write delete(@Nullable String id, Values options) {
    return new Write(Action.DELETE, Names.requireId(id), externalVersion(options), new byte[0]);
  }

  /** A takedown, whose body is its receipt. */
  static Write takedown(@Nullable String id, Values options, Caller caller) {
    WriteOptions.requireAbsent(options, List.of("version", "version_type"));
    try {
      return new Receipt(Instant.now(), options.text("reason", ""), caller.name(), null)
          .takedown(Names.requireId(id));
    } catch (InvalidValueException e) {
      throw ApiException.badRequest(String.valueOf(e.getMessage()));
    }
  }

  private static long externalVersion(Values options) {
    boolean external =
        !options.choice("version_type", "internal", "external", "external_gt").equals("internal");
    long version = options.number("version", 0, 1, Long.MAX_VALUE);
    if (external != (version != 0)) {
      throw ApiException.badRequest("[version] and [version_type=external] go together");
    }
    return version;
  }
}
