package quillstone.postings.recent;

import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.apache.lucene.index.BinaryDocValues;
import org.apache.lucene.index.ByteVectorValues;
import org.apache.lucene.index.DocValuesSkipIndexType;
import org.apache.lucene.index.DocValuesSkipper;
import org.apache.lucene.index.DocValuesType;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.FieldInfos;
import org.apache.lucene.index.FloatVectorValues;
import org.apache.lucene.index.IndexOptions;
import org.apache.lucene.index.LeafMetaData;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.PointValues;
import org.apache.lucene.index.SortedDocValues;
import org.apache.lucene.index.SortedNumericDocValues;
import org.apache.lucene.index.SortedSetDocValues;
import org.apache.lucene.index.StoredFieldVisitor;
import org.apache.lucene.index.StoredFields;
import org.apache.lucene.index.TermVectors;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.VectorEncoding;
import org.apache.lucene.index.VectorSimilarityFunction;
import org.apache.lucene.search.AcceptDocs;
import org.apache.lucene.search.KnnCollector;
import org.apache.lucene.util.Bits;
import org.apache.lucene.util.Version;
import org.jspecify.annotations.Nullable;
import quillstone.postings.row.FieldNumbers;
import quillstone.postings.row.Row;

/**
 * A snapshot of recent documents as Lucene's queries and a fold read it. Thread-safe, and need not
 * be closed. Text has positions and norms, keywords have terms and sorted-set values, and numbers
 * have sorted-numeric values. There are no points, stored fields or deletions.
 */
public final class RecentReader extends LeafReader {
  private final RecentSnapshot snapshot;
  private final IntFunction<@Nullable Terms> terms;
  private final FieldNumbers fields;
  private volatile @Nullable FieldInfos fieldInfos;

  RecentReader(RecentSnapshot snapshot) {
    this(
        snapshot,
        field -> snapshot.field(field).termCount() == 0 ? null : new RecentTerms(snapshot, field));
  }

  /**
   * @param terms opens a field's terms, if it has any
   */
  RecentReader(RecentSnapshot snapshot, IntFunction<@Nullable Terms> terms) {
    this.snapshot = snapshot;
    this.terms = terms;
    fields = snapshot.fields();
  }

  /**
   * A reader of only these documents, renumbered from 0, for {@code IndexWriter.addIndexes}. The
   * first slice of a snapshot sorts its terms. After that the cost is that of the slice's tokens.
   */
  public LeafReader slice(int[] risingDocuments) {
    return new Slice(snapshot, risingDocuments).reader();
  }

  /** How many terms, distinct keywords or numbers the field has. */
  public int length(int document, String field) {
    Row row = row(document);
    return row.seek(fields.of(field)) ? row.length() : 0;
  }

  @Override
  public int maxDoc() {
    return snapshot.size();
  }

  @Override
  public int numDocs() {
    return snapshot.size();
  }

  @Override
  public @Nullable Terms terms(String name) {
    int field = fields.of(name);
    return field == FieldNumbers.UNMAPPED ? null : terms.apply(field);
  }

  @Override
  public @Nullable NumericDocValues getNormValues(String name) {
    int field = fields.of(name);
    return fields.isText(field) ? new RowValues(snapshot, field).norms() : null;
  }

  @Override
  public @Nullable SortedSetDocValues getSortedSetDocValues(String name) {
    int field = fields.of(name);
    return fields.isKeyword(field) ? new RowValues(snapshot, field).keywords() : null;
  }

  @Override
  public @Nullable SortedNumericDocValues getSortedNumericDocValues(String name) {
    int field = fields.of(name);
    return fields.isNumeric(field) ? new RowValues(snapshot, field).numbers() : null;
  }

  @Override
  public FieldInfos getFieldInfos() {
    FieldInfos infos = fieldInfos;
    if (infos == null) {
      infos =
          new FieldInfos(
              IntStream.range(0, fields.size()).mapToObj(this::info).toArray(FieldInfo[]::new));
      fieldInfos = infos;
    }
    return infos;
  }

  @Override
  public LeafMetaData getMetaData() {
    return new LeafMetaData(Version.LATEST.major, Version.LATEST, null, false);
  }

  @Override
  public StoredFields storedFields() {
    return new StoredFields() {
      @Override
      public void document(int document, StoredFieldVisitor visitor) {}
    };
  }

  @Override
  public TermVectors termVectors() {
    return TermVectors.EMPTY;
  }

  @Override
  public @Nullable Bits getLiveDocs() {
    return null;
  }

  @Override
  public @Nullable NumericDocValues getNumericDocValues(String field) {
    return null;
  }

  @Override
  public @Nullable BinaryDocValues getBinaryDocValues(String field) {
    return null;
  }

  @Override
  public @Nullable SortedDocValues getSortedDocValues(String field) {
    return null;
  }

  @Override
  public @Nullable DocValuesSkipper getDocValuesSkipper(String field) {
    return null;
  }

  @Override
  public @Nullable PointValues getPointValues(String field) {
    return null;
  }

  @Override
  public @Nullable FloatVectorValues getFloatVectorValues(String field) {
    return null;
  }

  @Override
  public @Nullable ByteVectorValues getByteVectorValues(String field) {
    return null;
  }

  @Override
  public void searchNearestVectors(String field, float[] target, KnnCollector to, AcceptDocs of) {}

  @Override
  public void searchNearestVectors(String field, byte[] target, KnnCollector to, AcceptDocs of) {}

  @Override
  public @Nullable CacheHelper getCoreCacheHelper() {
    return null;
  }

  @Override
  public @Nullable CacheHelper getReaderCacheHelper() {
    return null;
  }

  @Override
  public void checkIntegrity() {}

  @Override
  protected void doClose() {}

  private Row row(int document) {
    return new Row().wrap(snapshot.row(document));
  }

  private FieldInfo info(int field) {
    IndexOptions indexed = IndexOptions.NONE;
    DocValuesType values = DocValuesType.SORTED_NUMERIC;
    if (fields.isText(field)) {
      indexed = IndexOptions.DOCS_AND_FREQS_AND_POSITIONS;
      values = DocValuesType.NONE;
    } else if (fields.isKeyword(field)) {
      indexed = IndexOptions.DOCS;
      values = DocValuesType.SORTED_SET;
    }
    return new FieldInfo(
        fields.name(field),
        field,
        /* storeTermVector= */ false,
        /* omitNorms= */ fields.isKeyword(field),
        /* storePayloads= */ false,
        indexed,
        values,
        DocValuesSkipIndexType.NONE,
        /* dvGen= */ -1,
        Map.of(),
        /* pointDimensionCount= */ 0,
        /* pointIndexDimensionCount= */ 0,
        /* pointNumBytes= */ 0,
        /* vectorDimension= */ 0,
        VectorEncoding.FLOAT32,
        VectorSimilarityFunction.EUCLIDEAN,
        /* softDeletesField= */ false,
        /* isParentField= */ false);
  }
}
