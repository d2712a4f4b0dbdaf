package quillstone.engine.match;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quillstone.engine.segment.FieldIndex;
import quillstone.engine.segment.Segment;

/** A compiled part of a query, which is the same for every segment. */
interface Clause {
  Clause NONE = _ -> null;

  /** The documents of a segment from one up to another. No others will be asked about. */
  record Scope(Segment segment, int from, int to) {
    /** The matchers of those clauses that may match here. */
    List<Matcher> bindAll(List<Clause> clauses) {
      var matchers = new ArrayList<Matcher>(clauses.size());
      for (Clause clause : clauses) {
        Matcher matcher = clause.bind(this);
        if (matcher != null) {
          matchers.add(matcher);
        }
      }
      return matchers;
    }
  }

  /** A clause that looks at one field. */
  interface OnField {
    @Nullable Matcher bind(FieldIndex field, Scope scope);
  }

  /** Null if it is plain that nothing there matches. */
  @Nullable Matcher bind(Scope scope);
}
