package quillstone.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.bouncycastle.cert.X509CertificateHolder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quillstone.http.Caller;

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

  @Test
  void aKeyThatNoListHasAnyMoreIsRevokedByItsSecret(@TempDir Path folder) throws IOException {
    var keyring = new Keyring(folder);
    keyring.createIfAbsent();
    Path list = folder.resolve(NodeCredentials.API_KEYS);
    List<String> hashes = ApiKeys.read(list).hashesOf(List.of("write"));
    Files.write(list, ApiKeys.NONE.toJson());

    keyring.revokeKeys(List.of("write"));

    assertThat(ApiKeys.read(list).revoked()).isEqualTo(hashes).hasSize(1);
  }

  @Test
  void onlyANodeOnLoopbackIsAlsoCalledLocalhost(@TempDir Path folder) throws IOException {
    var keyring = new Keyring(folder);
    keyring.createIfAbsent();

    for (String host : List.of("127.0.0.1", "192.0.2.1")) {
      keyring.addNode(host, host);
      Path issued = keyring.nodeFolder(host).resolve(NodeCredentials.CERTIFICATE);
      var names = HostNames.in(Pem.read(issued, X509CertificateHolder.class));
      assertThat(names.contains(HostNames.of("localhost"))).isEqualTo(host.equals("127.0.0.1"));
    }
  }

  @Test
  void revocationsOnlyAccumulateAndANameCanBeUsedAgain(@TempDir Path folder) throws IOException {
    var keyring = new Keyring(folder);
    keyring.createIfAbsent();
    keyring.addNode("n1", "a");
    Path list = keyring.nodeFolder("n1").resolve(NodeCredentials.API_KEYS);
    List<String> hashes = ApiKeys.read(list).hashesOf(List.of("read", "write"));

    keyring.revokeKeys(List.of("read"));
    keyring.addKey("read", Scope.READ);
    keyring.revokeKeys(List.of("write"));

    ApiKeys keys = ApiKeys.read(list);
    assertThat(keys.revoked()).isEqualTo(hashes).hasSize(2);
    assertThat(keys.callers().values())
        .extracting(Caller::name)
        .containsExactlyInAnyOrder("read", "takedown", "admin");
  }
}
