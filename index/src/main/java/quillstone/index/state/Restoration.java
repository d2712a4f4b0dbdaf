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
  private int restored;
  private boolean hasPostings;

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
    hasPostings = file.postings() != null;
    var draft = new Draft(file.terms(), file.postings());
    for (RowsFile.Document document : file.documents()) {
      Label label = document == null ? null : claims.claim(document);
      documents += document == null ? 0 : 1;
      if (document != null && label != null) {
        draft.add(label, document.row());
      } else {
        draft.skip();
      }
    }
    restored = draft.documents();
    return restored == 0 ? null : draft;
  }

  @Override
  public void packedAs(PackedSegment segment) {
    files.adopt(segment, new RowsFiles.Saved(name, documents, hasPostings), restored);
  }
}
