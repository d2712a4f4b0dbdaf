package quillstone.bench.workload;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import quillstone.bench.workload.Clause.Match;
import quillstone.bench.workload.Clause.Occur;

/** Reads queries such as {@code +habeas "due process" -tax}, one to a line. */
public final class QueryLines {
  private static final Pattern CLAUSE = Pattern.compile("([+-]?)(?:\"([^\"]*)\"|(\\S+))");
  private static final Pattern OTHER_SYNTAX = Pattern.compile("[*?~()]");
  private static final int LONG_BOOLEAN_WORDS = 6;

  private QueryLines() {}

  /** Empty for a line that asks for nothing, or uses wildcards, slop, fuzziness or brackets. */
  public static Optional<TextQuery> parse(String line, TextCorpus corpus) {
    var clauses = new ArrayList<Clause>();
    for (MatchResult part : CLAUSE.matcher(line).results().toList()) {
      List<Clause.Word> words = corpus.words(part.group());
      Occur occur =
          switch (part.group(1)) {
            case "+" -> Occur.MUST;
            case "-" -> Occur.MUST_NOT;
            default -> Occur.SHOULD;
          };
      if (!words.isEmpty()) {
        clauses.add(new Clause(occur, words.size() > 1 ? Match.PHRASE : Match.ANY, words));
      }
    }
    if (OTHER_SYNTAX.matcher(line).find()
        || clauses.stream().allMatch(clause -> clause.occur() == Occur.MUST_NOT)) {
      return Optional.empty();
    }
    return Optional.of(classified(clauses));
  }

  private static TextQuery classified(List<Clause> clauses) {
    List<Clause.Word> words = clauses.stream().flatMap(clause -> clause.words().stream()).toList();
    Clause first = clauses.getFirst();
    if (clauses.size() == 1 && first.alternatives().getFirst().match() == Match.PHRASE) {
      boolean common =
          words.stream().allMatch(w -> w.term() >= 0 && w.term() < Corpus.COMMON_WORDS);
      return plain(common ? QueryClass.COMMON_PHRASE : QueryClass.PHRASE, Match.PHRASE, words);
    }
    if (words.size() == clauses.size()
        && clauses.stream().allMatch(clause -> clause.occur() == first.occur())) {
      return first.occur() == Occur.MUST && words.size() > 1
          ? plain(QueryClass.AND, Match.ALL, words)
          : plain(QueryClass.OR, Match.ANY, words);
    }
    QueryClass queryClass =
        words.size() < LONG_BOOLEAN_WORDS ? QueryClass.BOOLEAN : QueryClass.LONG_BOOLEAN;
    return new TextQuery(queryClass, List.copyOf(clauses), null);
  }

  private static TextQuery plain(QueryClass queryClass, Match match, List<Clause.Word> words) {
    return new TextQuery(queryClass, List.of(new Clause(Occur.MUST, match, words)), null);
  }
}
