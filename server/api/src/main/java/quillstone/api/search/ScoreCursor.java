package quillstone.api.search;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import quillstone.http.ApiException;
import quillstone.model.schema.Mapping;
import quillstone.model.search.DraftResolver;
import quillstone.model.search.Query;
import quillstone.model.search.QueryDraft;
import quillstone.model.search.ScoredTerms;
import quillstone.model.search.Search;
import quillstone.model.search.Statistics;
import quillstone.model.wire.MalformedException;
import quillstone.model.wire.WireReader;
import quillstone.model.wire.WireWriter;

/**
 * The statistics behind a page's scores, as one more value at the end of each hit's {@code sort}.
 * Any write moves every score, and {@code search_after} would then skip or repeat hits. A client
 * sends the value back with the others, so the next page is scored as this one was, by any
 * coordinator and however much later.
 *
 * <p>It holds a hash of the scored terms, and then their counts in order: none of the query's text.
 */
final class ScoreCursor {
  private static final String PREFIX = "s1.";
  private static final Pattern NOTE = Pattern.compile("\\.f(\\d{1,9})$");

  /** Past any real count, and far from overflow in BM25's sums. */
  private static final long MAX_COUNT = 1L << 53;

  private ScoreCursor() {}

  /** The value for these statistics, which is empty if no score of the search depends on any. */
  static String write(Search search, Statistics statistics) {
    List<Query.Term> terms = search.sort().isEmpty() ? List.of() : terms(search);
    if (terms.isEmpty()) {
      return "";
    }
    var out = new WireWriter();
    out.number(hash(terms));
    for (String field : fields(terms)) {
      var totals = statistics.fields().getOrDefault(field, new Statistics.Field(0, 0));
      out.number(totals.documents());
      out.number(totals.terms());
    }
    terms.forEach(term -> out.number(statistics.documentFrequencies().getOrDefault(term, 0L)));
    return PREFIX + Base64.getUrlEncoder().withoutPadding().encodeToString(out.toByteArray());
  }

  /** Whether a write can move the search's scores. */
  static boolean isNeededBy(Search search) {
    return !terms(search).isEmpty();
  }

  /**
   * What follows the value: how many fields the index has. Another can change a query's shape even
   * if it gives no term, as a date or a keyword does.
   */
  static String noteOfFields(Mapping mapping) {
    return ".f" + mapping.fields().size();
  }

  /** The search, scored as the page after one with these statistics would be. */
  static Search scoredAs(Search search, Statistics statistics) {
    String cursor = write(search, statistics);
    return cursor.isEmpty() ? search : resume(search, cursor);
  }

  /** The search, scored on the statistics that the cursor holds. */
  static Search resume(Search search, String cursor) {
    return open(
        cursor, in -> search.limit() == 0 ? search : search.scoredOn(read(in, terms(search))));
  }

  /**
   * How many of the mapping's added fields the cursor's first page went by. The newest are taken
   * away until the terms fit its hash, and then those with no term until the fields fit its note.
   * The index may be a copy by now, which gained the same fields in another order.
   */
  static int fieldsKnownTo(String cursor, Search search, Mapping mapping) {
    long hash = open(cursor, WireReader::number);
    Matcher note = NOTE.matcher(cursor);
    int surplus = note.find() ? mapping.fields().size() - Integer.parseInt(note.group(1)) : 0;
    var terms = new ArrayList<>(terms(search));
    var withTerms = new HashSet<>(fields(terms));
    boolean fits = hash(terms) == hash;
    int known = mapping.added().size();
    for (String field : mapping.added().reversed()) {
      if (fits && (surplus <= 0 || withTerms.contains(field))) {
        break;
      }
      if (withTerms.contains(field)) {
        terms.removeIf(term -> term.field().equals(field));
        fits = hash(terms) == hash;
      }
      surplus -= mapping.field(field) == null ? 0 : 1;
      known--;
    }
    return known;
  }

  private static <T> T open(String noted, Function<WireReader, T> read) {
    String cursor = NOTE.matcher(noted).replaceFirst("");
    if (!cursor.startsWith(PREFIX)) {
      throw ApiException.badRequest("[search_after] needs one value for each key of the [sort]");
    }
    try {
      byte[] bytes = Base64.getUrlDecoder().decode(cursor.substring(PREFIX.length()));
      return read.apply(new WireReader(ByteBuffer.wrap(bytes)));
    } catch (IllegalArgumentException | MalformedException e) {
      throw ApiException.badRequest(
          "the last value of [search_after] is damaged: send a hit's [sort] unchanged");
    }
  }

  private static Statistics read(WireReader in, List<Query.Term> terms) {
    if (in.number() != hash(terms)) {
      throw ApiException.badRequest(
          "[search_after] is from a search for other words or fields: start at the first page");
    }
    var fields = new LinkedHashMap<String, Statistics.Field>();
    for (String field : fields(terms)) {
      long documents = count(in, 0);
      // Each counted document has a term. An average length of zero would make scores NaN.
      fields.put(field, new Statistics.Field(documents, count(in, documents)));
    }
    var frequencies = new LinkedHashMap<Query.Term, Long>();
    terms.forEach(term -> frequencies.put(term, count(in, 0)));
    in.expectEnd();
    return new Statistics(fields, frequencies);
  }

  private static long count(WireReader in, long least) {
    long count = in.number();
    if (count < least || count > MAX_COUNT) {
      throw new MalformedException(count + " is no possible count");
    }
    return count;
  }

  /** Sorted, because the order of a rewritten query's clauses differs between processes. */
  private static List<Query.Term> terms(Search search) {
    var terms = new ArrayList<>(ScoredTerms.of(search));
    if (ScoredTerms.hasScores(search)) {
      DraftResolver.draftsOf(search.query())
          .forEach(draft -> terms.addAll(QueryDraft.weightsOf(draft)));
    }
    return terms.stream()
        .sorted(Comparator.comparing(Query.Term::field).thenComparing(Query.Term::text))
        .toList();
  }

  private static List<String> fields(List<Query.Term> terms) {
    return terms.stream().map(Query.Term::field).distinct().toList();
  }

  private static int hash(List<Query.Term> terms) {
    return terms.stream().map(term -> List.of(term.field(), term.text())).toList().hashCode();
  }
}
