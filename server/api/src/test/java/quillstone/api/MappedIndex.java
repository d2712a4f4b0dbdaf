package quillstone.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import quillstone.api.RawClient.Reply;
import quillstone.api.mapping.MappingJson;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.schema.Mapping;
import quillstone.model.store.SoleCollection;

/** A {@link Served} index with one field, {@code f}. JSON is written with single quotes. */
final class MappedIndex implements AutoCloseable {
  final MemoryArchive archive;
  private final Served served;

  /** Each text is a document, whose id is its place. */
  MappedIndex(String analysis, String field, String... texts) throws IOException {
    this(
        "{'settings':{'analysis':{%s}},'mappings':{'properties':{'f':{%s}}}}"
            .formatted(analysis, field),
        1);
    for (int id = 0; id < texts.length; id++) {
      Reply reply = served.client.call("PUT /archive/_doc/" + id, "{'f':'" + texts[id] + "'}");
      assertThat(reply.status()).as(reply.body()).isEqualTo(201);
    }
  }

  private MappedIndex(String json, int shards) throws IOException {
    Mapping mapping = MappingJson.parse(json.replace('\'', '"').getBytes(UTF_8));
    var spec = new CollectionSpec("archive", shards, mapping);
    archive = new MemoryArchive(spec);
    served = Served.through(_ -> new SoleCollection(spec, archive, archive));
  }

  /** An empty one of three shards, with any fields. */
  static MappedIndex of(String definition) throws IOException {
    return new MappedIndex(definition, 3);
  }

  Reply call(String line, String body) throws IOException {
    return served.client.call(line, body);
  }

  /** The members of {@code analysis} in the mapping that ships for legal text. */
  static String legalAnalysis() throws IOException {
    Path file = Path.of(System.getProperty("quillstone.home"), "docs/legal-mapping.json");
    String object = new ObjectMapper().readTree(file.toFile()).at("/settings/analysis").toString();
    return object.substring(1, object.length() - 1);
  }

  List<Integer> hits(String query) throws IOException {
    Reply reply = served.client.call("POST /archive/_search", "{'size':99,'query':" + query + "}");
    assertThat(reply.status()).as("%s: %s", query, reply.body()).isEqualTo(200);
    return reply.at("/hits/hits").findValuesAsText("_id").stream()
        .map(Integer::valueOf)
        .sorted()
        .toList();
  }

  @Override
  public void close() throws IOException {
    served.close();
  }
}
