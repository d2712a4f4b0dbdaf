package quillstone.api.document;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import quillstone.api.index.Index;
import quillstone.model.document.Change;
import quillstone.model.document.Documents;
import quillstone.model.document.Outcome;
import quillstone.model.document.Stamp;
import quillstone.model.document.Version;
import quillstone.model.document.Write;
import quillstone.model.document.WriteTerms;
import quillstone.model.runtime.HeapShare;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Answer;

class FilteredReadsTest implements Documents {
  private static final CollectionSpec SPEC = new CollectionSpec("archive", 1, Mapping.DEFAULT);

  private final byte[] source = new byte[4 << 20];
  private final List<CompletableFuture<Answer>> searches = new ArrayList<>();
  private final Index index =
      new Index(
          CollectionEntry.opening(SPEC, 0, 0),
          "{\"term\":{\"kind\":\"open\"}}",
          this,
          (_, _, _) -> {
            searches.add(new CompletableFuture<>());
            return searches.getLast();
          },
          null,
          false);

  @Test
  void documentsThatWaitForTheirSearchesAreBoundedAndAnAbsentOneIsRefusedAlike() {
    long fitting = Math.ceilDiv(HeapShare.FILTERED_READS.bytes(), source.length);
    var reads = new ArrayList<CompletableFuture<List<Outcome>>>();
    for (int i = 0; i < fitting; i++) {
      reads.add(read("large"));
    }
    var refused = List.of(read("large"), read("absent"));

    assertThat(searches).hasSize((int) fitting);
    assertThat(refused.getFirst().join()).asString().contains("too many large documents");
    assertThat(refused.getLast().join()).isEqualTo(refused.getFirst().join());

    endSearches();
    reads.forEach(CompletableFuture::join);
    var later = read("large");
    assertThat(searches).hasSize(1);
    endSearches();
    var _ = later.join();
  }

  private void endSearches() {
    searches.forEach(search -> search.complete(new Answer.Overloaded("late")));
    searches.clear();
  }

  private CompletableFuture<List<Outcome>> read(String id) {
    return FilteredReads.get(index, List.of(id), () -> 0, 1_000_000);
  }

  @Override
  public CompletableFuture<List<Outcome>> get(List<String> ids, long timeoutNanos) {
    var key = SPEC.keyOf(ids.getFirst());
    var version = new Version(false, 0, new Stamp(1, 1, 0));
    Change held = key.id().equals("large") ? new Change(key, version, source) : Change.absent(key);
    return completedFuture(List.of(new Outcome.Found(held)));
  }

  @Override
  public CompletableFuture<List<Outcome>> write(List<Write> writes, WriteTerms terms) {
    throw new UnsupportedOperationException();
  }
}
