package quillstone.security;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quillstone.http.Authenticator;
import quillstone.http.Caller;

/** The keys that a cluster accepts, by hash. A key is 256 random bits, so a fast hash is enough. */
record ApiKeys(int format, List<Entry> keys) {
  private static final int FORMAT = 1;
  private static final ObjectMapper JSON = new ObjectMapper();

  static final ApiKeys NONE = new ApiKeys(FORMAT, List.of());

  record Entry(String name, Scope scope, String sha256) {}

  static ApiKeys read(Path file) throws IOException {
    try {
      var tree = JSON.readTree(Files.readAllBytes(file));
      if (tree.path("format").asInt() != FORMAT) {
        throw new IOException(file + " is not in format " + FORMAT + ", which this release reads");
      }
      return JSON.treeToValue(tree, ApiKeys.class);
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

  ApiKeys with(String name, Scope scope, String secret) {
    return new ApiKeys(
        format,
        Stream.concat(keys.stream(), Stream.of(new Entry(name, scope, hash(secret)))).toList());
  }

  ApiKeys without(String name) {
    return new ApiKeys(format, keys.stream().filter(key -> !key.name.equals(name)).toList());
  }

  Authenticator authenticator() {
    Map<String, Caller> byHash = new HashMap<>();
    keys.forEach(key -> byHash.put(key.sha256, new Caller(key.name, key.scope.grants())));
    return authorization -> {
      String secret = authorization == null ? null : secretIn(authorization);
      return secret == null ? null : byHash.get(hash(secret));
    };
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

  private static String hash(String secret) {
    try {
      return HexFormat.of()
          .formatHex(MessageDigest.getInstance("SHA-256").digest(secret.getBytes(UTF_8)));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("this JDK lacks SHA-256", e);
    }
  }
}
