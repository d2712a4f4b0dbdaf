package quillstone.security;

import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.util.IPAddress;

/** The names by which clients may call a node, as its certificate holds them. */
public final class HostNames {
  private static final Pattern DNS_NAME = Pattern.compile("(\\*\\.)?\\w[\\w.-]{0,252}");

  private HostNames() {}

  /** Fails for anything that no client would match, such as a URL. */
  public static void require(String host) {
    if (!IPAddress.isValid(host) && !DNS_NAME.matcher(host).matches()) {
      throw new IllegalArgumentException(
          "a certificate names a host or an IP address alone, with no https://, port, path or brackets, and not ["
              + host
              + "]");
    }
  }

  static GeneralName of(String host) {
    require(host);
    return IPAddress.isValid(host)
        ? new GeneralName(GeneralName.iPAddress, host)
        : new GeneralName(GeneralName.dNSName, host.toLowerCase(Locale.ROOT));
  }

  /** Earlier releases wrote whatever they were given, and such a name is left out. */
  static List<GeneralName> in(X509CertificateHolder certificate) {
    var names =
        GeneralNames.fromExtensions(certificate.getExtensions(), Extension.subjectAlternativeName);
    return names == null
        ? List.of()
        : Stream.of(names.getNames())
            .filter(
                name ->
                    name.getTagNo() == GeneralName.iPAddress
                        || DNS_NAME.matcher(name.getName().toString()).matches())
            .toList();
  }
}
