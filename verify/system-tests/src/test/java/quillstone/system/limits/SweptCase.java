package quillstone.system.limits;

import static quillstone.system.limits.SweptRequest.each;

import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.DoubleFunction;
import quillstone.http.Limits;

/**
 * A request that reaches two or three limits.
 *
 * @param definition of the index that it needs, or empty
 * @param atShare gives the request with each count at that share of its maximum
 */
record SweptCase(String name, String definition, DoubleFunction<SweptRequest> atShare) {
  private enum OfDefinition {
    FIELDS,
    LONG_NAMES,
    COPIES,
    SYNONYMS,
    FILTERS,
    META,
    ALIASES
  }

  private enum OfAnalysis {
    GRAMS,
    FILTERS,
    REPLACEMENTS,
    TRANSFORM
  }

  /** No document grows with a heap beyond this. */
  private static final long AMPLE_HEAP_BYTES = 1280L << 20;

  /**
   * @param index a name that is free, and that the caller deletes afterwards
   */
  static SweptCase draw(Random random, SweptIndices indices, String index, long heapBytes) {
    return switch (random.nextInt(12)) {
      case 0, 1 -> bulk(random, index, heapBytes);
      case 2 -> definition(random, index);
      case 3 -> random.nextBoolean() ? analysis(random) : read(random, indices);
      default -> search(random, indices);
    };
  }

  private static SweptCase search(Random random, SweptIndices indices) {
    var limits = some(EnumSet.allOf(ExtremeSearch.Limit.class), random);
    // These multiply the others, so they come more often.
    switch (random.nextInt(6)) {
      case 0, 1 -> limits.add(ExtremeSearch.Limit.SEARCHES);
      case 2 -> limits.add(ExtremeSearch.Limit.INDICES);
      default -> {}
    }
    return new SweptCase("search " + limits, "", share -> ExtremeSearch.of(limits, indices, share));
  }

  private static SweptCase bulk(Random random, String index, long heapBytes) {
    var extremes =
        new Extremes(some(EnumSet.complementOf(EnumSet.of(Extremes.Limit.INDICES)), random));
    long seed = random.nextLong();
    boolean updates = random.nextInt(3) == 0;
    return new SweptCase(
        (updates ? "updates " : "bulk ") + extremes,
        extremes.definition(),
        share -> {
          long mostChars = (long) (share * Math.min(100 << 20, heapBytes / 16));
          var actions = new ArrayList<String>();
          for (String source : extremes.sources(Math.min(heapBytes, AMPLE_HEAP_BYTES), seed)) {
            String id = "{'_id':'d" + actions.size() + "'}}\n";
            actions.add(
                updates
                    ? "{'update':" + id + "{'doc_as_upsert':true,'doc':" + source + "}\n"
                    : "{'index':" + id + source + "\n");
          }
          var body = new StringBuilder();
          for (int i = 0; i < Math.min(100_000, actions.size() + extremes.takedowns()); i++) {
            String action =
                i < actions.size()
                    ? actions.get(i)
                    : "{'takedown':{'_id':'%s','reason':'%s'}}\n"
                        .formatted(extremes.takedownId(i), extremes.reason());
            body.append(i == 0 || body.length() + action.length() <= mostChars ? action : "");
          }
          return new SweptRequest("POST", "/" + index + "/_bulk", body.toString());
        });
  }

  private static SweptCase definition(Random random, String index) {
    var limits = some(EnumSet.allOf(OfDefinition.class), random);
    return new SweptCase(
        "definition " + limits,
        "",
        share -> new SweptRequest("PUT", "/" + index, definition(limits, index, share)));
  }

  private static String definition(Set<OfDefinition> limits, String index, double share) {
    int fields = limits.contains(OfDefinition.FIELDS) ? (int) (1000 * share) : 2;
    String name = "f".repeat(limits.contains(OfDefinition.LONG_NAMES) ? 1000 : 1);
    int copies =
        limits.contains(OfDefinition.COPIES) ? Math.min(fields - 1, (int) (400 * share)) : 0;
    int synonyms = limits.contains(OfDefinition.SYNONYMS) ? (int) (700 * Math.sqrt(share)) : 2;
    int filters = limits.contains(OfDefinition.FILTERS) ? (int) Math.ceil(32 * share) : 1;
    int meta = limits.contains(OfDefinition.META) ? (int) (99_000 * share) : 0;
    int aliases = limits.contains(OfDefinition.ALIASES) ? (int) (4000 * share) : 0;
    String targets = each(copies, i -> "'" + name + (fields - 1 - i) + "'");
    int copying = Math.min(fields - copies, Limits.BODY_BYTES / (1 + targets.length()));
    return ("{'settings':{'analysis':{'filter':{'same':{'type':'synonym_graph','synonyms':['%s']}},"
            + "'analyzer':{'default':{'tokenizer':'standard','filter':[%s]}}}},"
            + "'mappings':{'_meta':{'note':'%s'},'properties':{%s}},'aliases':{%s}}")
        .formatted(
            each(synonyms, "w%d"::formatted),
            each(filters, _ -> "'same'"),
            "m".repeat(meta),
            each(
                fields,
                i ->
                    "'%s%d':{'type':'text','copy_to':[%s]}"
                        .formatted(name, i, i < copying ? targets : "")),
            each(
                aliases,
                i -> "'" + index + "-" + i + "':{'filter':{'multi_match':{'query':'a'}}}"));
  }

  private static SweptCase analysis(Random random) {
    var limits = some(EnumSet.allOf(OfAnalysis.class), random);
    String filters =
        each(limits.contains(OfAnalysis.FILTERS) ? 30 : 1, _ -> "'keyword_repeat'")
            + (limits.contains(OfAnalysis.GRAMS) ? ",{'type':'ngram','max_gram':50}" : "")
            + (limits.contains(OfAnalysis.TRANSFORM)
                ? ",{'type':'icu_transform','id':'Any-Latin'}"
                : "");
    String replacements =
        each(
            limits.contains(OfAnalysis.REPLACEMENTS) ? 32 : 0,
            _ -> "{'type':'pattern_replace','pattern':'(.{1,20})(.)','replacement':'$2$1'}");
    return new SweptCase(
        "analysis " + limits,
        "",
        share ->
            new SweptRequest(
                "POST",
                "/_analyze",
                "{'tokenizer':'whitespace','char_filter':[%s],'filter':[%s],'text':'%s'}"
                    .formatted(
                        replacements,
                        filters,
                        ("\u6cd5".repeat(4) + " ").repeat((int) (20_000 * share)))));
  }

  private static SweptCase read(Random random, SweptIndices indices) {
    if (random.nextBoolean()) {
      List<String> paths = List.of("/_field_caps?fields=*", "/_mapping", "/_alias", "/_stats");
      String path = paths.get(random.nextInt(paths.size()));
      return new SweptCase("read " + path, "", _ -> new SweptRequest("GET", path, ""));
    }
    return new SweptCase(
        "read of large documents through aliases",
        "",
        share ->
            new SweptRequest(
                "POST",
                "/_mget",
                "{'docs':["
                    + each(
                        (int) (1000 * share),
                        i -> "{'_index':'view" + i % indices.count() + "','_id':'" + i % 40 + "'}")
                    + "]}"));
  }

  private static <E extends Enum<E>> EnumSet<E> some(EnumSet<E> limits, Random random) {
    var shuffled = new ArrayList<>(limits);
    Collections.shuffle(shuffled, random);
    return EnumSet.copyOf(shuffled.subList(0, 2 + random.nextInt(2)));
  }
}
