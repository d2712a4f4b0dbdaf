package quillstone.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KeyringTest {
  @Test
  void secretsAreKeptWhenTheCertificateHasBeenMovedAway(@TempDir Path folder) throws IOException {
    var keyring = new Keyring(folder);
    keyring.createIfAbsent();
    String authority = Files.readString(folder.resolve("ca.key"));
    String admin = Files.readString(keyring.keyFile("admin"));
    Files.delete(keyring.authorityCertificate());

    assertThatThrownBy(keyring::createIfAbsent).hasMessageContaining("put it back");

    assertThat(folder.resolve("ca.key")).hasContent(authority);
    assertThat(keyring.keyFile("admin")).hasContent(admin);
  }
}
