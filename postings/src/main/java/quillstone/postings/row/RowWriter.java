package quillstone.postings.row;

import java.util.Arrays;
import java.util.function.IntUnaryOperator;
import org.apache.lucene.util.ArrayUtil;

/** Writes one {@link Row} after another, a part at a time. Owned by one thread. */
public final class RowWriter {
  private short[] units = new short[512];
  private int size;
  private int start;
  private int length;

  public void beginField(int field, boolean numeric) {
    reserve(Row.HEADER_UNITS);
    units[size] = (short) (numeric ? field | Row.NUMERIC : field);
    size += Row.HEADER_UNITS;
    start = size;
    length = 0;
  }

  /** Adds a term's number, or minus the width of a gap. */
  public void token(int token) {
    if (token >= 0) {
      reserve(2);
      size = Codes.write(token, units, size);
      length++;
      return;
    }
    for (int gap = -token; gap > 0; gap -= Codes.FIRST_TERM - 1) {
      reserve(1);
      units[size++] = (short) Math.min(gap, Codes.FIRST_TERM - 1);
    }
  }

  /** Adds a number that is no less than the field's last. */
  public void number(long value) {
    reserve(Row.NUMBER_UNITS);
    setInteger(size, (int) (value >>> 32));
    setInteger(size + 2, (int) value);
    size += Row.NUMBER_UNITS;
    length++;
  }

  public void endField() {
    setInteger(start - 4, size - start);
    setInteger(start - 2, length);
  }

  /** Copies a row that has just been opened, giving its terms the numbers of another dictionary. */
  public void renumber(Row row, IntUnaryOperator newNumber) {
    while (row.nextField()) {
      beginField(row.field(), row.isNumeric());
      if (row.isNumeric()) {
        for (int i = 0; i < row.length(); i++) {
          number(row.number(i));
        }
      } else {
        while (row.hasToken()) {
          int token = row.nextToken();
          token(token < 0 ? token : newNumber.applyAsInt(token));
        }
      }
      endField();
    }
  }

  /** Returns the row, and starts the next. */
  public short[] finish() {
    short[] row = Arrays.copyOf(units, size);
    size = 0;
    return row;
  }

  private void reserve(int more) {
    if (size + more > units.length) {
      units = ArrayUtil.grow(units, size + more);
    }
  }

  private void setInteger(int index, int value) {
    units[index] = (short) (value >>> 16);
    units[index + 1] = (short) value;
  }
}
