package quillstone.security;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.Date;
import java.util.UUID;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x500.X500NameBuilder;
import org.bouncycastle.asn1.x500.style.BCStyle;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** A cluster's certificate authority, on P-256 keys. */
final class Authority {
  /**
   * Certificates are valid this long before and after their making, so no skewed clock splits a
   * cluster.
   */
  private static final Duration VALIDITY = Duration.ofDays(3_650);

  /** A certificate and its private key. */
  record Identity(X509CertificateHolder certificate, PrivateKey key) {
    byte[] certificatePem() throws IOException {
      return Pem.encode(certificate);
    }

    byte[] keyPem() throws IOException {
      return Pem.encode(new JcaPKCS8Generator(key, null));
    }
  }

  private final Identity own;

  private Authority(Identity own) {
    this.own = own;
  }

  static Authority create() throws IOException {
    return of(named("Quillstone cluster " + UUID.randomUUID()), newKeys(), newSerial());
  }

  /**
   * With the same name, key and serial number, so that either certificate vouches for what the
   * other has issued.
   */
  Authority renewed() throws IOException {
    var known = new JcaPEMKeyConverter().getPublicKey(own.certificate.getSubjectPublicKeyInfo());
    return of(
        own.certificate.getSubject(),
        new KeyPair(known, own.key),
        own.certificate.getSerialNumber());
  }

  private static Authority of(X500Name name, KeyPair keys, BigInteger serial) throws IOException {
    var certificate =
        begin(name, name, keys, serial)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
    return new Authority(new Identity(sign(certificate, keys.getPrivate()), keys.getPrivate()));
  }

  static Authority read(Path certificate, Path key) throws IOException {
    return new Authority(
        new Identity(Pem.read(certificate, X509CertificateHolder.class), Pem.readKey(key)));
  }

  Identity own() {
    return own;
  }

  /** An identity that names the node to its peers, and the hosts to clients. */
  Identity issue(String node, Collection<GeneralName> hosts) throws IOException {
    KeyPair keys = newKeys();
    var uses = new KeyPurposeId[] {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
    var certificate =
        begin(own.certificate.getSubject(), named(node), keys, newSerial())
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
            .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(uses))
            .addExtension(
                Extension.subjectAlternativeName,
                false,
                new GeneralNames(hosts.toArray(GeneralName[]::new)))
            .addExtension(
                Extension.authorityKeyIdentifier,
                false,
                extensions().createAuthorityKeyIdentifier(own.certificate));
    return new Identity(sign(certificate, own.key), keys.getPrivate());
  }

  @SuppressWarnings("JavaUtilDate") // The builder takes nothing else.
  private static X509v3CertificateBuilder begin(
      X500Name issuer, X500Name subject, KeyPair keys, BigInteger serial) throws IOException {
    Instant now = Instant.now();
    return new JcaX509v3CertificateBuilder(
            issuer,
            serial,
            Date.from(now.minus(VALIDITY)),
            Date.from(now.plus(VALIDITY)),
            subject,
            keys.getPublic())
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            extensions().createSubjectKeyIdentifier(keys.getPublic()));
  }

  private static X509CertificateHolder sign(X509v3CertificateBuilder certificate, PrivateKey key)
      throws IOException {
    try {
      return certificate.build(new JcaContentSignerBuilder("SHA256withECDSA").build(key));
    } catch (OperatorCreationException e) {
      throw new IOException("cannot sign with the authority's key: " + e.getMessage(), e);
    }
  }

  private static BigInteger newSerial() {
    return new BigInteger(127, new SecureRandom());
  }

  private static X500Name named(String name) {
    return new X500NameBuilder().addRDN(BCStyle.CN, name).build();
  }

  private static KeyPair newKeys() {
    try {
      var generator = KeyPairGenerator.getInstance("EC");
      generator.initialize(256);
      return generator.generateKeyPair();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("this JDK lacks P-256", e);
    }
  }

  private static JcaX509ExtensionUtils extensions() {
    try {
      return new JcaX509ExtensionUtils();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("this JDK lacks SHA-1", e);
    }
  }
}
