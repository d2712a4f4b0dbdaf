package quillstone.index.disk;

import java.io.IOException;
import org.apache.lucene.util.BytesRef;

/** One version that the node holds, in memory or in a segment. */
public interface Held {
  BytesRef id() throws IOException;

  Row row() throws IOException;

  /** The body as {@link Bodies#pack} left it. */
  byte[] packedBody() throws IOException;

  default byte[] body() throws IOException {
    return Bodies.unpack(packedBody());
  }
}
