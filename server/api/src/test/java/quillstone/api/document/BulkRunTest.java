package quillstone.api.document;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quillstone.api.document.BulkParser.Invalid;
import quillstone.api.document.BulkParser.Item;
import quillstone.api.document.BulkParser.Valid;
import quillstone.api.index.Index;
import quillstone.http.ApiException;
import quillstone.model.document.Action;
import quillstone.model.document.Write;
import quillstone.model.document.WriteTerms;
import quillstone.model.schema.Alias;
import quillstone.model.schema.CollectionEntry;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.schema.Mapping;

class BulkRunTest {
  @ParameterizedTest
  @ValueSource(strings = {"archive", "live"})
  void anItemThatIsRefusedBeforeItIsSentHoldsUpItsIdUnderEveryName(String name) {
    CollectionEntry entry =
        CollectionEntry.opening(new CollectionSpec("archive", 1, Mapping.DEFAULT), 0, 0)
            .with(Map.of("live", new Alias("", null, 0, false)));
    var index = new Index(entry, "", null, null, null, false);
    var items =
        new ArrayList<Item>(
            List.of(
                new Invalid("index", name, "1", ApiException.overloaded("busy")),
                new Valid(
                    "delete", "archive", index, new Write(Action.DELETE, "1", 0, new byte[0]))));

    var run = new BulkRun(null, new UpdateRoom(), null, () -> 0, items, WriteTerms.within(1));

    assertThat(run.run().join()).extracting(WriteResult::status).containsExactly(429);
  }
}
