package quillstone.analysis;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import java.util.List;
import java.util.stream.Collectors;
import java.util.zip.CRC32;
import org.apache.lucene.util.BytesRef;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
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
      assertThat(termsOf(Analysis.FOLDED, spelling)).as(spelling).isEqualTo(terms);
      assertThat(termsOf(Analysis.EARLIER_FOLDED, spelling)).as(spelling).isEqualTo(terms);
    }
  }

  @Test
  void aPatternIsFoldedAndKeepsJustItsOwnWildcards() {
    assertThat(Analyzers.exactForm(FIELD, "O’Né?l\\**")).isEqualTo("o'ne?l\\**");
    assertThat(Analyzers.exactForm(FIELD, "^a＊b？＼")).isEqualTo("^a＊b？＼");
  }

  /** Stored terms would no longer be found. If a library changes this, keep the old one's data. */
  @ParameterizedTest
  @CsvSource({"EARLIER_FOLDED, 341400340", "FOLDED, 1927838794"})
  void noCharacterIsFoldedOtherwiseThanInStoredIndexes(Analysis analysis, long expected) {
    var sum = new CRC32();
    for (int each = 0; each < 0x30000; each++) {
      var terms = new BytesRef(termsOf(analysis, "A" + Character.toString(each) + "b"));
      sum.update(terms.bytes, 0, terms.length);
    }
    assertThat(sum.getValue()).isEqualTo(expected);
  }

  @Test
  void aBrokenWordIsJoinedWhereverTheTokenizersBufferEnds() {
    for (int before = 0; before < 600; before++) {
      String text = " ".repeat(before) + "juris\u00AD  \r\n    diction a\u00AD  b\u00AD ";
      assertThat(termsOf(Analysis.FOLDED, text)).as("%d", before).isEqualTo("jurisdiction a b");
    }
  }

  private static String termsOf(Analysis analysis, String text) {
    List<Analyzers.Token> tokens = Analyzers.tokens(analysis, text, 10);
    long words = tokens.stream().map(Analyzers.Token::offset).distinct().count();
    assertThat(tokens.getLast().position()).isEqualTo(words - 1);
    return tokens.stream().map(Analyzers.Token::term).collect(Collectors.joining(" "));
  }
}
