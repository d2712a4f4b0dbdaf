package quillstone.index.search;

import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.SortedDocValues;
import org.apache.lucene.index.SortedNumericDocValues;
import org.apache.lucene.search.SortedSetSelector;
import quillstone.model.schema.Mapping;
import quillstone.model.search.SortKey;
import quillstone.model.search.Value;

/** One sort key's value for each match of a leaf, asked for in order of document. */
interface SortValues {
  Value MISSING = new Value.Missing();

  /** Enough for any field with few values, where decoding each anew would be most of the work. */
  int MAX_REMEMBERED_KEYWORDS = 4096;

  Value of(int document, float score) throws IOException;

  static SortValues of(Mapping mapping, SortKey key, Leaf leaf) throws IOException {
    return switch (key.field()) {
      case SortKey.SCORE -> (_, score) -> new Value.Score(score);
      case SortKey.ID -> (document, _) -> new Value.Text(leaf.held(document).id().utf8ToString());
      default -> isKeyword(mapping, key.field()) ? keywords(key, leaf) : numbers(key, leaf);
    };
  }

  static boolean isKeyword(Mapping mapping, String name) {
    Mapping.Field field = mapping.field(name);
    return field != null && field.type() == Mapping.Type.KEYWORD;
  }

  private static SortValues numbers(SortKey key, Leaf leaf) throws IOException {
    SortedNumericDocValues values = DocValues.getSortedNumeric(leaf.reader(), key.field());
    return (document, _) -> {
      if (!values.advanceExact(document)) {
        return MISSING;
      }
      for (int left = key.descending() ? values.docValueCount() : 1; left > 1; left--) {
        values.nextValue();
      }
      return new Value.Numeric(values.nextValue());
    };
  }

  private static SortValues keywords(SortKey key, Leaf leaf) throws IOException {
    SortedDocValues values =
        SortedSetSelector.wrap(
            DocValues.getSortedSet(leaf.reader(), key.field()),
            key.descending() ? SortedSetSelector.Type.MAX : SortedSetSelector.Type.MIN);
    Map<Integer, Value> remembered = new HashMap<>();
    return (document, _) -> {
      if (!values.advanceExact(document)) {
        return MISSING;
      }
      Value value = remembered.get(values.ordValue());
      if (value == null) {
        value = new Value.Text(values.lookupOrd(values.ordValue()).utf8ToString());
        if (remembered.size() < MAX_REMEMBERED_KEYWORDS) {
          remembered.put(values.ordValue(), value);
        }
      }
      return value;
    };
  }
}
