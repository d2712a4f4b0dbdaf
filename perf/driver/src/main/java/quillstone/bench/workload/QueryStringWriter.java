package quillstone.bench.workload;

import java.util.List;
import quillstone.bench.workload.Clause.Match;
import quillstone.bench.workload.Clause.Occur;
import quillstone.bench.workload.Clause.Part;
import quillstone.bench.workload.Clause.Word;

/** Types one query in the grammar of {@code query_string} or of {@code simple_query_string}. */
final class QueryStringWriter {
  private static final String RESERVED = "+-=&|><!(){}[]^\"~*?:\\/";

  private final TextQuery query;
  private final boolean simple;
  private final StringBuilder text = new StringBuilder(96);

  QueryStringWriter(TextQuery query) {
    this.query = query;
    this.simple = query.syntax() == TextQuery.Syntax.SIMPLE_QUERY_STRING;
    Part only = query.onlyPart();
    if (only != null && only.isLooseWords()) {
      words(only.words(), " ");
    } else {
      query.clauses().forEach(this::clause);
    }
  }

  String text() {
    return text.toString();
  }

  /** Whether a space in the text has to mean AND. */
  boolean needsDefaultAnd() {
    Part only = query.onlyPart();
    return only != null ? only.match() == Match.ALL : simple && query.has(Occur.MUST);
  }

  private void clause(Clause clause) {
    text.append(operatorBefore(clause.occur()));
    List<Part> parts = clause.alternatives();
    // To query_string, bare words side by side are one text, which is scored field by field.
    boolean bracketed = parts.size() > 1 || (!simple && clause.occur() == Occur.SHOULD);
    text.append(bracketed ? "(" : "");
    for (int i = 0; i < parts.size(); i++) {
      text.append(i == 0 ? "" : or());
      part(parts.get(i));
    }
    text.append(bracketed ? ")" : "");
  }

  private String operatorBefore(Occur occur) {
    boolean spelledOut = !simple && !query.has(Occur.SHOULD);
    String space = text.isEmpty() ? "" : " ";
    return switch (occur) {
      case MUST -> simple ? space : !spelledOut ? space + "+" : text.isEmpty() ? "" : " AND ";
      case SHOULD -> space;
      case MUST_NOT -> spelledOut ? " NOT " : " -";
    };
  }

  private void part(Part part) {
    if (part.match() == Match.PHRASE) {
      text.append('"');
      words(part.words(), " ");
      text.append('"').append(part.slop() > 0 ? "~" + part.slop() : "");
    } else if (part.isLooseWords()) {
      text.append('(');
      words(part.words(), part.match() == Match.ANY ? or() : simple ? " + " : " AND ");
      text.append(')');
    } else {
      words(part.words(), "");
      text.append(part.match() == Match.PREFIX ? "*" : "");
    }
  }

  private String or() {
    return simple ? " | " : " OR ";
  }

  private void words(List<Word> words, String between) {
    for (int i = 0; i < words.size(); i++) {
      text.append(i == 0 ? "" : between);
      String word = words.get(i).text();
      for (int at = 0; at < word.length(); at++) {
        char letter = word.charAt(at);
        if (!Character.isLetter(letter) && RESERVED.indexOf(letter) >= 0) {
          text.append('\\');
        }
        text.append(letter);
      }
    }
  }
}
