package quillstone.bench;

import java.time.Duration;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;
import quillstone.bench.cluster.Fault;
import quillstone.bench.cluster.FaultTable;
import quillstone.bench.workload.QueryMix;
import quillstone.bench.workload.Share;

/** Reads the values of options. */
final class Converters {
  private Converters() {}

  /** How an enum's constant is written on the command line. */
  static String label(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  private static <E extends Enum<E>> E labelled(E[] constants, String text) {
    return Stream.of(constants)
        .filter(constant -> label(constant).equals(text))
        .findAny()
        .orElseThrow(
            () -> expected("one of " + Stream.of(constants).map(Converters::label).toList()));
  }

  private static Matcher matching(String pattern, String text, String example) {
    Matcher matcher = Pattern.compile(pattern).matcher(text);
    if (!matcher.matches()) {
      throw expected(example);
    }
    return matcher;
  }

  private static TypeConversionException expected(String what) {
    return new TypeConversionException("expected " + what);
  }

  static final class ToDuration implements ITypeConverter<Duration> {
    @Override
    public Duration convert(String text) {
      Matcher parts = matching("(\\d{1,6})(ms|s|m)", text, "a time such as 500ms, 30s or 5m");
      long amount = Long.parseLong(parts.group(1));
      return switch (parts.group(2)) {
        case "ms" -> Duration.ofMillis(amount);
        case "s" -> Duration.ofSeconds(amount);
        default -> Duration.ofMinutes(amount);
      };
    }
  }

  static final class ToShare implements ITypeConverter<Share> {
    @Override
    public Share convert(String text) {
      Matcher parts =
          matching("(\\d{1,4})/([1-9]\\d{0,3})", text, "a driver and their number: 2/4");
      return new Share(Integer.parseInt(parts.group(1)) - 1, Integer.parseInt(parts.group(2)));
    }
  }

  static final class ToRow implements ITypeConverter<FaultTable.Row> {
    @Override
    public FaultTable.Row convert(String text) {
      return labelled(FaultTable.Row.values(), text);
    }
  }

  static final class ToMix implements ITypeConverter<QueryMix.Kind> {
    @Override
    public QueryMix.Kind convert(String text) {
      return labelled(QueryMix.Kind.values(), text);
    }
  }

  static final class ToFault implements ITypeConverter<Fault> {
    @Override
    public Fault convert(String text) {
      return labelled(Fault.values(), text);
    }
  }
}
