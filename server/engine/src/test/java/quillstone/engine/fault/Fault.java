package quillstone.engine.fault;

import java.io.IOException;

/** Is asked before each call to a disk, and fails it by throwing. */
public interface Fault {
  Fault NONE = (_, _, _, _) -> {};

  /** The calls that can fail. */
  enum Call {
    OPEN,
    READ,
    WRITE,
    SYNC,
    RENAME,
    UNLINK
  }

  /** The range is that of a read, and otherwise empty. */
  void before(Call call, String file, long from, long to) throws IOException;
}
