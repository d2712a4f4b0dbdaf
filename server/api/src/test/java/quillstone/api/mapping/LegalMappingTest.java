package quillstone.api.mapping;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quillstone.model.schema.Analyzers;
import quillstone.model.schema.Analyzers.Token;
import quillstone.model.schema.Mapping;

/** In the mapping that ships for legal text, each spelling of a citation finds every other. */
class LegalMappingTest {
  private final Mapping.Field body;

  LegalMappingTest() throws IOException {
    Path file = Path.of(System.getProperty("quillstone.home"), "docs/legal-mapping.json");
    body = requireNonNull(MappingJson.parse(Files.readAllBytes(file)).field("body"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ':',
      textBlock =
          """
          347 u s 483: 347 U.S. 483|347 U. S. 483|347 US 483|347 u.s. 483
          42 u s c 1983: 42 U.S.C. § 1983|42 U. S. C. §1983|42 USC 1983
          29 c f r 1630.2: 29 C.F.R. § 1630.2|29 CFR §1630.2|29 C. F. R. 1630.2
          74 s ct 686: 74 S.Ct. 686|74 S. Ct. 686|74 SCt 686
          98 f supp 2d 797: 98 F.Supp.2d 797|98 F. Supp. 2d 797
          5 f 3d 12: 5 F.3d 12|5 F. 3d 12|5 F3d 12
          """)
  void theSpellingsAreOnePhrase(String terms, String spellings) {
    for (String spelling : spellings.split("\\|", -1)) {
      List<Token> indexed = Analyzers.tokens(Analyzers.of(body), spelling, 100);

      assertThat(indexed).as(spelling).map(Token::term).containsExactly(terms.split(" ", -1));
      assertThat(indexed.getLast().position()).isEqualTo(indexed.size() - 1);
    }
  }

  @Test
  void thePronounStaysAWordAndMayBeTypedForTheReporter() {
    assertThat(Analyzers.tokens(Analyzers.of(body), "before us", 9))
        .map(Token::term)
        .containsExactly("before", "us");
    assertThat(Analyzers.tokens(Analyzers.ofQueries(body), "us", 9))
        .map(Token::term)
        .containsExactlyInAnyOrder("us", "u", "s");
    assertThat(body.stacks()).as("phrases of common words stay quick").isFalse();
  }
}
