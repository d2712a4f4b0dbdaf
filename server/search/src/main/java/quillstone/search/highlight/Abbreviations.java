package quillstone.search.highlight;

import static java.util.stream.Collectors.toUnmodifiableSet;

import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Tells whether a full stop before a capital ends an abbreviation. No list holds all that lawyers
 * cite, so it also goes by a word's shape and by the word after it. The journal's {@code
 * sentence-ends.md} has what each sign is worth on real text.
 */
final class Abbreviations {
  /** One more than any word that counts here. */
  static final int MAX_WORD_CHARS = 9;

  /** Those of titles, parties, courts and citations that a capital letter often follows. */
  private static final Set<String> USUAL =
      setOf(
          """
          Mr Mrs Ms Messrs Dr Prof Hon Rev Sen Rep Gov Gen Col Lt Sgt Capt Maj Adm Atty Asst Pres \
          Supt Jr Sr Esq Geo Edw Jas Chas Thos St Mt Ft Ave Rd Ry Wm Ld So Sp Eq Cr Bl Pt \
          Inc Corp Co Ltd Bros Assn Assoc Dept Govt Univ Hosp Ins Mfg Mut Nat Natl Intl Am Bd Comm \
          Educ Sch Admin Constr Elec Indus Inst Pac Sav Serv Servs Soc Tel Transp Treas \
          Ct Cir App Dist Div Sup Super Supp Fed Civ Crim Evid Proc Bankr Stat Stats Ann Reg Const \
          Cong Sess Pub Reorg Art Sec Ch Chap Tit No Nos Vol Ed Ex Exh Doc Dkt Tr Br Mot Compl Def \
          Pl Pet Resp Op Aff Decl Rec \
          Ala Ariz Ark Cal Colo Conn Del Fla Ga Ill Ind Kan Ky La Md Mass Mich Minn Miss Mo Mont \
          Neb Nev Okla Pa Tenn Tex Va Vt Wash Wis Wyo \
          vs cf Cf al rel seq viz cert supp approx tit vol pt ch cl\
          """);

  private static final Set<String> IN_CAPITALS =
      USUAL.stream().map(word -> word.toUpperCase(Locale.ROOT)).collect(toUnmodifiableSet());

  /** Inside a sentence these have no capital, or else begin a name. */
  private static final Set<String> OPENERS =
      setOf(
          """
          A After All Also Although An And Another Any As At Because Both But By Cf Dr Each Even \
          For From He Her Here His However Ibid Id If In It Its Mr Mrs Ms Nor Not On One Our See \
          She Since Some Such That The Their Then There These They This Those Thus To Under We \
          What When Where Whether Which While With Yet You\
          """);

  /** In capitals such a word is as a rule a name, as "NLRB" is. */
  private static final Pattern WITHOUT_VOWEL =
      Pattern.compile("[B-Z&&[^EIOU]][b-z&&[^eiou]]+|[b-z&&[^eiouy]]+");

  /** Two letters are as often a unit, a label or a word, so only the list speaks for them. */
  private static final int MIN_CUT_CHARS = 3;

  private static final int MAX_CUT_CHARS = 6;

  private Abbreviations() {}

  /**
   * @param word the letters before the stop
   * @param next those of the next word
   * @param nextIsCut whether that has a stop of its own, and is not the start of one such as "U.S."
   */
  static boolean isOne(String word, String next, boolean nextIsCut) {
    if (word.length() == 1 || USUAL.contains(word)) {
      return true;
    }
    if (word.isEmpty() || (OPENERS.contains(next) && !(nextIsCut && next.length() == 1))) {
      return false;
    }
    // They come in rows, as in "Harv. L. Rev.", and few sentences have one word.
    boolean inRow =
        nextIsCut
            && next.length() <= MAX_CUT_CHARS
            && word.length() <= MAX_CUT_CHARS
            && Character.isUpperCase(word.charAt(0));
    return IN_CAPITALS.contains(word)
        || (word.length() >= MIN_CUT_CHARS && (inRow || WITHOUT_VOWEL.matcher(word).matches()));
  }

  private static Set<String> setOf(String words) {
    return Stream.of(words.split(" ", -1)).collect(toUnmodifiableSet());
  }
}
