package quillstone.search.match;

import static java.util.Objects.requireNonNull;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The segments that passes rank together, with one tree of matchers. Its leaves are {@link
 * GroupMatcher}s, which answer for the segment that is {@link #current}.
 */
final class SegmentGroup extends Binding {

  final Scope[] scopes;

  /** For each scope, its share of the segment's documents. It is 0 once passes have left it. */
  final float[] shares;

  int current;

  /** How many scopes passes have not left. */
  int open;

  SegmentGroup(List<Scope> members) {
    scopes = new Scope[members.size()];
    shares = new float[scopes.length];
    for (int i = 0; i < scopes.length; i++) {
      scopes[i] = members.get(i);
      shares[i] = scopes[i].docs / (float) scopes[i].segment().size();
    }
    open = scopes.length;
  }

  @Override
  @Nullable Matcher bind(Clause clause, double need) {
    clause.inPasses = super.bind(clause, need);
    return clause.inPasses;
  }

  @Override
  int segments() {
    return scopes.length;
  }

  @Override
  @Nullable Matcher bindLeaf(LeafClause leaf, double need) {
    return GroupMatcher.of(this, leaf, need);
  }

  boolean isOpen(int scope) {
    return shares[scope] > 0;
  }

  long openDocs() {
    long docs = 0;
    for (int i = 0; i < scopes.length; i++) {
      docs += isOpen(i) ? scopes[i].docs : 0;
    }
    return docs;
  }

  /** The open scope with the most documents. */
  int largest() {
    int largest = -1;
    for (int i = 0; i < scopes.length; i++) {
      largest = isOpen(i) && (largest < 0 || scopes[i].docs > scopes[largest].docs) ? i : largest;
    }
    return largest;
  }

  /** Takes a scope from the passes, and gives the binding for what they have not found in it. */
  Binding leave(int scope) {
    shares[scope] = 0;
    open--;
    return new Binding() {
      @Override
      @Nullable Matcher bind(Clause clause, double need) {
        Matcher passed = clause.inPasses;
        Matcher matcher = passed == null || passed.isSpent() ? null : super.bind(clause, need);
        if (passed != null && matcher != null) {
          matcher.bound = Math.min(matcher.bound, passed.bound);
        }
        return matcher;
      }

      @Override
      int segments() {
        return 0;
      }

      @Override
      @Nullable Matcher bindLeaf(LeafClause leaf, double need) {
        return ((GroupMatcher) requireNonNull(leaf.inPasses)).in(scope);
      }
    };
  }
}
