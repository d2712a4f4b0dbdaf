package quillstone.api.query;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.apache.lucene.search.QueryVisitor;
import org.jspecify.annotations.Nullable;
import quillstone.model.search.Query;

/** A plain word in what a parser of Lucene's builds, until {@link LooseWords} replaces it. */
final class LooseWord extends org.apache.lucene.search.Query {
  private final String text;
  private final Fields fields;
  private final Set<Query> omitters;
  private final List<Query> readings = new ArrayList<>(1);

  /** Its query by itself is null if no field makes a term of it. */
  LooseWord(Context context, String text, Fields fields, @Nullable Query alone) {
    this.text = text;
    this.fields = fields;
    this.omitters = Omissions.omitters(context, fields, text);
    if (alone != null) {
      readings.add(alone);
    }
  }

  String text() {
    return text;
  }

  Fields fields() {
    return fields;
  }

  /** See {@link Omissions#omitters}. */
  Set<Query> omitters() {
    return omitters;
  }

  void alsoFoundBy(Query reading) {
    readings.add(reading);
  }

  /** The documents that the index shows to have it. */
  Query found() {
    return readings.isEmpty() ? Queries.NONE : Queries.joined(readings, false);
  }

  @Override
  public String toString(String field) {
    return text;
  }

  @Override
  public void visit(QueryVisitor visitor) {
    visitor.visitLeaf(this);
  }

  @Override
  public boolean equals(Object other) {
    return this == other;
  }

  @Override
  public int hashCode() {
    return text.hashCode();
  }
}
