package quillstone.search.match;

import org.jspecify.annotations.Nullable;
import quillstone.index.segment.FieldIndex;

/** A clause with no others in it, which has a matcher of its own in each segment. */
abstract class LeafClause extends Clause {
  LeafClause(double ceiling) {
    super(ceiling);
  }

  /** A clause that looks at one field. */
  abstract static class OnField extends LeafClause {
    private final int field;

    OnField(int field, double ceiling) {
      super(ceiling);
      this.field = field;
    }

    @Override
    final @Nullable Matcher bindIn(Scope scope) {
      FieldIndex index = field < 0 ? null : scope.segment().field(field);
      return index == null ? null : bindIn(index, scope);
    }

    abstract @Nullable Matcher bindIn(FieldIndex index, Scope scope);
  }

  /** Null if nothing there matches. */
  abstract @Nullable Matcher bindIn(Scope scope);

  /**
   * Whether passes put off binding it in a few documents until they have a candidate there. It must
   * give its ceiling to every match, and bind without the thread's batch.
   */
  boolean isDeferred() {
    return false;
  }

  @Override
  final @Nullable Matcher bind(Binding binding, double need) {
    return binding.bindLeaf(this, need);
  }
}
