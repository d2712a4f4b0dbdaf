package quillstone.index.analysis;

/** Analyzed documents that no analyzer makes. */
public final class BrokenDocuments {
  private BrokenDocuments() {}

  /** One on which a write buffer throws, once it has taken the first two fields. */
  public static AnalyzedDocument failingAtThirdField(AnalyzedDocument sound) {
    return new AnalyzedDocument(
        new AnalyzedDocument.Field[] {
          sound.field(0), sound.field(1), new AnalyzedDocument.Numbers(null)
        });
  }
}
