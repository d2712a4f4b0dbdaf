package quillstone.bench.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import java.time.LocalDate;
import java.util.List;
import java.util.Locale;
import quillstone.bench.workload.Clause.Match;
import quillstone.bench.workload.Clause.Occur;
import quillstone.bench.workload.Clause.Part;
import quillstone.bench.workload.TextQuery.Fields;
import quillstone.bench.workload.TextQuery.Page;
import quillstone.bench.workload.TextQuery.Syntax;

/** Writes one query as a {@code _search} request, in a form that OpenSearch takes too. */
final class RequestWriter {
  private static final String BOTH_FIELDS = "\"title^" + TextQuery.TITLE_BOOST + "\",\"body\"";
  private static final String FULL_PAGE =
      """
      "track_total_hits":true,\
      "highlight":{"fields":{"body":{}},"fragment_size":150,"number_of_fragments":2},\
      "aggs":{"sources":{"terms":{"field":"source","size":%d}},\
      "years":{"date_histogram":{"field":"published","calendar_interval":"year","min_doc_count":1}}},\
      """
          .formatted(Page.SOURCES);

  private final TextQuery query;
  private final StringBuilder json = new StringBuilder(512);

  RequestWriter(TextQuery query) {
    this.query = query;
  }

  byte[] body() {
    json.append("{\"size\":").append(TextQuery.TOP);
    json.append(",\"_source\":[\"title\"],\"version\":true,");
    json.append(query.page() == Page.TITLES ? "\"track_total_hits\":false," : FULL_PAGE);
    if (query.page() == Page.NEWEST_FIRST) {
      json.append("\"sort\":[{\"published\":\"desc\"}],");
    }
    json.append("\"query\":");
    if (query.syntax() != Syntax.MATCH) {
      filteredQueryString();
    } else if (query.clauses().size() == 1 && query.filter() == null) {
      clause(query.clauses().getFirst());
    } else {
      bool();
    }
    return json.append('}').toString().getBytes(UTF_8);
  }

  private void filteredQueryString() {
    if (query.filter() == null) {
      queryString(query);
    } else {
      json.append("{\"bool\":{\"must\":[");
      queryString(query);
      json.append("],");
      closeBool();
    }
  }

  private void queryString(TextQuery typed) {
    boolean simple = typed.syntax() == Syntax.SIMPLE_QUERY_STRING;
    json.append(simple ? "{\"simple_query_string\":" : "{\"query_string\":");
    var string = new QueryStringWriter(typed);
    json.append("{\"query\":");
    quoted(string.text());
    fields();
    json.append(string.needsDefaultAnd() ? ",\"default_operator\":\"and\"}}" : "}}");
  }

  private void bool() {
    json.append("{\"bool\":{");
    for (Occur occur : Occur.values()) {
      if (query.has(occur)) {
        json.append('"').append(occur.name().toLowerCase(Locale.ROOT)).append("\":[");
        for (Clause clause : query.clauses()) {
          if (clause.occur() == occur) {
            clause(clause);
            json.append(',');
          }
        }
        replaceLastComma("],");
      }
    }
    if (!query.has(Occur.MUST)) {
      json.append("\"minimum_should_match\":1,");
    }
    closeBool();
  }

  private void closeBool() {
    Filter filter = query.filter();
    if (filter != null) {
      json.append("\"filter\":[");
      filter(filter);
      json.append("],");
    }
    replaceLastComma("}}");
  }

  private void clause(Clause clause) {
    if (clause.alternatives().size() == 1) {
      part(clause.alternatives().getFirst());
      return;
    }
    json.append("{\"bool\":{\"should\":[");
    for (Part part : clause.alternatives()) {
      part(part);
      json.append(',');
    }
    replaceLastComma("]}}");
  }

  private void part(Part part) {
    if (part.match() == Match.PREFIX) {
      List<Clause> alone = List.of(new Clause(Occur.MUST, List.of(part)));
      queryString(
          new TextQuery(
              query.queryClass(), alone, null, query.fields(), Syntax.QUERY_STRING, query.page()));
      return;
    }
    boolean phrase = part.match() == Match.PHRASE;
    boolean both = query.fields() == Fields.BOTH;
    if (both) {
      json.append("{\"multi_match\":{\"query\":");
      quoted(part.text());
      fields();
      json.append(phrase ? ",\"type\":\"phrase\"" : "");
    } else {
      json.append(phrase ? "{\"match_phrase\":{" : "{\"match\":{");
      json.append(fieldList()).append(":{\"query\":");
      quoted(part.text());
    }
    json.append(part.match() == Match.ALL ? ",\"operator\":\"and\"" : "");
    json.append(part.slop() > 0 ? ",\"slop\":" + part.slop() : "");
    json.append(both ? "}}" : "}}}");
  }

  private void fields() {
    json.append(",\"fields\":[").append(fieldList()).append(']');
  }

  private String fieldList() {
    return switch (query.fields()) {
      case BOTH -> BOTH_FIELDS;
      case BODY -> "\"body\"";
      case TITLE -> "\"title\"";
    };
  }

  private void filter(Filter filter) {
    switch (filter) {
      case Filter.Kind(String kind) -> term("kind", kind);
      case Filter.Source(String source) -> term("source", source);
      case Filter.Published(int first, int last) -> {
        json.append("{\"range\":{\"published\":{\"gte\":\"").append(LocalDate.ofEpochDay(first));
        json.append("\",\"lte\":\"").append(LocalDate.ofEpochDay(last)).append("\"}}}");
      }
      case Filter.Both(Filter first, Filter second) -> {
        filter(first);
        json.append(',');
        filter(second);
      }
    }
  }

  private void term(String field, String value) {
    json.append("{\"term\":{\"").append(field).append("\":");
    quoted(value);
    json.append("}}");
  }

  private void quoted(String text) {
    JsonStringEncoder.getInstance().quoteAsString(text, json.append('"'));
    json.append('"');
  }

  private void replaceLastComma(String with) {
    json.setLength(json.length() - 1);
    json.append(with);
  }
}
