package quillstone.node.practice;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import quillstone.client.Client;
import quillstone.client.Request;
import quillstone.client.Response;
import quillstone.model.schema.Mapping;

/** Loads a {@link Stage}, and then sends it searches with writes among them. Not thread-safe. */
final class PracticeClient implements AutoCloseable {
  private static final int DOCUMENTS = 3_000;

  private static final int BULK_DOCUMENTS = 100;
  private static final int WRITE_ONE_IN = 5;
  private static final int ERRAND_ONE_IN = 50;
  private static final int REPEAT_ONE_IN = 6;
  private static final int REMEMBERED = 8;
  private static final int LEARN_ONE_IN = 4;

  private static final String TITLES = "\"_source\":[\"title\"],\"track_total_hits\":false,";
  private static final String COUNT_OF_ALL =
      "{\"size\":0,\"track_total_hits\":true,\"timeout\":\"10s\",\"query\":{\"match_all\":{}}}";
  private static final String FULL_PAGE =
      """
      "_source":["title"],"track_total_hits":true,\
      "highlight":{"fields":{"body":{}},"fragment_size":150,"number_of_fragments":2},\
      "aggs":{"sources":{"terms":{"field":"source"}},\
      "years":{"date_histogram":{"field":"published","calendar_interval":"year"}}},\
      """;

  private final Stage stage;
  private final SplittableRandom random;
  private final MadeUpArchive archive;
  private final QueryMaker queries;
  private final String[] recent = new String[REMEMBERED];
  private Client client;

  /** The ids that are in use are the latest so many, less those that were removed. */
  private int ids;

  private long version;
  private boolean writing = true;

  PracticeClient(Stage stage, SplittableRandom random) {
    this.stage = stage;
    this.random = random;
    archive = new MadeUpArchive(random);
    queries = new QueryMaker(random);
    client = new Client(stage.client());
  }

  void setWriting(boolean on) {
    writing = on;
  }

  /** Drops its connections, with any request on them, so that new ones are accepted. */
  void reconnect() {
    client.close();
    client = new Client(stage.client());
  }

  CompletableFuture<Response> sendNext() {
    if (ids < DOCUMENTS) {
      return bulk(BULK_DOCUMENTS);
    }
    if (random.nextInt(ERRAND_ONE_IN) == 0) {
      return errand();
    }
    return writing && random.nextInt(WRITE_ONE_IN) == 0 ? write() : client.search(search());
  }

  /** A rare request shares most of its code with the usual ones, and would throw that away. */
  private CompletableFuture<Response> errand() {
    String path = client.collectionPath();
    byte[] query = ("{\"query\":" + queries.next() + "}").getBytes(UTF_8);
    return client.send(
        switch (random.nextInt(16)) {
          case 0 -> Request.read("/metrics");
          case 1 -> Request.read("/_cluster/health");
          case 2 -> Request.read(path + "/_count");
          case 3, 4 -> Request.read(path + "/_count", query);
          case 5, 6 -> Request.read(path + "/_search?size=0", query);
          case 7, 8 -> Request.read(path + "/_search?timeout=1s&_source=false", query);
          case 9, 10 -> Request.read(path + "/_search?size=3&q=nenaq+OR+sesa");
          case 11 -> Request.read(path + "/_search", COUNT_OF_ALL.getBytes(UTF_8));
          default -> Request.read(path + "/_search?search_type=dfs_query_then_fetch", query);
        });
  }

  private String search() {
    int place = random.nextInt(REMEMBERED);
    if (recent[place] == null || random.nextInt(REPEAT_ONE_IN) > 0) {
      String page =
          switch (random.nextInt(32)) {
            case 0, 1 -> FULL_PAGE;
            case 2 -> TITLES + "\"sort\":[{\"published\":\"desc\"}],";
            case 3 -> "\"size\":5,";
            case 4 -> TITLES + "\"from\":10,\"size\":10,";
            case 5 -> "\"_source\":false,\"version\":false,\"timeout\":\"250ms\",";
            case 6, 7, 8, 9, 10, 11, 12 -> TITLES;
            default -> "\"size\":20,\"version\":true," + TITLES;
          };
      recent[place] = "{" + page + "\"query\":" + queries.next() + "}";
    }
    return recent[place];
  }

  private CompletableFuture<Response> write() {
    String id = "d-" + (ids - 1 - random.nextInt(DOCUMENTS));
    return switch (random.nextInt(32)) {
      case 0, 1, 2 -> client.delete(id, ++version);
      case 3 -> client.delete(id);
      case 4, 5 -> client.takedown(id, "practice");
      case 6, 7 -> client.get(id);
      case 8 -> bulk(random.nextInt(50) == 0 ? BULK_DOCUMENTS : 2);
      case 9, 10, 11 -> client.put("d-" + ids++, source().getBytes(UTF_8), ++version);
      case 12, 13, 14, 15, 16 -> client.put(id, source().getBytes(UTF_8));
      default -> client.put(id, source().getBytes(UTF_8), ++version);
    };
  }

  private CompletableFuture<Response> bulk(int documents) {
    var lines = new StringBuilder();
    for (int i = 0; i < documents; i++) {
      lines.append("{\"index\":{\"_id\":\"d-").append(ids++).append("\"}}\n");
      lines.append(source()).append('\n');
    }
    String target = client.collectionPath() + "/_bulk";
    return client.send(Request.write("POST", target, lines.toString().getBytes(UTF_8)));
  }

  private String source() {
    String source = archive.source();
    if (!queries.hasWords() || random.nextInt(LEARN_ONE_IN) == 0) {
      Passage.of(Mapping.DEFAULT, source.getBytes(UTF_8)).ifPresent(queries::learn);
    }
    return source;
  }

  @Override
  public void close() {
    client.close();
  }
}
