package quillstone.index.state;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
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
  public @Nullable Draft read(int maxDocuments) throws IOException {
    RowsFile file = files.read(name, maxDocuments);
    if (file == null) {
      return null;
    }
    documents = file.documents().size();
    var draft = new Draft(file.terms());
    for (RowsFile.Document document : file.documents()) {
      Label label = claims.claim(document);
      if (label != null) {
        draft.add(label, document.row());
      }
    }
    return draft.isEmpty() ? null : draft;
  }

  @Override
  public void packedAs(PackedSegment segment) {
    files.adopt(name, documents, segment);
  }
}
