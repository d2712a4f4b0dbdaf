package quillstone.cli.bucket;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProxySettingTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          http://s3.records.test:9000 | .records.test       |
          http://s3.records.test      | other, RECORDS.test |
          http://s3.records.test      | *                   |
          http://10.1.2.3             | 10.0.0.0/8          |
          http://[fd00::1]            | 10.0.0.0/8,fd00::/8 |
          http://11.1.2.3             | 10.0.0.0/8,2.3      | plain
          http://s3.myrecords.test    | records.test        | plain
          https://s3.records.test     | ''                  | secure
          """)
  void theEnvironmentIsReadAsCurlReadsIt(URI endpoint, String excluded, String proxy)
      throws IOException {
    var environment =
        Map.of(
            "http_proxy", "plain:3128",
            "HTTPS_PROXY", "http://clerk:secret@secure:3128/",
            "no_proxy", excluded);

    assertThat(ProxySetting.of(endpoint, environment).host()).isEqualTo(proxy);
  }
}
