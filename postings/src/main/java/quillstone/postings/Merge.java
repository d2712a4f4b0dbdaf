package quillstone.postings;

import java.util.List;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;
import quillstone.postings.row.FieldNumbers;
import quillstone.postings.segment.PackedSegment;
import quillstone.postings.segment.Packing;
import quillstone.postings.segment.Totals;

/** Packs the live documents of some segments into one. Only {@link #pack} runs outside the lock. */
final class Merge {
  private final List<HeldSegment> sources;
  private final List<FixedBitSet> deadAtStart;
  private final Totals others;
  private final Packing packing;

  Merge(FieldNumbers fields, List<HeldSegment> sources, Totals others) {
    this.sources = sources;
    this.others = others;
    deadAtStart = sources.stream().map(source -> source.dead().share()).toList();
    packing = new Packing(fields);
    sources.forEach(source -> source.setMerging(true));
  }

  List<HeldSegment> sources() {
    return sources;
  }

  /** Null if no document is left. */
  @Nullable PackedSegment pack() {
    for (int i = 0; i < sources.size(); i++) {
      FixedBitSet dead = deadAtStart.get(i);
      packing.add(sources.get(i).segment(), document -> !dead.get(document));
    }
    return packing.isEmpty() ? null : packing.pack(others);
  }

  /** The packed segment, less the documents that died while it was being packed. */
  HeldSegment catchUp(PackedSegment packed) {
    var dead = new DeadDocuments(packed.size());
    for (int document = 0; document < packed.size(); document++) {
      if (sources.get(packing.sourceOf(document)).dead().contains(packing.oldNumberOf(document))) {
        dead.kill(document);
      }
    }
    return new HeldSegment(packed, dead);
  }
}
