package quillstone.api.query;

import quillstone.http.ApiException;
import quillstone.model.schema.Mapping;
import quillstone.model.search.DraftResolver;
import quillstone.model.search.FilterReader;
import quillstone.model.search.Query;
import quillstone.model.search.Statistics;

/** Reads an alias's filter as a coordinator would, if it had the shard's mapping. */
public final class ShardFilterReader implements FilterReader {
  @Override
  public Query read(Mapping mapping, String filter, long nowMillis) {
    try {
      // The only drafts that a filter keeps are those of its scores, which nobody sees.
      return new DraftResolver(Statistics.NONE, Statistics.NONE)
          .resolve(new QueryParser(mapping, nowMillis).usable(filter));
    } catch (ApiException _) {
      return new Query.MatchNone();
    }
  }
}
