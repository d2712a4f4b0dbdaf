package quillstone.checker.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import org.junit.jupiter.api.Test;
import quillstone.checker.history.Read;

class AnswersTest {
  private final Documents documents = new Documents("q");
  private final Answers answers = new Answers(documents);

  @Test
  void aDocumentNamesItsPut() {
    assertThat(read(documents.source(7, 42))).isEqualTo(new Read(200, 42, 3));
  }

  @Test
  void aMixtureOfTwoPutsIsRejected() {
    JsonNode mixture = documents.source(7, 42).put("body", documents.body(7, 41));
    assertThatIllegalArgumentException().isThrownBy(() -> read(mixture));
  }

  @Test
  void theDocumentOfAnotherKeyIsRejected() {
    assertThatIllegalArgumentException().isThrownBy(() -> read(documents.source(8, 42)));
  }

  @Test
  void theIdBeforeTheFirstSortsBeforeIt() {
    assertThat(documents.id(-1)).isLessThan(documents.id(0));
  }

  private Read read(JsonNode source) {
    var answer = JsonNodeFactory.instance.objectNode();
    answer.put("_id", documents.id(7)).put("found", true).put("_version", 3).set("_source", source);
    return answers.read(7, 200, answer);
  }
}
