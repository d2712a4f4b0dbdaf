package quillstone.bench.report;

import quillstone.bench.check.Violation;

/** The kinds of server that can be driven. */
public enum Engine {
  QUILLSTONE,
  OPENSEARCH;

  /** OpenSearch does not promise fresh answers, so its stale ones are only counted. */
  public boolean isFaultedBy(Violation.Kind kind) {
    return this == QUILLSTONE || !kind.isStaleness();
  }
}
