package quillstone.security;

import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertPathValidator;
import java.security.cert.CertificateFactory;
import java.security.cert.PKIXParameters;
import java.security.cert.TrustAnchor;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quillstone.model.cluster.NodeId;

class WatchedCertificateTest {
  private static final NodeId NODE = new NodeId("n1");

  @TempDir Path folder;
  private Keyring keyring;
  private WatchedCertificate watched;
  private X509Certificate first;

  @BeforeEach
  void start() throws IOException {
    keyring = keyring("ours");
    copy(keyring, "ca.pem", "node.pem", "node.key");
    watched = new WatchedCertificate(folder, NODE);
    first = watched.served().certificate;
  }

  @Test
  void aRenewalIsTakenUpOnlyOnceItsKeyHasComeToo() throws Exception {
    X509Certificate formerAuthority = watched.served().authority;
    keyring.renew();

    copy(keyring, "ca.pem", "node.pem");
    assertThat(served()).isEqualTo(first);
    copy(keyring, "node.key");

    assertThat(served()).isNotEqualTo(first);
    assertThat(served().getSubjectAlternativeNames())
        .containsExactlyElementsOf(first.getSubjectAlternativeNames());
    assertThat(watched.served().authority).isNotEqualTo(formerAuthority);
    requireTrust(formerAuthority, served());
    requireTrust(watched.served().authority, first);
  }

  @Test
  void anotherAuthorityTakesOverInThreeStepsInEachOfWhichLinksHold() throws Exception {
    Path ours = folder.resolve("ours");
    Path next = folder.resolve("next");
    new Keyring(next).createIfAbsent();
    TlsIdentity before = watched.served();

    Files.writeString(
        folder.resolve("ca.pem"),
        Files.readString(ours.resolve("ca.pem")) + Files.readString(next.resolve("ca.pem")));
    TlsIdentity trustingBoth = reread();
    for (String name : List.of("ca.pem", "ca.key")) {
      Files.write(ours.resolve(name), Files.readAllBytes(next.resolve(name)));
    }
    keyring.renew();
    copy(keyring, "node.pem", "node.key");
    TlsIdentity signedAnew = reread();
    copy(keyring, "ca.pem");
    TlsIdentity after = reread();

    assertThat(link(before, trustingBoth)).isTrue();
    assertThat(link(trustingBoth, signedAnew)).isTrue();
    assertThat(link(signedAnew, trustingBoth)).isTrue();
    assertThat(link(after, signedAnew)).isTrue();
    assertThat(link(trustingBoth, after)).isFalse();
  }

  @ParameterizedTest(name = "{0} steps")
  @ValueSource(ints = {2, 3})
  void aNodeThatSeesSeveralStepsAtOnceEndsOnTheNewAuthority(int steps) throws Exception {
    Path ours = folder.resolve("ours");
    Path next = folder.resolve("next");
    new Keyring(next).createIfAbsent();
    Files.write(folder.resolve("ca.pem"), Files.readAllBytes(next.resolve("ca.pem")), APPEND);
    for (String name : List.of("ca.pem", "ca.key")) {
      Files.write(ours.resolve(name), Files.readAllBytes(next.resolve(name)));
    }
    keyring.renew();
    keyring.renew();
    copy(keyring, "node.pem", "node.key");
    if (steps == 3) {
      copy(keyring, "ca.pem");
    }

    requireTrust(Pem.readCertificates(next.resolve("ca.pem"))[0], served());
  }

  @Test
  void filesThatStayRefusedAreAFaultUntilTheyAreMended() throws IOException {
    copy(keyring("theirs"), "ca.pem", "node.pem", "node.key");
    watched.reread();
    assertThat(watched.faultAt(Instant.now())).isEmpty();
    watched.reread();
    assertThat(watched.faultAt(Instant.now()).orElseThrow()).contains("another cluster's");

    copy(keyring, "ca.pem", "node.pem", "node.key");
    watched.reread();

    assertThat(watched.faultAt(Instant.now())).isEmpty();
  }

  /** Whether a handshake succeeds at both ends. */
  private static boolean link(TlsIdentity caller, TlsIdentity listener) {
    SslHandler dialled = caller.dialledLinks.newHandler(ByteBufAllocator.DEFAULT);
    SslHandler accepted = listener.acceptedLinks.newHandler(ByteBufAllocator.DEFAULT);
    var one = new EmbeddedChannel(dialled);
    var other = new EmbeddedChannel(accepted);
    while (!one.outboundMessages().isEmpty()) {
      pass(one, other);
      pass(other, one);
    }
    return dialled.handshakeFuture().isSuccess() && accepted.handshakeFuture().isSuccess();
  }

  private static void pass(EmbeddedChannel from, EmbeddedChannel to) {
    for (Object bytes = from.readOutbound(); bytes != null; bytes = from.readOutbound()) {
      to.pipeline().fireChannelRead(bytes).fireChannelReadComplete();
      to.runPendingTasks();
    }
  }

  private static void requireTrust(X509Certificate authority, X509Certificate node)
      throws Exception {
    var rules = new PKIXParameters(Set.of(new TrustAnchor(authority, null)));
    rules.setRevocationEnabled(false);
    CertPathValidator.getInstance("PKIX")
        .validate(CertificateFactory.getInstance("X.509").generateCertPath(List.of(node)), rules);
  }

  @Test
  void aCertificateOutsideItsDatesIsNamedWithWhatToDo() {
    assertThat(watched.faultAt(Instant.now())).isEmpty();
    assertThat(watched.faultAt(first.getNotAfter().toInstant().plusSeconds(1)).orElseThrow())
        .contains("node's", "expired", "--renew");
    assertThat(watched.faultAt(Instant.EPOCH).orElseThrow()).contains("clock");
  }

  @Test
  void aFileThatIsHalfCopiedOrGoneChangesNothing() throws IOException {
    Path file = folder.resolve("node.pem");
    Files.writeString(file, Files.readString(file).substring(0, 200));
    assertThat(served()).isEqualTo(first);
    Files.delete(file);
    assertThat(served()).isEqualTo(first);
  }

  @Test
  void norDoTheFilesOfAnotherClusterOrNode() throws IOException {
    copy(keyring("theirs"), "ca.pem", "node.pem", "node.key");
    assertThat(served()).isEqualTo(first);
    copy(keyring, "ca.pem");
    assertThat(served()).isEqualTo(first);

    keyring.addNode("n2", "search-02");
    copyFrom(keyring.nodeFolder("n2"), "node.pem", "node.key");
    assertThat(served()).isEqualTo(first);
  }

  private X509Certificate served() {
    return reread().certificate;
  }

  private TlsIdentity reread() {
    watched.reread();
    return watched.served();
  }

  private Keyring keyring(String name) throws IOException {
    var made = new Keyring(folder.resolve(name));
    made.createIfAbsent();
    made.addNode("n1", "search-01");
    return made;
  }

  private void copy(Keyring from, String... names) throws IOException {
    copyFrom(from.nodeFolder("n1"), names);
  }

  private void copyFrom(Path from, String... names) throws IOException {
    for (String name : names) {
      Files.write(folder.resolve(name), Files.readAllBytes(from.resolve(name)));
    }
  }
}
