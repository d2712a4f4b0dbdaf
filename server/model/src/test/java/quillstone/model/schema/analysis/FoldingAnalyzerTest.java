package quillstone.model.schema.analysis;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import java.util.List;
import java.util.stream.Collectors;
import java.util.zip.CRC32;
import org.apache.lucene.util.BytesRef;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import quillstone.model.schema.Analyzers;
import quillstone.model.schema.Mapping;
import quillstone.model.schema.Mapping.Analysis;

class FoldingAnalyzerTest {
  private static final Mapping.Field FIELD =
      new Mapping.Field("body", "body", Mapping.Type.TEXT, Analysis.FOLDED);

  static List<Arguments> spellings() {
    return List.of(
        arguments(
            "o'connor", "O'Connor|O’Connor|O‘Connor|OʼConnor|O´Connor|O`Connor|O′Connor|O＇Connor"),
        arguments("office", "OFFICE|o\uFB03ce|ｏｆｆｉｃｅ|𝐨𝐟𝐟𝐢𝐜𝐞"),
        arguments("cafe", "café|CAFÉ|cafe\u0301"),
        arguments("strasse", "Straße|STRAẞE"),
        arguments("istanbul", "İstanbul|ıstanbul"),
        arguments("οδοσ", "ΟΔΟΣ|οδός"),
        arguments("circuit", "Cir\u00ADcuit|Cir\u00AD\ncuit|Cir\u00AD\r\ncuit|Cir\u00AD\rcuit"),
        arguments("circuit", "Cir\u200Bcuit|Cir\u200Dcuit|\uFEFFCir\u2060cuit\u200E"),
        arguments("a b", "a\u00AD b|a\u00AD\n\nb|a\u202Fb|a\u00A0b|`a' ‘b’|a \u3164 b"),
        arguments("ภาษา ไทย", "ภาษา\u200Bไทย"),
        arguments("roe", "Roe²"));
  }

  @ParameterizedTest
  @MethodSource("spellings")
  void everySpellingGivesTheSameTerms(String terms, String spellings) {
    for (String spelling : spellings.split("\\|", -1)) {
      assertThat(termsOf(spelling)).as(spelling).isEqualTo(terms);
    }
  }

  @Test
  void aPatternIsFoldedAndKeepsJustItsOwnWildcards() {
    assertThat(Analyzers.exactForm(FIELD, "O’Né?l\\**")).isEqualTo("o'ne?l\\**");
    assertThat(Analyzers.exactForm(FIELD, "^a＊b？＼")).isEqualTo("^a＊b？＼");
  }

  /** Stored terms would no longer be found. If a library changes this, keep the old one's data. */
  @Test
  void noCharacterIsFoldedOtherwiseThanInStoredIndexes() {
    var sum = new CRC32();
    for (int each = 0; each < 0x30000; each++) {
      var terms = new BytesRef(termsOf("A" + Character.toString(each) + "b"));
      sum.update(terms.bytes, 0, terms.length);
    }
    assertThat(sum.getValue()).isEqualTo(341_400_340L);
  }

  private static String termsOf(String text) {
    List<Analyzers.Token> tokens = Analyzers.tokens(Analysis.FOLDED, text, 10);
    assertThat(tokens.getLast().position()).isEqualTo(tokens.size() - 1);
    return tokens.stream().map(Analyzers.Token::term).collect(Collectors.joining(" "));
  }
}
