package quillstone.system.compatibility;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Seeded searches whose options come in combinations that nobody would list by hand. Each is a line
 * in the form of comparison-requests.txt, for the mapping of {@link SideBySide}. Lists of choices
 * are separated by semicolons.
 */
final class RequestGenerator {
  private static final String WORDS =
      "tax;taxes;income;court;Order;united;states;the;of;act;security;news;t1;c2;12;remark;"
          + "income-tax;U.S.;2001";
  private static final String FIELDS =
      "title;body;body.exact;title.raw;notes;kind;tags;t*;body*;*;court.*;pages;published";
  private static final String TEXT_FIELDS = "title;body;body.exact;notes";
  private static final String MINIMUMS = "0;1;2;3;-1;'50%';'-34%';'100%';'1<60%';'1<-1 3<50%'";
  private static final String ZONES = "UTC;+05:30;-08:00;America/New_York;Pacific/Auckland";

  /** A format, and a date in it. */
  private static final String DATES =
      """
      strict_date_optional_time=2001-09-14;strict_date_optional_time=2001-09;\
      strict_date_optional_time=2001-09-13T23;date_optional_time=2001-9-14T0:0;\
      strict_date_optional_time_nanos=2001-09-14T00:00:00.000000Z;iso8601=2001-09-14T02+02:00;\
      strict_date_optional_time||epoch_second=1000425600;epoch_second=1000425599;\
      epoch_second=1000425599.5;epoch_millis=1000425600000;epoch_millis=-86400000.5;\
      epoch_micros=1000425600000000;date=2001-9-14;strict_date=2001-09-14;basic_date=20010914;\
      date_time=2001-09-13T19:00:00.000-05:00;strict_date_time_no_millis=2001-09-13T23:59:59Z;\
      basic_date_time=20010914T000000.000Z;basic_date_time_no_millis=20010914T010000+0100;\
      date_hour=2001-09-13T23;date_hour_minute=2001-09-14T00:00;\
      strict_date_hour_minute_second=2001-09-13T23:59:59;\
      date_hour_minute_second_millis=2001-09-14T00:00:00.0;ordinal_date=2001-257;\
      basic_ordinal_date=2001257;week_date=2001-W37-5;basic_week_date=2001W375;\
      weekyear_week_day=2001-W37-5;year=2001;strict_year_month=2001-09;year_month_day=2001-09-14;\
      yyyy=2001;yyyy-MM=2001-09;dd/MM/yyyy=14/09/2001;MM/dd/yy=09/14/01;yyyy-DDD=2001-257;\
      d MMM yyyy=14 Sep 2001;yyyy-MM-dd HH=2001-09-13 23;yyyy-MM-dd HH:mmXXX=2001-09-14 02:00+02:00;\
      yyyy-MM-dd hh:mm a=2001-09-14 12:00 AM;yyyy-MM-dd[ HH:mm]=2001-09-14;\
      yyyy-MM-dd||yyyy=2001;uuuuMMdd=20010914""";

  private static final String PRINTED =
      "yyyy;yyyy-MM-dd;epoch_second;epoch_millis;date;basic_date_time;week_date;ordinal_date_time;"
          + "date_time_no_millis;hour_minute;t_time;weekyear;dd MMM yyyy||yyyy;YYYY-ww;"
          + "strict_date_optional_time_nanos;basic_week_date_time_no_millis";

  private final Random random;

  RequestGenerator(long seed) {
    random = new Random(seed);
  }

  String next() {
    return switch (random.nextInt(10)) {
      case 0 -> "'size':0,'query':%s,'aggs':{'a':%s}".formatted(query(1), aggregation());
      case 1 -> sorted();
      case 2 -> highlighted();
      case 3 -> dateRange();
      default -> query(random.nextInt(3));
    };
  }

  private String query(int depth) {
    if (depth == 0) {
      return leaf();
    }
    Supplier<String> clauses = () -> "[" + several(0, 3, () -> query(depth - 1), ",") + "]";
    return switch (random.nextInt(7)) {
      case 0 -> clause("constant_score", "'filter':" + query(depth - 1));
      case 1 ->
          clause(
              "dis_max",
              "'queries':[" + several(1, 3, () -> query(depth - 1), ",") + "]",
              tieBreaker());
      default ->
          clause(
              "bool",
              maybe("must", clauses.get()),
              maybe("should", clauses.get()),
              maybe("filter", clauses.get()),
              maybe("must_not", clauses.get()),
              minimum());
    };
  }

