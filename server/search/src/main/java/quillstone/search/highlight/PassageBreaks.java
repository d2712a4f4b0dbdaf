package quillstone.search.highlight;

import java.util.Set;
import quillstone.model.search.ProximityRule.Passage;

/**
 * Where the sentences and paragraphs of a text end, for a search within one. In doubt there is no
 * end, since a lawyer would rather read a case too many than miss one.
 */
final class PassageBreaks {
  private static final String CLOSERS = "\"')]\u2019\u201D";
  private static final String FULL_STOPS = "\u3002\uFF01\uFF1F\u0964";
  private static final char PARAGRAPH_SEPARATOR = '\u2029';

  /** No page is so wide, so a longer line was not broken to fit one. */
  private static final int MAX_WRAPPED_CHARS = 132;

  /** Those of titles, parties, courts and citations that a capital letter often follows. */
  private static final Set<String> ABBREVIATIONS =
      Set.of(
          """
          Mr Mrs Ms Dr Prof Hon Rev Sen Rep Gov Gen Col Lt Sgt Capt Jr Sr Esq St Mt Ft Ave \
          Inc Corp Co Ltd Bros Assn Dept Univ Hosp Ins Mfg Mut Nat Natl Intl Am Bd Comm Educ Sch \
          Ct Cir App Dist Div Sup Super Supp Fed Civ Crim Evid Proc Bankr Stat Ann Reg Const Cong \
          Sess Pub Art Sec Ch No Nos Vol Ed Ex Doc Dkt Tr Br Mot Compl Def Pl Pet Resp Op Aff Decl \
          Ala Ariz Ark Cal Colo Conn Del Fla Ga Ill Ind Kan Ky La Md Mass Mich Minn Miss Mo Mont \
          Neb Nev Okla Pa Tenn Tex Va Vt Wash Wis Wyo vs cf Cf al rel seq viz cert supp approx\
          """
              .split(" "));

  private static final int MAX_ABBREVIATION_CHARS = 6;

  private final FieldText text;

  PassageBreaks(FieldText text) {
    this.text = text;
  }

  /** Whether a passage ends between the starts of two words. */
  boolean isAnyBetween(Passage passage, int from, int to) {
    for (int at = from; at < to; at++) {
      if (text.bytes()[at] < 'A'
          && text.bytes()[at] != ' '
          && (endsParagraph(at) || (passage == Passage.SENTENCE && endsSentence(at)))) {
        return true;
      }
    }
    return false;
  }

  private boolean endsParagraph(int at) {
    if (text.charAt(at) != '\n') {
      return text.isBetweenValues(at) || text.charAt(at) == PARAGRAPH_SEPARATOR;
    }
    int next = at + 1;
    while (next < text.length() && text.charAt(next) != '\n' && isSpace(next)) {
      next++;
    }
    if (next == text.length() || text.charAt(next) == '\n') {
      return true;
    }
    int start = at;
    while (start > 0
        && at - start <= MAX_WRAPPED_CHARS
        && text.charAt(start - 1) != '\n'
        && !text.isBetweenValues(start - 1)) {
      start--;
    }
    int last = Math.max(start, at - 1);
    while (last > start && (isSpace(last) || CLOSERS.indexOf(text.charAt(last)) >= 0)) {
      last--;
    }
    return at - start > MAX_WRAPPED_CHARS
        || (next > at + 1 && !isSpace(start) && endsSentence(last));
  }

  private boolean endsSentence(int at) {
    char sign = text.charAt(at);
    if (sign != '.' && sign != '!' && sign != '?') {
      return FULL_STOPS.indexOf(sign) >= 0;
    }
    int end = at + 1;
    while (end < text.length() && CLOSERS.indexOf(text.charAt(end)) >= 0) {
      end++;
    }
    int next = end;
    while (next < text.length() && isSpace(next)) {
      next++;
    }
    return next > end && startsSentence(next) && !(sign == '.' && followsAbbreviation(at));
  }

  private boolean startsSentence(int from) {
    int at = from;
    while (at < text.length() && "\"'([\u2018\u201C\u00BF\u00A1".indexOf(text.charAt(at)) >= 0) {
      at++;
    }
    return at < text.length()
        && Character.isLetter(text.charAt(at))
        && !Character.isLowerCase(text.charAt(at));
  }

  /** A single letter is one too, as in "Roe v. Wade" and "U.S. Steel". */
  private boolean followsAbbreviation(int stop) {
    int start = stop;
    while (start > 0
        && stop - start <= MAX_ABBREVIATION_CHARS
        && Character.isLetter(text.charAt(start - 1))) {
      start--;
    }
    return stop - start == 1 || ABBREVIATIONS.contains(text.substring(start, stop));
  }

  private boolean isSpace(int at) {
    return Character.isWhitespace(text.charAt(at)) || Character.isSpaceChar(text.charAt(at));
  }
}
