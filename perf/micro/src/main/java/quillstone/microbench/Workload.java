package quillstone.microbench;

import java.nio.file.Path;
import quillstone.bench.workload.Corpus;
import quillstone.model.document.Key;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.schema.Mapping;

/**
 * The documents of one node, and the number of shards that they are in.
 *
 * @param spacing the node has one in so many of the corpus's documents
 * @param deletedPercent how many of them are dead
 * @param folder keeps their indexes between runs
 */
record Workload(
    Corpus corpus, int documents, int shards, long spacing, int deletedPercent, Path folder) {
  Workload(Corpus corpus, int documents, int shards, Path folder) {
    this(corpus, documents, shards, 1, 0, folder);
  }

  CollectionSpec archive() {
    return new CollectionSpec("benchmark", shards, Mapping.DEFAULT);
  }

  Key key(int number) {
    return Key.of(Corpus.id(number * spacing), shards);
  }

  byte[] source(int number) {
    return corpus.source(number * spacing, 0);
  }
}
