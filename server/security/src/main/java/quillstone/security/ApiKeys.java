package quillstone.security;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.Collection;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quillstone.http.Caller;

/**
 * The keys that a cluster accepts, by hash. A key is 256 random bits, so a fast hash is enough.
 *
 * @param revoked the hashes of all keys that were ever revoked. Format 1 has none
 */
record ApiKeys(int format, List<Entry> keys, List<String> revoked) {
  private static final int FORMAT = 2;
  private static final int FINGERPRINT_DIGITS = 16;
  private static final Pattern HASH = Pattern.compile("[0-9a-f]{64}");
  private static final ObjectMapper JSON =
      new ObjectMapper().enable(DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES);

  static final ApiKeys NONE = new ApiKeys(FORMAT, List.of(), List.of());

  /**
   * @param indices as in {@link Caller}. The file leaves out an empty list
   */
  record Entry(
      String name,
      Scope scope,
      String sha256,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> indices) {}

  static ApiKeys read(Path file) throws IOException {
    try {
      var tree = JSON.readTree(Files.readAllBytes(file));
      int format = tree.path("format").asInt();
      if (format == 1) {
        ((ObjectNode) tree).put("format", FORMAT).putArray("revoked");
      } else if (format != FORMAT) {
        throw new IOException(
            file + " is not in format 1 or " + FORMAT + ", which this release reads");
      }
      tree.path("keys")
          .forEach(
              key -> {
                if (key instanceof ObjectNode fields && !key.has("indices")) {
                  fields.putArray("indices");
                }
              });
      ApiKeys read = JSON.treeToValue(tree, ApiKeys.class);
      if (!read.revoked.stream().allMatch(hash -> hash != null && HASH.matcher(hash).matches())) {
        throw new IOException(file + " is damaged: a revoked key is not given by its SHA-256");
      }
      return read;
    } catch (JacksonException e) {
      throw new IOException(file + " is damaged: " + e.getOriginalMessage(), e);
    }
  }

  static String newSecret() {
    byte[] bits = new byte[32];
    new SecureRandom().nextBytes(bits);
    return HexFormat.of().formatHex(bits);
  }

  byte[] toJson() throws IOException {
    return JSON.writerWithDefaultPrettyPrinter().writeValueAsBytes(this);
  }

  boolean has(String name) {
    return keys.stream().anyMatch(key -> key.name.equals(name));
  }

  ApiKeys with(String name, Scope scope, List<String> indices, String secret) {
    return new ApiKeys(
        format,
        Stream.concat(keys.stream(), Stream.of(new Entry(name, scope, hash(secret), indices)))
            .toList(),
        revoked);
  }

  /** The hashes of the keys that have one of the names. */
  List<String> hashesOf(Collection<String> names) {
    return keys.stream().filter(key -> names.contains(key.name)).map(Entry::sha256).toList();
  }

  ApiKeys revoking(Collection<String> hashes) {
    return new ApiKeys(
        format,
        keys.stream().filter(key -> !hashes.contains(key.sha256)).toList(),
        Stream.concat(revoked.stream(), hashes.stream()).distinct().toList());
  }

  /** By the hash of their keys. */
  Map<String, Caller> callers() {
    Map<String, Caller> byHash = new HashMap<>();
    keys.forEach(
        key ->
            byHash.put(
                key.sha256,
                new Caller(key.name, key.scope.grants(), key.indices, fingerprint(key.sha256))));
    revoked.forEach(byHash::remove);
    return byHash;
  }

  /** The hash of the key in an Authorization header, or null if it has none. */
  static @Nullable String hashIn(String authorization) {
    String secret = secretIn(authorization);
    return secret == null ? null : hash(secret);
  }

  /** What nodes know a revoked key by. It can only shut a key out, so 64 bits are enough. */
  static long fingerprint(String hash) {
    return HexFormat.fromHexDigitsToLong(hash, 0, FINGERPRINT_DIGITS);
  }

  /** Stock clients and browsers can send the key as the password of any user name. */
  private static @Nullable String secretIn(String authorization) {
    int space = authorization.indexOf(' ');
    String value = authorization.substring(space + 1).strip();
    return switch (authorization.substring(0, Math.max(0, space)).toLowerCase(Locale.ROOT)) {
      case "apikey", "bearer" -> value;
      case "basic" -> passwordIn(value);
      default -> null;
    };
  }

  private static @Nullable String passwordIn(String basic) {
    try {
      String pair = new String(Base64.getDecoder().decode(basic), ISO_8859_1);
      return pair.substring(pair.indexOf(':') + 1);
    } catch (IllegalArgumentException _) {
      return null;
    }
  }

  static String hash(String secret) {
    try {
      return HexFormat.of()
          .formatHex(MessageDigest.getInstance("SHA-256").digest(secret.getBytes(UTF_8)));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("this JDK lacks SHA-256", e);
    }
  }
}
