package quillstone.store.legacy;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import quillstone.model.document.Head;
import quillstone.model.wire.Codec;
import quillstone.model.wire.MalformedException;
import quillstone.store.disk.IndexFolder;

/** Where aaed9320 listed the puts that failed to index, a line for each. The manifest now does. */
public final class UnindexedFile {
  public static final String NAME = "unindexed.1";

  private static final Codec<Head> CODEC = Codec.of(Head.class);

  private UnindexedFile() {}

  public static List<Head> read(IndexFolder folder) throws IOException {
    var puts = new ArrayList<Head>();
    for (String line : Files.readAllLines(folder.path().resolve(NAME), ISO_8859_1)) {
      try {
        puts.add(CODEC.decode(ByteBuffer.wrap(Base64.getDecoder().decode(line))));
      } catch (IllegalArgumentException | MalformedException _) {
        // The index never had the put of a torn line, so that was noted again.
      }
    }
    return puts;
  }
}
