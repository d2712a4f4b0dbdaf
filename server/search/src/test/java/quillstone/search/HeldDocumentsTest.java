package quillstone.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.LinkedHashMap;
import java.util.List;
import org.junit.jupiter.api.Test;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Query;
import quillstone.model.search.QueryDraft;
import quillstone.model.search.WordPattern;
import quillstone.search.account.SearchAccount;
import quillstone.search.account.SearchHeap;

class HeldDocumentsTest {
  @Test
  void aSearchThatIsRunOnEachDocumentApartHoldsOnlyOneRun() {
    var sources = new LinkedHashMap<String, byte[]>();
    for (int i = 0; i < 1000; i++) {
      String text = i % 2 == 0 ? "supreme c%d cat" : "supreme being c%d";
      sources.put("d" + i, ("{\"body\": \"" + text.formatted(i) + "\"}").getBytes(UTF_8));
    }
    var phrase = new Query.Phrase("body", List.of("supreme", "c"), List.of(0, 1), 0);
    var open =
        new Query.Draft(new QueryDraft.OpenPhrase(phrase, WordPattern.prefix("body", "c", 50)));

    try (var kept = SearchAccount.alone();
        var work = new SearchAccount(new SearchHeap(16 << 20), () -> false)) {
      var found = new HeldDocuments(Mapping.DEFAULT, sources, kept).matches(open, work);

      assertThat(found.stream()).hasSize(500).allMatch(place -> place % 2 == 0);
      assertThat(work.heldBytes()).isZero();
    }
  }
}