  private String leaf() {
    String words = "'query':'" + words() + "'";
    String zeroTerms = maybe("zero_terms_query", "'all'");
    String lenient = maybe("lenient", "true");
    return switch (random.nextInt(12)) {
      case 0 ->
          ofField(
              "match",
              pick(TEXT_FIELDS + ";kind;pages"),
              words,
              operator("operator"),
              minimum(),
              zeroTerms,
              lenient);
      case 1 ->
          ofField("match_phrase", pick(TEXT_FIELDS), words, maybe("slop", pick("1;5")), zeroTerms);
      case 2, 3 ->
          clause(
              "multi_match",
              words,
              fields(),
              operator("operator"),
              minimum(),
              tieBreaker(),
              zeroTerms,
              lenient,
              maybe("type", "'most_fields'"));
      case 4 ->
          clause(
              "multi_match",
              words,
              fields(),
              "'type':'phrase'",
              maybe("slop", "2"),
              tieBreaker(),
              zeroTerms,
              lenient);
      case 5, 6 ->
          clause(
              "simple_query_string",
              queryString(false),
              lenient,
              maybe("flags", pick("'OR|AND|NOT|WHITESPACE';'PHRASE|PREFIX|WHITESPACE';'NONE'")));
      case 7, 8 ->
          clause(
              "query_string",
              queryString(true),
              lenient,
              tieBreaker(),
              maybe("type", "'most_fields'"),
              maybe("phrase_slop", "2"),
              maybe("time_zone", "'" + pick(ZONES) + "'"));
      case 9 ->
          ofField(
              "range",
              pick("pages;court.fee"),
              bound("gt;gte", pick("-3;0;2.5;'7';-0.5")),
              bound("lt;lte", pick("9;30.125;'1e2';-0.5")));
      case 10 ->
          ofField(
              pick("term;prefix;wildcard"),
              pick(TEXT_FIELDS + ";tags;kind"),
              "'value':'" + pick(WORDS + ";ta*;t?") + "'");
      default ->
          pick(
              "{'match_all':{}};{'exists':{'field':'court'}};{'terms':{'tags':['t1','t7']}};{'terms':{'pages':[1,2]}};{'match_none':{}}");
    };
  }

  private String queryString(boolean classic) {
    return joined(
        "'query':'" + (random.nextInt(4) == 0 ? words() : expression(classic, 1)) + "'",
        fields(),
        operator("default_operator"),
        minimum(),
        maybe("quote_field_suffix", pick("'.exact';'.raw'")),
        maybe("analyze_wildcard", "true"));
  }

  private String expression(boolean classic, int depth) {
    var text = new StringBuilder(operand(classic, depth));
    for (int more = random.nextInt(4); more > 0; more--) {
      text.append(pick(classic ? " ; ; ; AND ; OR ; NOT " : " ; ; ; + ; | "))
          .append(operand(classic, depth));
    }
    return text.toString().replaceAll("NOT [-+]", "NOT ");
  }

  private String operand(boolean classic, int depth) {
    String plain =
        switch (random.nextInt(9)) {
          case 0 -> "\\\"" + words() + "\\\"" + pick(";;~2");
          case 1 -> pick("tax;secur;Unit;income-ta;taxes") + "*";
          case 2 -> depth == 0 ? pick(WORDS) : "(" + expression(classic, depth - 1) + ")";
          default -> pick(WORDS);
        };
    if (!classic) {
      return pick(";;;;;-") + plain;
    }
    if (random.nextInt(12) == 0) {
      return pick(
          "pages:[3 TO 90};pages:>=150;published:[1990 TO 2001-09-14];published:2001-09-14;_exists_:notes;notes:*;tags:{t1 TO t3]");
    }
    return pick(";;;;;;-;+") + pick(";;;;;;title:;body:;body\\\\*:") + plain + pick(";;;;;^2");
  }

  private String dateRange() {
    String[] date = pick(DATES).split("=", 2);
    String value = "'" + date[1] + pick(";;;||/d;||-1M/M;||+1w;||/y") + "'";
    return ofField(
        "range",
        "published",
        "'" + pick("gt;gte;lt;lte") + "':" + value,
        "'format':'" + date[0] + "'",
        maybe("time_zone", "'" + pick(ZONES) + "'"));
  }

