package quillstone.testkit.search;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import quillstone.model.document.Action;
import quillstone.model.document.Change;
import quillstone.model.document.Key;
import quillstone.model.document.Stamp;
import quillstone.model.document.Version;
import quillstone.model.schema.Mapping;
import quillstone.model.schema.SourceParser;

/**
 * A seeded stream of changes, and the documents that they leave. Few words, short texts and exact
 * copies make many scores tie. Fields are at times absent, empty or repeated.
 */
public final class RandomCorpus {
  /** The default fields, with an English text, a long and a double. */
  public static final Mapping RICH_MAPPING = richMapping();

  private static final long DAY_MILLIS = 86_400_000;

  /** The last two are in one order as UTF-8 bytes, and in the other as Java strings. */
  private static final List<String> PREFIXES =
      List.of("d", "d", "D", "é", "\uFB01", "\uD835\uDC00");

  /** Some are stop words or share a stem in English. */
  private static final List<String> WORDS =
      List.of("court", "the", "order", "filing", "of", "filed", "seal", "décret", "courts");

  private final RandomGenerator random;
  private final Mapping mapping;
  private final int shardCount;
  private final int vocabulary;
  private final List<String> ids = new ArrayList<>();
  private final List<byte[]> sources = new ArrayList<>();
  private final Map<String, Change> greatest = new LinkedHashMap<>();
  private Supplier<byte[]> maker = this::prose;
  private long clock;

  public RandomCorpus(RandomGenerator random, Mapping mapping, int shardCount) {
    this.random = random;
    this.mapping = mapping;
    this.shardCount = shardCount;
    this.vocabulary = 4 << random.nextInt(8);
  }

  /** A corpus of {@link OddDocuments}. */
  public static RandomCorpus odd(RandomGenerator random, Mapping mapping, int shardCount) {
    var corpus = new RandomCorpus(random, mapping, shardCount);
    corpus.maker = new OddDocuments(random, mapping)::source;
    return corpus;
  }

  /** The greatest change of every id so far, as a live view. */
  public Collection<Change> documents() {
    return Collections.unmodifiableCollection(greatest.values());
  }

  /** Puts of new ids. */
  public List<Change> add(int count) {
    var changes = new ArrayList<Change>();
    while (changes.size() < count) {
      ids.add(pick(PREFIXES) + ids.size());
      changes.add(change(ids.getLast(), Action.PUT));
    }
    return changes;
  }

  /** New documents, updates, deletes and takedowns. A change of a taken-down id has no effect. */
  public List<Change> churn(int count) {
    var changes = new ArrayList<Change>();
    while (changes.size() < count) {
      changes.add(
          switch (ids.isEmpty() ? 0 : random.nextInt(10)) {
            case 0, 1, 2 -> add(1).getFirst();
            case 3, 4 -> change(anyId(), Action.DELETE);
            case 5 -> change(anyId(), Action.TAKEDOWN);
            default -> change(anyId(), Action.PUT);
          });
    }
    return changes;
  }

  /** A change of this id, stamped above all before it. */
  public Change change(String id, Action action) {
    clock++;
    byte[] body =
        switch (action) {
          case PUT -> source();
          case DELETE -> new byte[0];
          case TAKEDOWN -> "{}".getBytes(UTF_8);
        };
    var version = new Version(action == Action.TAKEDOWN, 0, new Stamp(1, clock, clock));
    var change = new Change(Key.of(id, shardCount), version, body);
    greatest.merge(id, change, (held, _) -> version.isAbove(held.version()) ? change : held);
    return change;
  }

  /** A JSON source that fits the mapping. */
  public byte[] source() {
    return maker.get();
  }

  private byte[] prose() {
    if (!sources.isEmpty() && random.nextInt(5) == 0) {
      return pick(sources);
    }
    ObjectNode source = JsonNodeFactory.instance.objectNode();
    for (Mapping.Field field : mapping.fields()) {
      if (random.nextInt(10) > 0 && !source.has(field.path())) {
        ArrayNode values = source.arrayNode();
        for (int left = random.nextInt(6) == 0 ? random.nextInt(4) : 1; left > 0; left--) {
          addValue(field, values);
        }
        source.set(field.path(), values.size() == 1 ? values.get(0) : values);
      }
    }
    sources.add(source.toString().getBytes(UTF_8));
    return sources.getLast();
  }

  List<String> idsWithSeveralValues(Mapping.Field field) {
    var parser = new SourceParser(mapping, field::equals);
    return documents().stream()
        .filter(change -> change.action() == Action.PUT)
        .filter(change -> ParsedDocument.of(change, parser).field(field.name()).values.size() > 1)
        .map(change -> change.key().id())
        .toList();
  }

  Mapping mapping() {
    return mapping;
  }

  String anyId() {
    return ids.isEmpty() ? "absent" : pick(ids);
  }

  /** About Zipf-distributed. */
  String word() {
    int rank = (int) StrictMath.pow(vocabulary + 1, random.nextDouble()) - 1;
    return rank < WORDS.size() ? WORDS.get(rank) : "w" + rank;
  }

  String keyword() {
    return pick(PREFIXES) + " " + random.nextInt(2);
  }

  /** Days around the epoch, on and just before midnight. */
  long date() {
    return random.nextInt(-20, 20) * 17L * DAY_MILLIS - random.nextInt(2);
  }

  long whole() {
    return random.nextInt(20) == 0
        ? pick(List.of(Long.MIN_VALUE, Long.MAX_VALUE))
        : random.nextInt(-5, 6);
  }

  double fraction() {
    return random.nextInt(-8, 9) / 4.0;
  }

  <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  private void addValue(Mapping.Field field, ArrayNode values) {
    switch (field.type()) {
      case TEXT -> values.add(text());
      case KEYWORD -> values.add(keyword());
      case DATE -> values.add(Instant.ofEpochMilli(date()).toString());
      case DATE_NANOS -> values.add(Math.abs(date()));
      case BOOLEAN -> values.add(random.nextBoolean());
      case LONG -> values.add(whole());
      case DOUBLE -> values.add(fraction());
    }
  }

  /** Mostly short, and now and then long enough that Lucene rounds its length. */
  private String text() {
    var text = new StringJoiner(" ");
    for (int left = random.nextInt(random.nextInt(8) == 0 ? 200 : 9); left > 0; left--) {
      text.add(word());
    }
    return text.toString();
  }

  private static Mapping richMapping() {
    var fields = new ArrayList<>(Mapping.DEFAULT.fields());
    fields.add(
        new Mapping.Field("body.english", "body", Mapping.Type.TEXT, Mapping.Analysis.ENGLISH));
    fields.add(Mapping.Field.of("pages", Mapping.Type.LONG));
    fields.add(Mapping.Field.of("fee", Mapping.Type.DOUBLE));
    return new Mapping(fields, 1.4f, 0.6f);
  }
}
