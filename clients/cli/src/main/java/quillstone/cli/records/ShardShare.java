package quillstone.cli.records;

import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** The shards that fall to one of several commands, as {@code --part 2/8} names them. */
record ShardShare(int number, int of) {
  static final ShardShare ALL = new ShardShare(1, 1);

  /** Reads the option. */
  static final class Parser implements ITypeConverter<ShardShare> {
    private static final Pattern FORM = Pattern.compile("([1-9][0-9]{0,4})/([1-9][0-9]{0,4})");

    @Override
    public ShardShare convert(String text) {
      var parts = FORM.matcher(text);
      if (parts.matches()) {
        var share =
            new ShardShare(Integer.parseInt(parts.group(1)), Integer.parseInt(parts.group(2)));
        if (share.number <= share.of) {
          return share;
        }
      }
      throw new TypeConversionException("expected K/N, with K from 1 to N, such as 2/8");
    }
  }

  boolean has(int shard) {
    return shard % of == number - 1;
  }
}
