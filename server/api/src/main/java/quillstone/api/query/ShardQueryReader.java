package quillstone.api.query;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.HashMap;
import quillstone.api.input.Options;
import quillstone.http.ApiException;
import quillstone.http.Parameters;
import quillstone.model.schema.Mapping;
import quillstone.model.search.DraftResolver;
import quillstone.model.search.Query;
import quillstone.model.search.QueryText;
import quillstone.model.search.Statistics;

/** Reads a query as a coordinator would, if it had the shard's mapping. */
public final class ShardQueryReader implements QueryText.Reader {
  @Override
  public Query read(QueryText text, Mapping mapping) {
    try {
      // The only drafts that are left are those of scores, for which there are no statistics.
      return new DraftResolver(Statistics.NONE, Statistics.NONE).resolve(parse(text, mapping));
    } catch (ApiException refusal) {
      if (text.kind() == QueryText.Kind.FILTER) {
        return new Query.MatchNone();
      }
      throw new QueryText.UnfitException(String.valueOf(refusal.getMessage()));
    }
  }

  private static Query parse(QueryText text, Mapping mapping) {
    if (text.kind() == QueryText.Kind.FILTER) {
      return new QueryParser(mapping, text.nowMillis()).usable(text.json());
    }
    var parser = new QueryParser(mapping.allowingUnmapped(), text.nowMillis()).repeating(text);
    Options holder = Options.parse("search", ("{\"query\":" + text.json() + "}").getBytes(UTF_8));
    Query read =
        text.kind() == QueryText.Kind.BODY
            ? parser.parse(holder.requiredNode("query"))
            : parser.parse(parametersOf(holder.object("query")));
    return WholeFilters.withoutLists(read, mapping);
  }

  private static Parameters parametersOf(Options object) {
    var values = new HashMap<String, String>();
    object.otherKeys().forEach(name -> values.put(name, object.required(name)));
    return new Parameters(values);
  }
}
