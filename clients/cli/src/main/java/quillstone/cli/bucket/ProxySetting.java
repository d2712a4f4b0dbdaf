package quillstone.cli.bucket;

import io.netty.handler.ipfilter.IpFilterRuleType;
import io.netty.handler.ipfilter.IpSubnetFilterRule;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import software.amazon.awssdk.http.apache5.ProxyConfiguration;

/**
 * Reads the environment's proxy as curl does. The library would take {@code http_proxy} for any
 * endpoint, and a domain in {@code no_proxy} for none of its hosts.
 */
final class ProxySetting {
  private ProxySetting() {}

  static ProxyConfiguration of(URI endpoint, Map<String, String> environment) throws IOException {
    var setting = ProxyConfiguration.builder().useEnvironmentVariableValues(false);
    String variable = endpoint.getScheme() + "_proxy";
    String proxy = valueOf(variable, environment);
    String host = endpoint.getHost().toLowerCase(Locale.ROOT).replaceAll("[\\[\\]]|\\.$", "");
    if (proxy.isEmpty()
        || Stream.of(valueOf("no_proxy", environment).toLowerCase(Locale.ROOT).split("[,\\s]+"))
            .anyMatch(entry -> covers(entry, host))) {
      return setting.build();
    }
    try {
      URI url = URI.create(proxy.contains("://") ? proxy : "http://" + proxy);
      if (url.getUserInfo() != null) {
        String[] user = url.getUserInfo().split(":", 2);
        setting.username(user[0]).password(user.length > 1 ? user[1] : "");
      }
      return setting
          .endpoint(
              URI.create(url.getScheme() + "://" + url.getRawAuthority().replaceAll(".*@", "")))
          .build();
    } catch (RuntimeException _) {
      // Its message would repeat any password.
      throw new IOException(variable + " must be like http://host:port");
    }
  }

  private static String valueOf(String name, Map<String, String> environment) {
    return environment
        .getOrDefault(name, environment.getOrDefault(name.toUpperCase(Locale.ROOT), ""))
        .strip();
  }

  private static boolean covers(String entry, String host) {
    String[] range = entry.split("/", 2);
    InetAddress address = NetUtil.createInetAddressFromIpAddressString(host);
    InetAddress first = NetUtil.createInetAddressFromIpAddressString(range[0]);
    if (address != null && first != null) {
      int bits = first.getAddress().length * Byte.SIZE;
      if (range.length > 1 && range[1].matches("[0-9]{1,3}")) {
        bits = Math.min(bits, Integer.parseInt(range[1]));
      }
      return new IpSubnetFilterRule(first, bits, IpFilterRuleType.ACCEPT)
          .matches(new InetSocketAddress(address, 0));
    }
    String domain = entry.replaceAll("^\\*?\\.|\\.$|:[0-9]+$", "");
    return entry.equals("*")
        || host.equals(domain)
        || (address == null && host.endsWith("." + domain));
  }
}