  private String aggregation() {
    String order =
        maybe(
            "order",
            pick(
                "{'_key':'desc'};{'_count':'asc'};[{'_count':'desc'},{'_key':'desc'}];{'_key':'asc'}"));
    String format = maybe("format", "'" + pick(PRINTED) + "'");
    if (random.nextBoolean()) {
      String field = pick("kind;tags;pages;court.fee;published;title.raw");
      return "{'terms':{%s}}"
          .formatted(
              joined(
                  "'field':'" + field + "','shard_size':99999",
                  order,
                  maybe("size", pick("1;3;500")),
                  maybe("min_doc_count", "3"),
                  field.equals("published") ? format : ""));
    }
    String interval =
        random.nextBoolean()
            ? "'calendar_interval':'" + pick("year;1y;quarter;1q;month;1M;week;1w") + "'"
            : "'fixed_interval':'" + pick("365d;30d;1000h;100000m;9999999s;2000000000ms") + "'";
    return "{'date_histogram':{%s}}"
        .formatted(
            joined(
                "'field':'published'",
                interval,
                order,
                format,
                maybe("min_doc_count", pick("1;5"))));
  }

  private String sorted() {
    var keys =
        new ArrayList<>(List.of("published", "pages", "tags", "court.fee", "kind", "_score"));
    Collections.shuffle(keys, random);
    String sort =
        keys.stream()
            .limit(1 + random.nextInt(3))
            .map(key -> pick("'%s';{'%s':'asc'};{'%s':{'order':'desc'}}").formatted(key))
            .collect(joining(","));
    return joined(
        "'size':%s,'query':%s".formatted(pick("1;7"), leaf()),
        "'sort':[%s%s,'_id']".formatted(pick(";;;{'other':{'unmapped_type':'long'}},"), sort),
        "'_source':" + pick("false;['title','court.*'];{'includes':'*s','excludes':['notes']}"),
        maybe("from", "5"));
  }

  /** Only short fields, since a long sentence may be cut elsewhere. */
  private String highlighted() {
    String options =
        joined(
            pick("'number_of_fragments':0;'fragment_size':0;'fragment_size':2000"),
            maybe("encoder", "'html'"),
            pick(";'pre_tags':['['],'post_tags':[']']"));
    return "'size':5,'_source':false,'query':%s,'highlight':{%s,'fields':{'%s':{}}}"
        .formatted(leaf(), options, pick("title;notes;tags"));
  }

  private String fields() {
    String list =
        several(
            1,
            3,
            () ->
                "'"
                    + pick(random.nextBoolean() ? FIELDS : TEXT_FIELDS)
                    + pick(";;^2;^0.5;^5")
                    + "'",
            ",");
    return random.nextInt(6) == 0 ? "" : "'fields':[" + list + "]";
  }

  private String words() {
    return several(1, 4, () -> pick(WORDS), " ");
  }

  private String bound(String names, String value) {
    return random.nextInt(4) == 0 ? "" : "'" + pick(names) + "':" + value;
  }

  private String operator(String name) {
    return maybe(name, "'AND'");
  }

  private String minimum() {
    return maybe("minimum_should_match", pick(MINIMUMS));
  }

  private String tieBreaker() {
    return maybe("tie_breaker", pick("0;0.3;1"));
  }

  private String clause(String type, String... options) {
    return "{'%s':%s}".formatted(type, boosted(options));
  }

  private String ofField(String type, String field, String... options) {
    return "{'%s':{'%s':%s}}".formatted(type, field, boosted(options));
  }

  private String boosted(String... options) {
    return "{" + joined(joined(options), maybe("boost", pick("0.5;3"))) + "}";
  }

  private String maybe(String name, String value) {
    return random.nextInt(3) == 0 ? "'" + name + "':" + value : "";
  }

  private String several(int least, int most, Supplier<String> one, String between) {
    return Stream.generate(one).limit(random.nextInt(least, most + 1)).collect(joining(between));
  }

  private String pick(String choices) {
    String[] all = choices.split(";", -1);
    return all[random.nextInt(all.length)];
  }

  private static String joined(String... options) {
    return Stream.of(options).filter(option -> !option.isEmpty()).collect(joining(","));
  }
}
