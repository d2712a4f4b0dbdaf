package quillstone.control.state;

import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/**
 * What a restore must remember of the lineages that it has made one, so that the operator's word on
 * one of them never comes to cover the others.
 *
 * @param sides the ids of the members that each had
 * @param vouched the ids of the collections whose documents the backup's takedowns may remove
 */
public record RestoreRelatives(List<List<Integer>> sides, List<Integer> vouched) {
  static final RestoreRelatives NONE = new RestoreRelatives(List.of(), List.of());

  RestoreRelatives joining(List<Integer> side) {
    return new RestoreRelatives(Stream.concat(sides.stream(), Stream.of(side)).toList(), vouched);
  }

  /** With these, and those that were in one lineage with them before the restore. */
  RestoreRelatives vouchingFor(List<Integer> ids) {
    Stream<List<Integer>> theirs = sides.stream().filter(side -> !Collections.disjoint(side, ids));
    return new RestoreRelatives(
        sides,
        Stream.concat(Stream.of(vouched, ids), theirs)
            .flatMap(List::stream)
            .distinct()
            .sorted()
            .toList());
  }
}
