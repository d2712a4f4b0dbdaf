package quillstone.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TimeoutScanTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {'timeout':'10ms'}                                   | 10
          { 'size' : 1 , 'timeout' : '2s' , 'from' : 3 }       | 2000
          {'query':{'match':{'a':'}\\'\\\\'}},'timeout':-1}    | 300000
          {'query':{'term':{'timeout':'10ms'}}}                | 250
          {'_source':'timeout','sort':['timeout','10ms']}      | 250
          {'timeout':null}                                     | 250
          {} {'timeout':'10ms'} {} {'timeout':'20ms'}          | 20
          {} {'timeout':'10ms'} {} {}                          | 250
          {} {} {} {'timeout':'1s'}                            | 1000
          """)
  void onlyASearchsOwnTimeoutCounts(String body, long millis) {
    var scan = new TimeoutScan();
    for (byte each : body.replace('\'', '"').getBytes(UTF_8)) {
      scan.add(new byte[] {each});
    }

    assertThat(scan.longest(Duration.ofMillis(250))).isEqualTo(Duration.ofMillis(millis));
  }
}
