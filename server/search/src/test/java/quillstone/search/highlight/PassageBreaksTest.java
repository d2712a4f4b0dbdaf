package quillstone.search.highlight;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quillstone.model.search.ProximityRule.Passage;

class PassageBreaksTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "Smith v. Acme Corp. Holdings",
        "SMITH v. ACME CORP. HOLDINGS",
        "MR. JUSTICE LAMAR",
        "SCHIAVO EX REL. SCHINDLER ET AL. AND OTHERS",
        "Messrs. Day and Howe",
        "Southern Ry. Company",
        "ERIE RY. COMPANY",
        "Wm. Wrigley and Pfc. Watt",
        "pt. II of it",
        "64 Harv. L. Rev. 1",
        "23 Cleve. St. L. Rev. 8",
        "1 Ops. Atty. Gen. 314",
        "Torina, Sol. Gen., and others",
        "Matsushita Elec. Indus. Co. v. Epstein",
        "NORF. SOUTH. R. CO.",
        "Ch\u00E2t. A. Lafite"
      })
  void noSentenceEndsAtAnAbbreviation(String text) {
    assertThat(hasEnd(text)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Smith left. Holdings were sold",
        "SMITH LEFT. HOLDINGS WERE SOLD",
        "He moved to Texas. Jones stayed",
        "She said no. Jones agreed",
        "It is art. Jones agreed",
        "They asked why. Jones knew",
        "He was held by the INS. The court freed him",
        "It went to the NLRB. Jones lost",
        "It came on the 5th. Jones left",
        "It was 43 km. Jones walked",
        "He drove at 70 mph. The rest walked",
        "See paragraph Lb. Elements. None",
        "So says the Act. Id., at 5",
        "So says the Act. Mr. Jones agrees",
        "It left the Senate. U.S. officials agreed",
        "Он ушёл. Иван остался"
      })
  void oneEndsAtAnyOtherWord(String text) {
    assertThat(hasEnd(text)).isTrue();
  }

  private static boolean hasEnd(String value) {
    var text = new FieldText();
    text.addValue(value);
    return new PassageBreaks(text).isAnyBetween(Passage.SENTENCE, 0, text.length());
  }
}
