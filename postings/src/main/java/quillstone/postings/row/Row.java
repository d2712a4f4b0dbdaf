package quillstone.postings.row;

import java.util.Arrays;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorSpecies;
import org.apache.lucene.util.ArrayUtil;

/**
 * A reusable cursor over one row, owned by one thread.
 *
 * <p>A row is a part for each field that has a value. A part is a header (the field's number and
 * kind, its size in units, its length) and then either {@link Codes} or numbers in rising order.
 */
public final class Row {
  static final int HEADER_UNITS = 5;
  static final int NUMBER_UNITS = 4;
  static final int NUMERIC = 0x8000;

  private static final VectorSpecies<Short> UNITS = ShortVector.SPECIES_PREFERRED;

  private short[] units = new short[0];
  private short[] buffer = units;
  private int limit;
  private int start;
  private int end;
  private int at;

  /** Moves to before the first part of this row. */
  public Row wrap(short[] row) {
    return open(row, row.length);
  }

  /** Like {@link #wrap}, for a row that the caller then copies into the array returned. */
  public short[] buffer(int size) {
    // The spare room lets the last vector of a count be read whole.
    buffer = ArrayUtil.grow(buffer, size + UNITS.length() * 2);
    open(buffer, size);
    return buffer;
  }

  /** How many units the whole row has. */
  public int size() {
    return limit;
  }

  /** One byte of each unit of the whole row: the one that lies so many bits up. */
  public byte[] bytes(int shift) {
    byte[] bytes = new byte[limit];
    for (int i = 0; i < bytes.length; i++) {
      bytes[i] = (byte) (units[i] >> shift);
    }
    return bytes;
  }

  /** Moves to the next part, if there is one. */
  public boolean nextField() {
    if (end == limit) {
      return false;
    }
    start = end + HEADER_UNITS;
    end = start + integer(start - 4);
    at = start;
    return true;
  }

  /** Moves to the field's part, if it has one. */
  public boolean seek(int field) {
    end = 0;
    while (nextField()) {
      if (field() == field) {
        return true;
      }
    }
    return false;
  }

  public int field() {
    return units[start - HEADER_UNITS] & (NUMERIC - 1);
  }

  public boolean isNumeric() {
    return (units[start - HEADER_UNITS] & NUMERIC) != 0;
  }

  /** How many terms or numbers the part holds. */
  public int length() {
    return integer(start - 2);
  }

  public long number(int index) {
    int first = start + index * NUMBER_UNITS;
    return (long) integer(first) << 32 | Integer.toUnsignedLong(integer(first + 2));
  }

  /** Whether the field has a number from min to max, both included. Moves to its part. */
  public boolean hasNumberIn(int field, long min, long max) {
    for (int i = seek(field) ? length() - 1 : -1; i >= 0; i--) {
      if (number(i) <= max) {
        return number(i) >= min;
      }
    }
    return false;
  }

  /** Writes the part's remaining tokens from an index on, and returns the index after the last. */
  public int readTokens(int[] tokens, int from) {
    int next = from;
    while (hasToken()) {
      tokens[next++] = nextToken();
    }
    return next;
  }

  public boolean hasToken() {
    return at < end;
  }

  /** A term's number, or minus the width of a gap. */
  public int nextToken() {
    int unit = Short.toUnsignedInt(units[at++]);
    if (unit >= Codes.FIRST_LEAD) {
      return Codes.term(unit, units[at++]);
    }
    return unit >= Codes.FIRST_TERM ? unit - Codes.FIRST_TERM : -unit;
  }

  /** How often the part holds these {@link Codes}: a term's frequency, or an exact phrase's. */
  public int count(short[] codes, int size) {
    int stop = end - (size - 1);
    int count = 0;
    int from = start;
    if (size == 1) {
      for (; from <= stop - UNITS.length(); from += UNITS.length()) {
        count += ShortVector.fromArray(UNITS, units, from).eq(codes[0]).trueCount();
      }
    }
    // Where the first and the last unit both fit, those between nearly always do too.
    int lastVector = Math.min(stop - 1, units.length - (size - 1) - UNITS.length());
    for (; from <= lastVector; from += UNITS.length()) {
      long hits =
          ShortVector.fromArray(UNITS, units, from)
              .eq(codes[0])
              .and(ShortVector.fromArray(UNITS, units, from + size - 1).eq(codes[size - 1]))
              .toLong();
      for (; hits != 0; hits &= hits - 1) {
        int found = from + Long.numberOfTrailingZeros(hits);
        count += found < stop ? occurs(codes, size, found) : 0;
      }
    }
    for (; from < stop; from++) {
      count += units[from] == codes[0] ? occurs(codes, size, from) : 0;
    }
    return count;
  }

  /**
   * How often the part has these terms at these distances from the first, whatever lies between.
   */
  public int countSpaced(int[] terms, int[] distances) {
    int count = 0;
    while (hasToken()) {
      if (nextToken() == terms[0]) {
        int resume = at;
        count += restFollows(terms, distances) ? 1 : 0;
        at = resume;
      }
    }
    return count;
  }

  private boolean restFollows(int[] terms, int[] distances) {
    int distance = 0;
    for (int i = 1; i < terms.length; i++) {
      int token = -1;
      while (distance < distances[i] && hasToken()) {
        token = nextToken();
        distance += token < 0 ? -token : 1;
      }
      if (distance != distances[i] || token != terms[i]) {
        return false;
      }
    }
    return true;
  }

  private int occurs(short[] codes, int size, int from) {
    return size == 1 || Arrays.equals(units, from, from + size, codes, 0, size) ? 1 : 0;
  }

  private Row open(short[] row, int size) {
    units = row;
    limit = size;
    end = 0;
    return this;
  }

  private int integer(int index) {
    return units[index] << 16 | Short.toUnsignedInt(units[index + 1]);
  }
}
