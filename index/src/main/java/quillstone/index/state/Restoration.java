package quillstone.index.state;

import java.io.IOException;
import java.util.function.Function;
import quillstone.index.disk.RowsFile;
import quillstone.index.disk.RowsFiles;
import quillstone.postings.load.SavedRows;
import quillstone.postings.segment.Draft;
import quillstone.postings.segment.Label;
import quillstone.postings.segment.PackedSegment;

/** Takes from one saved file the rows whose versions the store holds. Owned by one thread. */
final class Restoration implements SavedRows {
  private final RowsFiles files;
  private final String name;
  private final Claims claims;
  private int documents;

  Restoration(RowsFiles files, String name, Claims claims) {
    this.files = files;
    this.name = name;
    this.claims = claims;
  }

  @Override
  public void restore(int maxDocuments, Function<Draft, PackedSegment> pack) throws IOException {
    RowsFile file = files.open(name, maxDocuments);
    if (file == null) {
      return;
    }
    try (file;
        Draft draft = file.draft()) {
      file.read(document -> offer(document, draft), draft::skip);
      if (draft.documents() > 0) {
        var saved = new RowsFiles.Saved(name, documents, file.hasPostings());
        files.adopt(pack.apply(draft), saved, draft.documents());
      }
    }
  }

  private void offer(RowsFile.Document document, Draft draft) throws IOException {
    documents++;
    Label label = claims.claim(document);
    if (label == null) {
      draft.skip();
    } else {
      draft.add(label, document.row());
    }
  }
}
