package quillstone.index.format;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.apache.lucene.store.ByteBuffersDataOutput;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quillstone.index.io.Section;
import quillstone.index.io.SectionInput;
import quillstone.index.io.SectionOutput;
import quillstone.index.segment.DocWindow;
import quillstone.index.segment.ImpactScale;
import quillstone.index.segment.ListPostings;
import quillstone.index.segment.PostingBatch;
import quillstone.index.segment.Postings;
import quillstone.index.segment.ScoreSums;
import quillstone.index.segment.Segment;

/**
 * Each layout gives back the list that was written, in segments far larger than other tests can
 * index, and where a term's documents crowd together as those of one court do.
 */
class PostingsLayoutTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @ParameterizedTest(name = "{0}: {2} of {1} documents, in runs of {3}")
  @CsvSource({
    "LIST, 100, 16, 1",
    "LIST, 8388608, 500, 3",
    "FLAT, 1000, 17, 1",
    "FLAT, 2000000, 130, 1",
    "FLAT, 2000000, 20000, 1",
    "FLAT, 2000000, 20000, 700",
    "FLAT, 8388608, 600, 40",
    "FLAT, 8388608, 140000, 70000",
    "BITMAP, 64, 64, 64",
    "BITMAP, 200001, 10000, 1",
    "BITMAP, 200000, 20000, 5000",
    "BITMAP, 131072, 100000, 1"
  })
  void aListAndItsTiers(PostingsLayout layout, int documents, int size, int run)
      throws IOException {
    int[] entries = draw(documents, size, run);
    assertThat(PostingsLayout.of(entries.length, documents)).isEqualTo(layout);
    Postings list = write(entries, documents);
    assertThat(list.best() != null).isEqualTo(size >= TermEntry.MIN_TIERED_POSTINGS);

    for (Postings tier = list; tier != null; tier = tier.best()) {
      int[] own = between(entries, 0, documents, tier.minImpact());
      int[] docs = new int[own.length];
      tier.readDocs(docs);
      assertThat(docs).isEqualTo(docsOf(own));
      for (int trial = 0; trial < 12; trial++) {
        int from = trial % 3 == 0 ? 0 : random.nextInt(documents);
        int to = trial % 2 == 0 ? documents : random.nextInt(from, documents) + 1;
        int minImpact = trial < 6 ? ImpactScale.MIN : random.nextInt(1, 256);
        checkRead(tier, own, from, to, minImpact);
        checkCollect(tier, own, from, to, minImpact);
        checkFind(tier, own, documents);
        checkStretches(tier, own, documents, minImpact);
      }
    }
  }

  private static void checkRead(Postings list, int[] entries, int from, int to, int minImpact) {
    var read = IntStream.builder();
    var batch = new PostingBatch(new int[PostingBatch.LENGTH]);
    for (int next = from; next < to; batch.size = 0) {
      next = list.read(next, to, minImpact, batch);
      for (int i = 0; i < batch.size; i++) {
        read.add(ListPostings.entryOf(batch.docs[i], batch.impacts[i]));
      }
    }
    assertThat(read.build().toArray()).isEqualTo(between(entries, from, to, minImpact));
  }

  private static void checkCollect(Postings list, int[] entries, int from, int to, int minImpact) {
    var window = new DocWindow(from, to);
    window.addRange(from, to);
    list.retain(window, minImpact);
    var kept = IntStream.builder();
    window.forEach(kept);
    assertThat(kept.build().toArray()).isEqualTo(docsOf(between(entries, from, to, minImpact)));
  }

  /** A window with a few short stretches, as a filter on dates leaves it. */
  private void checkStretches(Postings list, int[] entries, int documents, int minImpact) {
    int near = ListPostings.docOf(entries[random.nextInt(entries.length)]);
    int from = Math.max(0, near - random.nextInt(DocWindow.MAX_DOCS / 2)) & -Long.SIZE;
    int to = Math.min(documents, from + DocWindow.MAX_DOCS);
    var window = new DocWindow(from, to);
    for (int left = 1 << random.nextInt(7); left > 0; left--) {
      int start = left == 1 ? near : random.nextInt(from, to);
      window.addRange(start, Math.min(to, start + 1 + random.nextInt(400)));
    }
    int[] held = docsOf(between(entries, from, to, ImpactScale.MIN));
    var sums = ScoreSums.over(window);
    int[] flat = new int[ImpactScale.MAX + 1];
    Arrays.fill(flat, ScoreSums.CURVE_PARTS);
    sums.weigh(3, flat);
    list.addTo(sums);
    var summed = IntStream.builder();
    var expected = IntStream.builder();
    window.forEach(doc -> summed.add(sums.get(doc)));
    window.forEach(doc -> expected.add(Arrays.binarySearch(held, doc) < 0 ? 0 : 3));
    assertThat(summed.build().toArray()).isEqualTo(expected.build().toArray());

    int[] best = docsOf(between(entries, from, to, minImpact));
    best = Arrays.stream(best).filter(window::contains).toArray();
    list.retain(window, minImpact);
    var kept = IntStream.builder();
    window.forEach(kept);
    assertThat(kept.build().toArray()).isEqualTo(best);
  }

  /** It asks for holders, their neighbours, and documents with the same low bits. */
  private void checkFind(Postings list, int[] entries, int documents) {
    int[] held = docsOf(entries);
    int lowSpan = 1 << Character.SIZE;
    int[] offsets = {0, 0, 1, -1, lowSpan, -lowSpan};
    int[] asked =
        random
            .ints(1 << random.nextInt(10), 0, held.length)
            .map(i -> Math.floorMod(held[i] + offsets[random.nextInt(offsets.length)], documents))
            .distinct()
            .sorted()
            .toArray();
    int[] expected =
        Arrays.stream(asked).map(doc -> Math.max(-1, Arrays.binarySearch(held, doc))).toArray();
    int[] indexes = new int[asked.length];
    int[] ranks = new int[asked.length];
    int[] found = new int[asked.length];
    Arrays.fill(found, -1);
    int count = list.find(asked, asked.length, indexes, ranks);
    for (int i = 0; i < count; i++) {
      found[indexes[i]] = ranks[i];
    }
    assertThat(found).isEqualTo(expected);
    assertThat(Arrays.stream(asked).map(doc -> Math.max(-1, list.rank(doc))).toArray())
        .isEqualTo(expected);
    list.toImpacts(ranks, count);
    for (int i = 0; i < count; i++) {
      assertThat(ranks[i]).isEqualTo(ListPostings.impactOf(entries[expected[indexes[i]]]));
    }
  }

  /** The last document is always among them. */
  private int[] draw(int documents, int size, int run) {
    assertThat(documents).isLessThanOrEqualTo(Segment.MAX_DOCUMENTS);
    var set = new DocWindow(0, documents);
    for (int count = 0, start = documents - 1; count < size; start = random.nextInt(documents)) {
      for (int doc = start; doc < Math.min(documents, start + run) && count < size; doc++) {
        count += set.contains(doc) ? 0 : 1;
        set.add(doc);
      }
    }
    var entries = IntStream.builder();
    set.forEach(doc -> entries.add(ListPostings.entryOf(doc, random.nextInt(1, 256))));
    return entries.build().toArray();
  }

  private static Postings write(int[] entries, int documents) throws IOException {
    var bytes = new ByteArrayOutputStream();
    var out = new SectionOutput(bytes);
    var dictionary = new ByteBuffersDataOutput();
    new PostingsWriter(documents, out).write(entries.clone(), entries.length, 0, dictionary);
    long root = out.position();
    new PositionsWriter(out).finish(out);
    dictionary.copyTo(out);
    out.finish(root);
    var section = Section.of(MemorySegment.ofArray(bytes.toByteArray()));
    section.pin(root, section.size());
    var in = new SectionInput(section, root);
    var field = new FieldData(section, WrittenSegment.VERSION, documents, new PositionExtents(in));
    return PostingsOpener.open(field, TermEntry.read(in));
  }

  private static int[] between(int[] entries, int from, int to, int minImpact) {
    return Arrays.stream(entries)
        .filter(entry -> from <= ListPostings.docOf(entry) && ListPostings.docOf(entry) < to)
        .filter(entry -> ListPostings.impactOf(entry) >= minImpact)
        .toArray();
  }

  private static int[] docsOf(int[] entries) {
    return Arrays.stream(entries).map(ListPostings::docOf).toArray();
  }
}
