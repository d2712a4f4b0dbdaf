package quillstone.search.table;

import java.util.Arrays;

/** The different keys of one field of one document, and how often each occurs. */
final class DocumentKeys {
  private static final int USUAL_KEYS = 1 << 11;

  private static final int BYTES_PER_KEY = 6 * Integer.BYTES;

  /** In order of arrival. */
  int[] handles = new int[USUAL_KEYS];

  int[] frequencies = new int[USUAL_KEYS];
  int count;

  /** Open addressing: a key's index plus the base. Anything lower is free, so none is cleared. */
  private int[] slots = new int[4 * USUAL_KEYS];

  private int base = 1;

  /** It also lets go of the room that a very long text took. */
  void clear() {
    base += count;
    count = 0;
    if (handles.length > 16 * USUAL_KEYS || base > Integer.MAX_VALUE / 2) {
      resize(USUAL_KEYS);
    }
  }

  void add(int handle) {
    int slot = slotOf(handle);
    if (slots[slot] >= base) {
      frequencies[slots[slot] - base]++;
      return;
    }
    slots[slot] = base + count;
    handles[count] = handle;
    frequencies[count++] = 1;
    if (count == handles.length) {
      TableHeap.requireRoomFor(2L * count * BYTES_PER_KEY);
      resize(2 * count);
    }
  }

  private int slotOf(int handle) {
    int mask = slots.length - 1;
    int slot = (handle * 0x9E3779B9) >>> Integer.numberOfLeadingZeros(mask);
    while (slots[slot] >= base && handles[slots[slot] - base] != handle) {
      slot = (slot + 1) & mask;
    }
    return slot;
  }

  private void resize(int keys) {
    handles = Arrays.copyOf(handles, keys);
    frequencies = Arrays.copyOf(frequencies, keys);
    slots = new int[4 * keys];
    base = 1;
    for (int i = 0; i < count; i++) {
      slots[slotOf(handles[i])] = base + i;
    }
  }
}
