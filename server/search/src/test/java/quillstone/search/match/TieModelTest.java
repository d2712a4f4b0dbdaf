package quillstone.search.match;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.apache.lucene.util.BytesRef;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quillstone.index.analysis.DocumentAnalyzer;
import quillstone.index.buffer.WriteBuffer;
import quillstone.index.format.WrittenSegment;
import quillstone.index.io.Section;
import quillstone.index.segment.Deletions;
import quillstone.index.segment.DocWindow;
import quillstone.index.segment.FieldIndex;
import quillstone.index.segment.SegmentView;
import quillstone.model.document.Key;
import quillstone.model.schema.Mapping;
import quillstone.search.TestSegments;
import quillstone.search.account.SearchAccount;

class TieModelTest {
  private static final int FREQUENCIES = 24;
  private static final int DOCUMENTS = FREQUENCIES * 60;

  @ParameterizedTest(name = "average length {0}")
  @ValueSource(floats = {9, 42, 300})
  void itRemovesTiesAndNeverADocumentThatScoresMore(float averageLength) {
    FieldIndex body = bodies();
    var bm25 = new Bm25(new Bm25.Weight(3, 1.2f, 0.75f, averageLength), body);
    Matcher root = new DisjunctionMatcher(List.of(term("v", bm25), term("x", bm25)), 1);
    float[] scores = new float[DOCUMENTS];
    for (int doc = 0; doc < DOCUMENTS; doc++) {
      scores[doc] = root.score(doc, Precision.EXACT);
    }
    int removedItself = 0;
    for (int doc = 0; doc < DOCUMENTS; doc++) {
      var model = new TieModel(root, doc);
      DocWindow removed = DocWindow.of(DOCUMENTS, _ -> true);
      model.retainNoBetter(removed);
      removedItself += removed.contains(doc) && model.bound == scores[doc] ? 1 : 0;
      removed.retainIf(other -> scores[other] > model.bound);
      assertThat(removed.count()).as("better than document %d", doc).isZero();
    }
    assertThat(removedItself).isGreaterThan(DOCUMENTS / 3);
  }

  private static Matcher term(String text, Bm25 bm25) {
    return TermMatcher.of(
        new Workspace(SearchAccount.alone()),
        requireNonNull(bm25.field.postings(new BytesRef(text))),
        bm25,
        false);
  }

  private static int frequency(int doc) {
    return 1 + doc % FREQUENCIES;
  }

  private static FieldIndex bodies() {
    Mapping mapping = Mapping.DEFAULT;
    var buffer = new WriteBuffer(mapping, null);
    var analyzer = new DocumentAnalyzer(mapping);
    for (int doc = 0; doc < DOCUMENTS; doc++) {
      String text = "v ".repeat(frequency(doc)) + "x ".repeat(doc / FREQUENCIES);
      byte[] source = ("{\"body\":\"" + text + "\"}").getBytes(UTF_8);
      buffer.add(Key.of("d" + (10_000 + doc), 1), analyzer.analyze(source));
    }
    var view = new SegmentView(buffer.snapshot(), Deletions.NONE);
    var segment =
        new WrittenSegment(mapping, Section.of(TestSegments.write(mapping, List.of(view))));
    return requireNonNull(segment.field(mapping.numberOf("body")));
  }
}
