package quillstone.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quillstone.api.RawClient.Reply;
import quillstone.http.AllowedOrigins;
import quillstone.http.Parameters;

class AllowedOriginsTest {
  private static final String GRANT = "access-control-allow-origin";
  private static final String SEARCH = "POST /archive/_search";
  private static final String SITE = "https://a.test";

  @AutoClose private final Served served = Served.ready();

  AllowedOriginsTest() throws IOException {}

  @Test
  void noPageOfAnotherSiteSeesAnAnswerByDefault() throws IOException {
    assertThat(from(SITE, SEARCH).headers()).doesNotContainKey(GRANT);
    assertThat(from(SITE, "OPTIONS /_msearch").headers()).doesNotContainKey(GRANT);
  }

  @Test
  void onlyANamedSiteSeesAnswersAndErrors() throws IOException {
    served.server.showAnswersTo(() -> parse("http://b.test:3000, " + SITE));

    String asked = "Access-Control-Request-Headers: content-type, Quillstone-Same-Origin,*,x-own";

    assertThat(served.client.call("OPTIONS /_msearch", "", "Origin: " + SITE, asked).headers())
        .containsEntry(GRANT, SITE)
        .containsEntry("access-control-allow-headers", "authorization,content-type,x-own")
        .doesNotContainKey("access-control-allow-credentials");
    assertThat(from(SITE, SEARCH).headers()).containsEntry(GRANT, SITE);
    assertThat(from(SITE, SEARCH + "?unknown=1").headers()).containsEntry(GRANT, SITE);
    assertThat(from(SITE + ".c.test", SEARCH).headers()).doesNotContainKey(GRANT);
    assertThat(from("http://b.test", SEARCH).headers()).doesNotContainKey(GRANT);
  }

  @Test
  void aSiteThatMayReadStillChangesNothing() throws IOException {
    served.server.showAnswersTo(() -> parse("*"));

    assertThat(from(SITE, SEARCH).headers()).containsEntry(GRANT, SITE);
    assertThat(from(SITE, "POST /archive/_takedown/1").status()).isEqualTo(403);
    assertThat(from(SITE, "DELETE /archive/_doc/1").status()).isEqualTo(403);
  }

  @ParameterizedTest
  @ValueSource(strings = {"a.test", "https://a.test/", "https://*.test", "/https?:.*/", "null"})
  void whatIsNoOriginIsRefused(String setting) {
    assertThatThrownBy(() -> parse(setting)).hasMessageContaining("not [" + setting + "]");
  }

  private static AllowedOrigins parse(String setting) {
    return AllowedOrigins.of(new Parameters(Map.of(AllowedOrigins.SETTING, setting)));
  }

  private Reply from(String origin, String line) throws IOException {
    return served.client.call(line, "", "Origin: " + origin);
  }
}
