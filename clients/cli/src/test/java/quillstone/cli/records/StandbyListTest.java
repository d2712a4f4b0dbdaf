package quillstone.cli.records;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import org.junit.jupiter.api.Test;
import quillstone.cli.client.Connection;
import quillstone.model.schema.LineageIdentity;
import quillstone.records.backup.Origin;

class StandbyListTest {
  private static final Origin OF_SECOND_SITE =
      new Origin("b", List.of("a"), null, new LineageIdentity(List.of("a.0", "b.0")));

  @Test
  void afterFailingBackTheFirstSitesStandbyIsASuccessors() {
    StandbyList standby = ofFirstSite("a.0", "b.0");

    assertThatCode(() -> standby.requireDescent(OF_SECOND_SITE, true)).doesNotThrowAnyException();
    assertThatThrownBy(() -> standby.requireDescent(OF_SECOND_SITE, false))
        .hasMessageContaining("--list-of-successor");
  }

  @Test
  void thePredecessorsOldStandbyFitsOnNobodysWord() {
    assertThatThrownBy(() -> ofFirstSite("a.0").requireDescent(OF_SECOND_SITE, true))
        .hasMessageEndingWith("since the two parted.");
  }

  private static StandbyList ofFirstSite(String... marks) {
    ObjectNode held = JsonNodeFactory.instance.objectNode().put("of_cluster", "a");
    List.of(marks).forEach(held.putArray("lineage")::add);
    return new StandbyList(new Connection(), held);
  }
}
