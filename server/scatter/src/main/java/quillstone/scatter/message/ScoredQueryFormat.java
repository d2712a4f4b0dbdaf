package quillstone.scatter.message;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import quillstone.model.search.Query;
import quillstone.model.search.Statistics;
import quillstone.model.wire.Codec;
import quillstone.model.wire.MalformedException;
import quillstone.model.wire.WireReader;
import quillstone.model.wire.WireWriter;

/**
 * A query with each term's count beside the term, in half the bytes of the derived format. It
 * crosses the network once for each copyset.
 *
 * <p>Each clause starts with a number. A negative one is a term, and names its field and, if it has
 * come before, its word. Clauses that hold no scored term have the derived format.
 */
final class ScoredQueryFormat {
  private static final Codec<Query> DERIVED = Codec.of(Query.class);

  private static final int OTHER = 0;
  private static final int PHRASE = 1;
  private static final int DIS_MAX = 2;
  private static final int BOOST = 3;

  /** Plus a bit for each of the four lists that has clauses, and one for a minimum. */
  private static final int BOOL = 32;

  private static final int HAS_MINIMUM = 16;

  /** The last of a term's choices of field says that a name follows. */
  private static final int FIELD_CHOICES = 4;

  private static final int NAMED_FIELD = FIELD_CHOICES - 1;

  /** Deeper than any query that is accepted, and far too shallow to exhaust a stack. */
  private static final int MAX_DEPTH = 200;

  private ScoredQueryFormat() {}

  /** Writes one query. */
  static final class Writer {
    private final WireWriter out;
    private final List<String> fields;
    private final Statistics statistics;
    private final Map<String, Integer> words = new HashMap<>();

    Writer(WireWriter out, List<String> fields, Statistics statistics) {
      this.out = out;
      this.fields = fields;
      this.statistics = statistics;
    }

    void write(Query query) {
      switch (query) {
        case Query.Term term -> term(term);
        case Query.Phrase phrase -> phrase(phrase);
        case Query.Bool bool -> bool(bool);
        case Query.DisMax(List<Query> clauses, float tieBreaker) -> {
          out.number(DIS_MAX);
          clauses(clauses);
          real(tieBreaker);
        }
        case Query.Boost(Query inner, float boost) -> {
          out.number(BOOST);
          write(inner);
          real(boost);
        }
        case Query.ConstantScore _,
            Query.Terms _,
            Query.Range _,
            Query.TermRange _,
            Query.Wildcard _,
            Query.Ids _,
            Query.Ranges _,
            Query.Proximity _,
            Query.Regexp _,
            Query.Fuzzy _,
            Query.LaterFields _,
            Query.HashedIds _,
            Query.LaterTerms _,
            Query.Draft _,
            Query.Exists _,
            Query.MatchAll _,
            Query.MatchNone _ -> {
          out.number(OTHER);
          DERIVED.write(out, query);
        }
      }
    }

    private void term(Query.Term term) {
      int place = fields.indexOf(term.field());
      int field = place < 0 ? NAMED_FIELD : Math.min(place, NAMED_FIELD);
      Integer earlier = words.putIfAbsent(term.text(), words.size() + 1);
      out.number(-1L - field - FIELD_CHOICES * (earlier == null ? 0L : earlier));
      if (field == NAMED_FIELD) {
        out.string(term.field());
      }
      if (earlier == null) {
        out.string(term.text());
      }
      out.number(statistics.documentFrequencies().getOrDefault(term, -1L));
    }

    private void phrase(Query.Phrase phrase) {
      out.number(PHRASE);
      out.number(phrase.terms().size());
      for (int i = 0; i < phrase.terms().size(); i++) {
        term(new Query.Term(phrase.field(), phrase.terms().get(i)));
        out.number(phrase.positions().get(i));
      }
      out.number(phrase.slop());
    }

    private void bool(Query.Bool bool) {
      var lists = List.of(bool.must(), bool.should(), bool.filter(), bool.mustNot());
      int present = bool.minimumShouldMatch() == 0 ? 0 : HAS_MINIMUM;
      for (int i = 0; i < lists.size(); i++) {
        present |= lists.get(i).isEmpty() ? 0 : 1 << i;
      }
      out.number(BOOL + present);
      for (List<Query> list : lists) {
        if (!list.isEmpty()) {
          clauses(list);
        }
      }
      if (bool.minimumShouldMatch() != 0) {
        out.number(bool.minimumShouldMatch());
      }
    }

    private void clauses(List<Query> clauses) {
      out.number(clauses.size());
      clauses.forEach(this::write);
    }

    /** Reversed, the bits of a round number are a small one. */
    private void real(float value) {
      out.number(Integer.reverse(Float.floatToRawIntBits(value)));
    }
  }

  /** Reads one query. */
  static final class Reader {
    private final WireReader in;
    private final List<String> fields;
    private final List<String> words = new ArrayList<>();
    private final Map<Query.Term, Long> holders = new LinkedHashMap<>();

    Reader(WireReader in, List<String> fields) {
      this.in = in;
      this.fields = fields;
    }

    /** The counts of the terms that have been read. */
    Map<Query.Term, Long> holders() {
      return holders;
    }

    Query read(int depth) {
      int kind = in.intNumber();
      if (depth > MAX_DEPTH) {
        throw new MalformedException("a query nests deeper than " + MAX_DEPTH);
      }
      return switch (kind) {
        case OTHER -> DERIVED.read(in);
        case PHRASE -> phrase();
        case DIS_MAX -> new Query.DisMax(clauses(true, depth), real());
        case BOOST -> new Query.Boost(read(depth + 1), real());
        default -> kind >= BOOL && kind < 2 * BOOL ? bool(kind - BOOL, depth) : term(kind);
      };
    }

    private Query.Term term(int kind) {
      int field = (-1 - kind) % FIELD_CHOICES;
      int earlier = (-1 - kind) / FIELD_CHOICES;
      if (kind >= 0 || earlier > words.size() || (field != NAMED_FIELD && field >= fields.size())) {
        throw new MalformedException(kind + " starts no clause here");
      }
      String name = field == NAMED_FIELD ? in.string() : fields.get(field);
      if (earlier == 0) {
        words.add(in.string());
      }
      var term = new Query.Term(name, earlier == 0 ? words.getLast() : words.get(earlier - 1));
      long count = in.number();
      if (count >= 0) {
        holders.put(term, count);
      }
      return term;
    }

    private Query phrase() {
      String field = "";
      var texts = new ArrayList<String>();
      var positions = new ArrayList<Integer>();
      for (int left = in.count(); left > 0; left--) {
        Query.Term term = term(in.intNumber());
        field = term.field();
        texts.add(term.text());
        positions.add(in.intNumber());
      }
      return new Query.Phrase(field, texts, positions, in.intNumber());
    }

    private Query bool(int present, int depth) {
      return new Query.Bool(
          clauses((present & 1) != 0, depth),
          clauses((present & 2) != 0, depth),
          clauses((present & 4) != 0, depth),
          clauses((present & 8) != 0, depth),
          (present & HAS_MINIMUM) == 0 ? 0 : in.intNumber());
    }

    private List<Query> clauses(boolean present, int depth) {
      if (!present) {
        return List.of();
      }
      var clauses = new ArrayList<Query>();
      for (int left = in.count(); left > 0; left--) {
        clauses.add(read(depth + 1));
      }
      return clauses;
    }

    private float real() {
      return Float.intBitsToFloat(Integer.reverse(in.intNumber()));
    }
  }
}
