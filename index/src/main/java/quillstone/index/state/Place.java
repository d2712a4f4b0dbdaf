package quillstone.index.state;

import quillstone.index.disk.Held;
import quillstone.index.disk.Segment;

/** Where an id's version is. */
public sealed interface Place {
  Held held();

  record InMemory(Entry held, boolean frozen) implements Place {}

  record OnDisk(Segment segment, int row) implements Place {
    @Override
    public Held held() {
      return segment.rows().get(row);
    }
  }
}
