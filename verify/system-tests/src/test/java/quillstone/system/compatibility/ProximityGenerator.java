package quillstone.system.compatibility;

import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Seeded {@code intervals} and span queries, in the form of {@link RequestGenerator}'s. */
final class ProximityGenerator {
  private static final String WORDS =
      "tax;incom;income;court;order;united;unit;state;states;the;of;act;law;said;not";
  private static final String PREFIXES = "court;unite;taxe;order;statu;absentx";
  private static final String RELATIONS =
      "containing;contained_by;not_containing;not_contained_by;overlapping;not_overlapping;before;after";

  private final Random random;
  private String field = "";

  ProximityGenerator(long seed) {
    random = new Random(seed);
  }

  String next() {
    field = pick("body;body.exact;body.exact;title");
    int depth = 1 + random.nextInt(3);
    String query =
        random.nextBoolean()
            ? span(depth)
            : "{'intervals':{'%s':{%s%s}}}"
                .formatted(field, rule(depth - 1), pick(";,'boost':2.5"));
    return switch (random.nextInt(8)) {
      case 0 -> "{'bool':{'filter':%s,'must':{'match':{'body':'court'}}}}".formatted(query);
      case 1 -> "{'bool':{'should':[%s,{'match':{'title':'tax'}}]}}".formatted(query);
      default -> query;
    };
  }

  private String rule(int depth) {
    Supplier<String> part = () -> "{" + rule(random.nextInt(depth)) + "}";
    String near =
        pick(";,'ordered':true;,'mode':'ordered';,'mode':'unordered_no_overlap'")
            + ",'max_gaps':"
            + pick("-1;0;1;4;12");
    if (depth > 0) {
      String filter =
          random.nextInt(3) > 0 ? "" : ",'filter':{'%s':%s}".formatted(pick(RELATIONS), part.get());
      return random.nextInt(3) == 0
          ? "'any_of':{'intervals':[%s]%s}".formatted(several(part, ","), filter)
          : "'all_of':{'intervals':[%s]%s%s}".formatted(several(part, ","), near, filter);
    }
    return switch (random.nextInt(12)) {
      case 0, 1 -> "'prefix':{'prefix':'%s'}".formatted(pick(PREFIXES + ";Court"));
      case 2 ->
          pick(
              "'wildcard':{'pattern':'C?urt*'};'regexp':{'pattern':'laws?'};'fuzzy':{'term':'Cuort'}");
      case 3, 4, 5, 6 ->
          "'match':{'query':'%s'%s}".formatted(text(() -> several(() -> pick(WORDS), " ")), near);
      default -> "'match':{'query':'%s'}".formatted(text(() -> pick(WORDS)));
    };
  }

  private String span(int depth) {
    Supplier<String> part = () -> span(random.nextInt(depth));
    return switch (depth == 0 ? random.nextInt(-5, 0) : random.nextInt(10)) {
      case -1 -> "{'span_multi':{'match':{'prefix':{'%s':'%s'}}}}".formatted(field, pick(PREFIXES));
      case -2, -3, -4, -5 -> "{'span_term':{'%s':'%s'}}".formatted(field, pick(WORDS));
      case 0 -> "{'span_or':{'clauses':[%s]}}".formatted(several(part, ","));
      case 1 -> "{'span_first':{'match':%s,'end':%s}}".formatted(part.get(), pick("1;5;60"));
      case 2 ->
          "{'span_not':{'include':%s,'exclude':%s%s}}"
              .formatted(part.get(), part.get(), pick(";,'pre':1;,'post':2;,'dist':9"));
      case 3 ->
          "{'span_%s':{'big':%s,'little':%s}}"
              .formatted(pick("within;containing"), part.get(), part.get());
      case 4 ->
          "{'span_near':{'clauses':[%s,{'span_gap':{'%s':2}},%s],'slop':1}}"
              .formatted(part.get(), field, part.get());
      default ->
          "{'span_near':{'clauses':[%s],'slop':%s%s}}"
              .formatted(
                  several(part, ","),
                  pick("0;1;4;12;50"),
                  pick(";,'in_order':true;,'in_order':false"));
    };
  }

  /** A rule with only stop words makes OpenSearch fail, or exclude everything. */
  private String text(Supplier<String> words) {
    String text = words.get();
    return field.equals("body") && text.matches("(the|of|not| )+") ? text(words) : text;
  }

  private String several(Supplier<String> item, String separator) {
    return Stream.generate(item)
        .limit(random.nextInt(4) == 0 ? 3 : 2)
        .collect(Collectors.joining(separator));
  }

  private String pick(String choices) {
    String[] each = choices.split(";", -1);
    return each[random.nextInt(each.length)];
  }
}
