package quillstone.model.search;

import java.util.ServiceLoader;
import quillstone.model.schema.Mapping;

/** Reads an alias's filter for a shard. Only the API can, so that provides this as a service. */
public interface FilterReader {
  /**
   * The filter without drafts. It matches nothing if the mapping cannot run it. Any thread may call
   * it.
   */
  Query read(Mapping mapping, String filter, long nowMillis);

  /** That of the process, which is loaded when a shard first has a {@link Query.LaterFields}. */
  final class Provided {
    static final FilterReader INSTANCE =
        ServiceLoader.load(FilterReader.class).findFirst().orElseThrow();

    private Provided() {}
  }
}
