package quillstone.checker.load;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import quillstone.checker.history.Read;
import quillstone.checker.history.Receipt;
import quillstone.checker.history.Result;
import quillstone.checker.history.Result.Bucket;
import quillstone.checker.history.Result.Coverage;
import quillstone.checker.history.Result.Hit;
import quillstone.checker.history.Result.Page;

/**
 * Reduces one item of an answer to what the history keeps. Each method throws if a field is missing
 * or a text is not exactly what some put sent.
 */
record Answers(Documents documents) {
  Read read(int key, int status, JsonNode answer) {
    if (!answer.has("found")) {
      require(status != 200 && status != 404, "a GET says neither found nor not found");
      return Read.nothing(status);
    }
    require(documents.keyOf(answer.required("_id").asText()) == key, "a GET has another id");
    return answer.get("found").asBoolean()
        ? new Read(200, put(key, answer.required("_source")), answer.required("_version").asLong())
        : Read.nothing(404);
  }

  Result result(int status, JsonNode answer) {
    if (status != 200) {
      require(
          !answer.has("coverage") || coverage(answer).partial(), "a complete answer is an error");
      return new Result(status, null);
    }
    int took = answer.path("took").asInt();
    if (answer.has("count")) {
      long count = answer.get("count").asLong();
      return new Result(200, new Page(took, coverage(answer), count, true, List.of(), List.of()));
    }
    JsonNode total = answer.requiredAt("/hits/total");
    return new Result(
        200,
        new Page(
            took,
            coverage(answer),
            total.required("value").asLong(),
            total.required("relation").asText().equals("eq"),
            answer.requiredAt("/hits/hits").valueStream().map(this::hit).toList(),
            answer.at("/aggregations/puts/buckets").valueStream().map(this::bucket).toList()));
  }

  /** The receipts of this run in a page of takedowns. */
  List<Receipt> receipts(JsonNode page) {
    return page.required("receipts")
        .valueStream()
        .filter(receipt -> documents.owns(receipt.required("_id").asText()))
        .map(
            receipt ->
                new Receipt(
                    documents.keyOf(receipt.get("_id").asText()),
                    documents.writeOfLabel(receipt.required("reason").asText()),
                    receipt.hasNonNull("erased")))
        .toList();
  }

  private static Coverage coverage(JsonNode answer) {
    JsonNode coverage = answer.required("coverage");
    JsonNode shards = answer.required("_shards");
    return new Coverage(
        coverage.required("partial").asBoolean(),
        answer.required("timed_out").asBoolean(),
        coverage.required("covered").asText(),
        coverage.required("missing").asText(),
        shards.required("total").asInt(),
        shards.required("successful").asInt(),
        shards.required("failed").asInt());
  }

  private Hit hit(JsonNode hit) {
    int key = documents.keyOf(hit.required("_id").asText());
    long snippet = 0;
    if (hit.has("highlight")) {
      String text = hit.requiredAt("/highlight/body/0").asText();
      String plain = text.replace("<em>", "").replace("</em>", "");
      snippet = documents.writeOfLabel(plain.substring(0, plain.indexOf(' ')));
      require(plain.equals(documents.body(key, snippet)), "a snippet is no put's text");
    }
    return new Hit(
        key,
        put(key, hit.required("_source")),
        hit.required("_shard").asInt(),
        hit.required("_version").asLong(),
        snippet);
  }

  private Bucket bucket(JsonNode bucket) {
    String label = bucket.required("key").asText();
    return new Bucket(
        documents.keyOfLabel(label),
        documents.writeOfLabel(label),
        bucket.required("doc_count").asLong());
  }

  /** The put that sent this source, which may be filtered down to its title. */
  private long put(int key, JsonNode source) {
    String title = source.required("title").asText();
    long write = documents.writeOfLabel(title);
    require(
        source.size() == 1
            ? title.equals(documents.label(key, write))
            : source.equals(documents.source(key, write)),
        "a source is no put's text");
    return write;
  }

  static void require(boolean condition, String problem) {
    if (!condition) {
      throw new IllegalArgumentException(problem);
    }
  }
}
