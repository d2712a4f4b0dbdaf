package quillstone.model.schema;

import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;

/** Several lists as one, without a copy of their elements. Immutable if they are. */
final class JoinedList<T> extends AbstractList<T> {
  private final List<List<T>> parts;

  /** Where each part begins, and then where the last ends. */
  private final int[] starts;

  private JoinedList(List<List<T>> parts) {
    this.parts = parts;
    starts = new int[parts.size() + 1];
    for (int i = 0; i < parts.size(); i++) {
      starts[i + 1] = Math.addExact(starts[i], parts.get(i).size());
    }
  }

  static <T> List<T> of(List<List<T>> lists) {
    List<List<T>> parts = lists.stream().filter(list -> !list.isEmpty()).toList();
    return parts.size() == 1 ? parts.getFirst() : new JoinedList<>(parts);
  }

  @Override
  public T get(int index) {
    int found = Arrays.binarySearch(starts, index);
    int part = found >= 0 ? found : -found - 2;
    return parts.get(part).get(index - starts[part]);
  }

  @Override
  public int size() {
    return starts[parts.size()];
  }
}
