package quillstone.api.query;

import java.util.List;
import quillstone.model.search.ProximityRule.Connector;

/** Words that the connectors of legal research join, as in {@code (car OR auto!) /5 accident}. */
sealed interface ConnectorChain {
  /** One word, or those of a phrase, with any signs that stand apart beside it. */
  record Words(List<TypedWord> words) implements ConnectorChain {}

  record Either(List<ConnectorChain> alternatives) implements ConnectorChain {}

  /** Operands with a connector between each two. Those are all of one passage, or of none. */
  record Joined(List<ConnectorChain> operands, List<Connector> connectors)
      implements ConnectorChain {}
}
