package quillstone.control.wire;

import java.util.List;
import quillstone.model.freshness.Mark;

/**
 * A controller's word that its log, past the index and up to its bound, changes no seat and adds no
 * marks but these. Those entries may never be committed, and a mark too many only costs time.
 */
public record UnappliedMarks(long afterIndex, List<Mark> marks) {}
