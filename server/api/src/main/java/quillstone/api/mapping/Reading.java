package quillstone.api.mapping;

import java.util.Set;
import java.util.function.BiPredicate;

/**
 * How an index's analysis settings are read. See {@link quillstone.analysis.Revision}.
 *
 * @param revises false if all are read as release 5c2822c0 read them
 * @param third whether they have the third reading, unless the settings say which
 * @param kept analyzers of queries that keep that reading until they or their parts are sent
 * @param isSent by kind and name, whether a definition comes with the request, and not from storage
 */
record Reading(
    boolean revises, boolean third, Set<String> kept, BiPredicate<String, String> isSent) {
  static final Reading NEW = new Reading(true, true, Set.of(), (_, _) -> true);
  static final Reading OLD = new Reading(false, true, Set.of(), (_, _) -> true);
}
