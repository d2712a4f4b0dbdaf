package quillstone.scatter.message;

import quillstone.model.search.Finding;
import quillstone.model.search.Task;

/** Joins the parts of one task as they come, and keeps the result within the limit on text. */
public final class PartMerger {
  private final Task task;
  private Part merged;
  private long addedTextBytes;

  public PartMerger(Task task) {
    this.task = task;
    merged = Part.none(task);
  }

  public Part merged() {
    return merged;
  }

  public void add(Part part) {
    merged = merged.plus(part, task);
    addedTextBytes += part.finding().textBytes();
    // Measuring what is left of it reads every hit, and a wide cluster sends a hundred parts.
    if (addedTextBytes > Finding.MAX_TEXT_BYTES) {
      merged = merged.withinTextLimit();
    }
  }
}
