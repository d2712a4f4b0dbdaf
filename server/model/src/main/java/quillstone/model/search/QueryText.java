package quillstone.model.search;

import java.util.List;
import java.util.ServiceLoader;
import quillstone.model.schema.Mapping;
import quillstone.model.wire.Tag;

/**
 * A query as its client wrote it, with all else that a shard needs to read it by its own mapping.
 *
 * @param nowMillis what {@code now} means in it
 * @param indexNames what a clause on {@code _index} goes by
 * @param lookedUp what its {@code more_like_this} and {@code percolate} clauses came to, in order
 */
public record QueryText(
    Kind kind, String json, long nowMillis, List<String> indexNames, List<Query> lookedUp) {
  /** Where the JSON is from. */
  public enum Kind {
    /** An alias's filter. It matches nothing if the mapping cannot run it. */
    @Tag(1)
    FILTER,
    /** A query in a search's body. */
    @Tag(2)
    BODY,
    /** An object of {@code q} and the parameters that go with it. */
    @Tag(3)
    URL
  }

  /** Only the API can read one, so that provides this as a service. Any thread may call it. */
  public interface Reader {
    /** The query without drafts. Throws {@link UnfitException}. */
    Query read(QueryText text, Mapping mapping);
  }

  /** The mapping refuses the search, as it will all later ones. The message is for the client. */
  public static final class UnfitException extends RuntimeException {
    public UnfitException(String reason) {
      super(reason, null, false, false);
    }
  }

  /** Without a time, searches that repeat are equal, and shards remember their hits. */
  public QueryText {
    nowMillis = json.contains("now") ? nowMillis : 0;
  }

  Query readBy(Mapping mapping) {
    return Provided.READER.read(this, mapping);
  }

  /** That of the process, which is loaded when a shard first needs it. */
  private static final class Provided {
    static final Reader READER = ServiceLoader.load(Reader.class).findFirst().orElseThrow();
  }
}
