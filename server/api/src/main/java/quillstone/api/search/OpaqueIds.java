package quillstone.api.search;

import java.util.Base64;
import quillstone.http.ApiException;
import quillstone.model.wire.Codec;
import quillstone.model.wire.MalformedException;

/** The text of the ids that a client is given only to send them back. */
final class OpaqueIds {
  private OpaqueIds() {}

  static <T> String write(Codec<T> codec, T id) {
    return Base64.getUrlEncoder().withoutPadding().encodeToString(codec.encode(id));
  }

  static <T> T read(Codec<T> codec, String text, String name) {
    try {
      return codec.decode(Base64.getUrlDecoder().decode(text));
    } catch (IllegalArgumentException | MalformedException _) {
      throw ApiException.badRequest("the [" + name + "] is damaged: send it back unchanged");
    }
  }
}
