package quillstone.store.legacy;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import quillstone.index.io.Section;
import quillstone.index.io.SectionInput;
import quillstone.store.disk.BodyPlace;
import quillstone.store.disk.RowScanner;
import quillstone.store.disk.SourceDictionary;

/**
 * Finds the only dictionary of a segment of f9b1651 in its damaged directory.
 *
 * <p>That copy has no checksum of its own, and a wrong byte in it would change sources unnoticed.
 * So it is believed only if the sources that it unpacks train the very same dictionary again. Its
 * header has a hash of its content, which a changed one would not reproduce.
 */
public final class DictionaryFinder {
  /** What every Zstandard dictionary begins with. */
  private static final int MAGIC = 0xEC30A437;

  /** The length that comes before it takes two bytes or three. */
  private static final int MAX_LENGTH_BYTES = 3;

  private static final int SAMPLE_BYTES = 256 << 10;
  private static final int MEASURED_DOCS = 256;

  private final Section versions;

  /** By document. */
  private final List<BodyPlace> places = new ArrayList<>();

  private long rowsEnd;

  private DictionaryFinder(Section versions) {
    this.versions = versions;
  }

  /** Empty unless the dictionary is sound, and so are the sources that it was made from. */
  public static byte[] find(Section versions) throws IOException {
    var finder = new DictionaryFinder(versions);
    new RowScanner(versions).forEach(0, finder::note);
    return finder.places.isEmpty() ? new byte[0] : finder.search();
  }

  private void note(RowScanner.Row row) {
    while (places.size() < row.number()) {
      places.add(BodyPlace.NONE);
    }
    places.add(row.place());
    rowsEnd = row.end();
  }

  private byte[] search() {
    for (long at = rowsEnd; at + Integer.BYTES <= versions.size(); at++) {
      var _ = versions.trim();
      versions.check(at - MAX_LENGTH_BYTES, at + SourceDictionary.BYTES);
      if (versions.getInt(at) == MAGIC) {
        for (int lengthBytes = 2; lengthBytes <= MAX_LENGTH_BYTES; lengthBytes++) {
          byte[] candidate = bytesWithLengthAt(at - lengthBytes, at);
          if (candidate.length > 0 && trainsItself(candidate)) {
            return candidate;
          }
        }
      }
    }
    return new byte[0];
  }

  /** Empty unless a length is there, and ends where the bytes begin. */
  private byte[] bytesWithLengthAt(long lengthAt, long start) {
    try {
      var in = new SectionInput(versions, lengthAt);
      return in.readVInt() <= SourceDictionary.BYTES && in.position() == start
          ? new SectionInput(versions, lengthAt).readBytes()
          : new byte[0];
    } catch (IndexOutOfBoundsException _) {
      return new byte[0];
    }
  }

  private boolean trainsItself(byte[] candidate) {
    try (var dictionary = new SourceDictionary(candidate)) {
      return Arrays.equals(SourceDictionary.train(sample(dictionary)), candidate);
    } catch (RuntimeException _) {
      // A source is damaged, or Zstandard refuses the dictionary.
      return false;
    }
  }

  /** As f9b1651 chose it. */
  private List<byte[]> sample(SourceDictionary dictionary) {
    double meanBytes =
        shortAmong(MEASURED_DOCS).stream().mapToInt(BodyPlace::length).sum()
            / (double) Math.min(places.size(), MEASURED_DOCS);
    var sample = new ArrayList<byte[]>();
    int sampleBytes = 0;
    for (BodyPlace place : shortAmong((int) (SAMPLE_BYTES / meanBytes))) {
      sampleBytes += place.length();
      if (sampleBytes <= 2 * SAMPLE_BYTES) {
        sample.add(place.readBody(versions, dictionary));
      }
    }
    return sample;
  }

  /** The short ones among so many documents, which are spread evenly. */
  private List<BodyPlace> shortAmong(int among) {
    int docs = Math.min(among, places.size());
    return IntStream.range(0, docs)
        .mapToObj(i -> places.get((int) ((long) i * places.size() / docs)))
        .filter(place -> !BodyPlace.isLong(place.length()))
        .toList();
  }
}
