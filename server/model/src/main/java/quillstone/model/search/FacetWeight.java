package quillstone.model.search;

import quillstone.model.wire.Codec;

/** About the heap that a facet takes at a node that has been sent it. See {@link SearchWeight}. */
public final class FacetWeight {
  private static final Codec<Facet> CODEC = Codec.of(Facet.class);
  private static final long FACET_BYTES = 64;

  private FacetWeight() {}

  public static long of(Facet facet) {
    return facet instanceof Facet.Filtered(Query filter, Facet inner)
        ? SearchWeight.of(filter) + of(inner)
        : withoutFilters(facet);
  }

  /** Its own values, such as a {@code missing} key, may be long. */
  static long withoutFilters(Facet facet) {
    return switch (facet) {
      case Facet.Filtered(_, Facet inner) -> withoutFilters(inner);
      case Facet.Nested(Facet outer, Facet inner) -> withoutFilters(outer) + withoutFilters(inner);
      case Facet.OrMissing _, Facet.Composite _ -> FACET_BYTES + CODEC.encode(facet).length;
      default -> FACET_BYTES + facet.field().length();
    };
  }
}
