package quillstone.security;

import static quillstone.security.NodeCredentials.AUTHORITY;
import static quillstone.security.NodeCredentials.CERTIFICATE;
import static quillstone.security.NodeCredentials.KEY;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.X509Certificate;
import java.util.List;
import quillstone.model.cluster.NodeId;
import quillstone.transport.net.LinkSecurity;

/** A node's certificate and key as they were at one moment, and the TLS contexts that show them. */
final class TlsIdentity {
  private static final String TLS = "TLSv1.3";

  final X509Certificate certificate;
  final List<X509Certificate> authorities;

  /** The one that signed the certificate, or else the first. */
  final X509Certificate authority;

  final SslContext acceptedLinks;
  final SslContext dialledLinks;
  final SslContext https;
  private final PrivateKey key;
  private final FormerAuthorities former;

  TlsIdentity(Path folder, NodeId self) throws IOException {
    X509Certificate[] chain = Pem.readCertificates(folder.resolve(CERTIFICATE));
    X509Certificate[] trusted = Pem.readCertificates(folder.resolve(AUTHORITY));
    certificate = chain[0];
    authorities = List.of(trusted);
    authority = authorities.stream().filter(this::isSignedBy).findFirst().orElse(trusted[0]);
    former = FormerAuthorities.in(folder.resolve(CERTIFICATE));
    key = Pem.readKey(folder.resolve(KEY));
    String subject = certificate.getSubjectX500Principal().getName();
    if (!subject.equals(LinkSecurity.subjectOf(self))) {
      throw new IOException(folder + " holds the certificate of " + subject + ", not of " + self);
    }
    acceptedLinks =
        SslContextBuilder.forServer(key, chain)
            .trustManager(trusted)
            .clientAuth(ClientAuth.REQUIRE)
            .protocols(TLS)
            .build();
    // A peer is checked by its name, which is stricter than by its host.
    dialledLinks =
        SslContextBuilder.forClient()
            .keyManager(key, chain)
            .trustManager(trusted)
            .endpointIdentificationAlgorithm(null)
            .protocols(TLS)
            .build();
    https = SslContextBuilder.forServer(key, chain).protocols(TLS, "TLSv1.2").build();
  }

  /**
   * Fails unless this one is the earlier one's successor. A node may see several steps of a change
   * of the authority at once, so any one link between the two will do.
   */
  void requireFitToReplace(TlsIdentity earlier) throws GeneralSecurityException {
    if (!isSignedBy(authority)) {
      throw new GeneralSecurityException(
          "the authority that signed %s is not in %s".formatted(CERTIFICATE, AUTHORITY));
    }
    if (earlier.authorities.stream().noneMatch(this::isSignedBy)
        && authorities.stream().noneMatch(earlier::isSignedBy)
        && !former.has(earlier.authority)) {
      throw new GeneralSecurityException(
          "they may be another cluster's, since they share no authority with those in use. If they are right, put both authorities in %s, or restart the node"
              .formatted(AUTHORITY));
    }
    certificate.checkValidity();
    var signature =
        Signature.getInstance(
            key.getAlgorithm().equals("RSA") ? "SHA256withRSA" : "SHA256withECDSA");
    signature.initSign(key);
    byte[] signed = signature.sign();
    signature.initVerify(certificate.getPublicKey());
    if (!signature.verify(signed)) {
      throw new GeneralSecurityException(KEY + " is not the key of " + CERTIFICATE);
    }
  }

  private boolean isSignedBy(X509Certificate signer) {
    return isSigned(certificate, signer);
  }

  static boolean isSigned(X509Certificate certificate, X509Certificate signer) {
    try {
      certificate.verify(signer.getPublicKey());
      return true;
    } catch (GeneralSecurityException _) {
      return false;
    }
  }
}
