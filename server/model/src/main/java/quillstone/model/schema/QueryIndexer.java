package quillstone.model.schema;

import java.util.Collection;
import java.util.ServiceLoader;

/**
 * Gives the terms by which a saved search is found. Only the API can read one, so that provides
 * this as a service.
 */
public interface QueryIndexer {
  /** It never throws, since the write has been acknowledged. Any thread may call it. */
  Collection<String> termsOf(Mapping mapping, byte[] query);

  /** That of the process, which is loaded with the first saved search. */
  final class Provided {
    static final QueryIndexer INSTANCE =
        ServiceLoader.load(QueryIndexer.class).findFirst().orElseThrow();

    private Provided() {}
  }
}
