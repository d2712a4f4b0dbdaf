package quillstone.model.search;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * What BM25 needs to know of the collection. Only live documents count, so every replica of a shard
 * gives the same numbers.
 *
 * @param documentFrequencies how many documents hold each term
 */
public record Statistics(Map<String, Field> fields, Map<Query.Term, Long> documentFrequencies) {
  public static final Statistics NONE = new Statistics(Map.of(), Map.of());

  /** How many documents have a term in the field, and how many terms they have there in all. */
  public record Field(long documents, long terms) {
    /** The share by which it differs from earlier totals. */
    public double driftSince(Field then) {
      return Math.max(
          Math.abs(documents - then.documents) / (documents + 1.0),
          Math.abs(terms - then.terms) / (terms + 1.0));
    }

    Field plus(Field other) {
      return new Field(documents + other.documents, terms + other.terms);
    }
  }

  /** The statistics of two disjoint sets of shards together. */
  public Statistics plus(Statistics other) {
    var allFields = new LinkedHashMap<>(fields);
    other.fields.forEach((name, field) -> allFields.merge(name, field, Field::plus));
    var allTerms = new LinkedHashMap<>(documentFrequencies);
    other.documentFrequencies.forEach((term, count) -> allTerms.merge(term, count, Long::sum));
    return new Statistics(allFields, allTerms);
  }

  /** These, with the other's fields and its counts of some terms. */
  public Statistics with(Statistics other, List<Query.Term> terms) {
    var allTerms = new LinkedHashMap<>(documentFrequencies);
    terms.forEach(term -> allTerms.put(term, other.documentFrequencies.getOrDefault(term, 0L)));
    var allFields = new LinkedHashMap<>(fields);
    allFields.putAll(other.fields);
    return new Statistics(allFields, allTerms);
  }

  /** Lucene's inverse document frequency. Old statistics may lack a term that now has matches. */
  public float idf(Query.Term term) {
    return idf(term.field(), documentFrequencies.getOrDefault(term, 0L));
  }

  /** That of a term of this field which so many documents hold. */
  public float idf(String fieldName, long count) {
    long holders = Math.max(1, count);
    Field field = fields.get(fieldName);
    long documents = Math.max(holders, field == null ? 0 : field.documents);
    return (float) Math.log(1 + (documents - holders + 0.5) / (holders + 0.5));
  }

  public float averageLength(String fieldName) {
    Field field = fields.get(fieldName);
    return field == null || field.documents == 0
        ? 1
        : (float) (field.terms / (double) field.documents);
  }
}
