package quillstone.system.limits;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static quillstone.system.harness.RunningCluster.PATIENCE;
import static quillstone.system.limits.SweptRequest.each;

import java.time.Duration;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import quillstone.system.harness.Http;

/**
 * What the {@link RequestSweep} searches: {@code wide}, with nearly 1,000 fields, large documents
 * and saved searches; its filtered aliases {@code view0} and so on; and as many small indices,
 * {@code part0} and so on.
 *
 * @param count of the aliases, and of the small indices
 */
record SweptIndices(int count) {
  static final String WIDE = "wide";

  /** No extreme request names it. */
  static final String BYSTANDER = "bystander";

  private static final String FIELDS =
      "'body':{'type':'text'},'tags':{'type':'keyword'},'kind':{'type':'keyword'},"
          + "'n':{'type':'long'},'day':{'type':'date'},'search':{'type':'percolator'}";
  private static final int MORE_FIELDS = 990;

  void create(Http http) {
    create(http, BYSTANDER, 3, FIELDS, "");
    load(http, BYSTANDER, 0, 100, SweptIndices::ordinary);

    String more = each(MORE_FIELDS, "'t%d':{'type':'text'}"::formatted);
    String filter = "{'filter':{'terms':{'tags':[" + each(1500, "'w%d'"::formatted) + ",'v%d']}}}";
    String views = each(count, i -> "'view" + i + "':" + filter.replace("%d", "" + i));
    create(http, WIDE, 3, FIELDS + "," + more, views);
    load(http, WIDE, 0, 10_000, SweptIndices::ordinary);
    load(http, WIDE, 0, 4, i -> source(i, "court ".repeat(50_000) + words(i, 100_000), 1));
    load(http, WIDE, 4, 4, i -> source(i, "court", 60_000));
    load(http, WIDE, 8, 30, _ -> "{" + each(MORE_FIELDS, "'t%d':'court w1'"::formatted) + "}");
    load(http, WIDE, 20_000, 2000, i -> "{'search':{'match':{'body':'w" + i % 200 + "'}}}");
    load(http, WIDE, 30_000, 10, i -> "{'search':{'match':{'body':'" + words(i, 1000) + "'}}}");

    for (int part = 0; part < count; part++) {
      int first = part * 1000;
      create(http, "part" + part, 1, FIELDS, "");
      load(http, "part" + part, 0, 50, i -> source(first + i, "court " + words(i, 200), 100));
    }
  }

  static String words(int first, int count) {
    return IntStream.range(first, first + count).mapToObj(i -> "w" + i).collect(joining(" "));
  }

  private static String ordinary(int number) {
    return source(number, "court " + words(number % 1000, 30), 1);
  }

  private static String source(int number, String text, int tags) {
    return "{'body':'%s','tags':[%s],'kind':'k%d','n':%d,'day':%d}"
        .formatted(
            text, each(tags, i -> "'w" + (number + i) + "'"), number % 100, number, day(number));
  }

  private static long day(int number) {
    return number % 10_000 * 86_400_000L;
  }

  private static void create(Http http, String name, int shards, String fields, String aliases) {
    String body =
        "{'settings':{'number_of_shards':%d},'mappings':{'properties':{%s}},'aliases':{%s}}"
            .formatted(shards, fields, aliases);
    Http.Reply reply = http.send("PUT", "/" + name + "?timeout=100s", body.replace('\'', '"'));
    assertThat(reply.status()).as(reply.text()).isEqualTo(200);
  }

  private static void load(
      Http http, String index, int firstId, int count, IntFunction<String> source) {
    String bulk =
        IntStream.range(firstId, firstId + count)
            .mapToObj(id -> "{'index':{'_id':'" + id + "'}}\n" + source.apply(id) + "\n")
            .collect(joining())
            .replace('\'', '"');
    String target = "/" + index + "/_bulk?filter_path=errors,items.*.error";
    await()
        .pollDelay(Duration.ZERO)
        .atMost(PATIENCE)
        .untilAsserted(
            () -> assertThat(http.post(target, bulk).text()).contains("\"errors\":false"));
  }
}
