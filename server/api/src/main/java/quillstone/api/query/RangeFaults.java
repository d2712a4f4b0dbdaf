package quillstone.api.query;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quillstone.analysis.InvalidValueException;
import quillstone.api.query.ValueQueries.Bound;
import quillstone.model.schema.Mapping;
import quillstone.model.schema.Mapping.Field;
import quillstone.model.search.Query;

/** Reports the ranges to which a field's type gives another meaning than they were written with. */
record RangeFaults(Mapping mapping, DroppedClauses dropped) {
  private static final Pattern DATE_MATH = Pattern.compile("(?i)now([-+/].*)?|\\d.*\\|\\|.*");
  private static final Pattern DATE_OR_NUMBER = Pattern.compile("[-+]?\\d.*");

  /** These leave no trace in the query: each would just match nothing, or drop its format. */
  void checkWritten(String name, Bound from, Bound to, DateMath dates, boolean hasFormat) {
    if (!dropped.isStrict()) {
      return;
    }
    Field field = mapping.field(name);
    if (field == null) {
      String within = name + ".";
      if (mapping.fields().stream().anyMatch(each -> each.name().startsWith(within))) {
        report(name, "a bound, so that field must not be an object");
      }
    } else if (hasFormat && field.type().isTextual()) {
      report(name, "a bound that has a [format], so that field must be a date");
    } else {
      try {
        var _ = ValueQueries.range(field, from, to, dates);
      } catch (InvalidValueException unfit) {
        report(name, "a bound that does not fit it: " + unfit.getMessage());
      }
    }
  }

  void checkBuilt(Query query) {
    switch (query) {
      case Query.Bool bool ->
          Stream.of(bool.must(), bool.should(), bool.filter(), bool.mustNot())
              .flatMap(List::stream)
              .forEach(this::checkBuilt);
      case Query.DisMax best -> best.clauses().forEach(this::checkBuilt);
      case Query.Boost boost -> checkBuilt(boost.query());
      case Query.ConstantScore constant -> checkBuilt(constant.query());
      case Query.TermRange range -> {
        Field field = requireNonNull(mapping.field(range.field()));
        checkBound(field, range.from());
        checkBound(field, range.to());
      }
      default -> {}
    }
  }

  /** Every digit sorts before the word "now", and a text is in a range if any of its words is. */
  private void checkBound(Field field, @Nullable String bound) {
    if (bound == null) {
      return;
    }
    boolean isMath = DATE_MATH.matcher(bound).matches();
    if (isMath || (field.type() == Mapping.Type.TEXT && DATE_OR_NUMBER.matcher(bound).matches())) {
      report(
          field.name(),
          "[%s], so that field must be a %s"
              .formatted(bound, isMath ? "date" : "date, a number or a keyword"));
    }
  }

  private void report(String field, String bound) {
    dropped.unfit("compares [%s] with %s".formatted(field, bound));
  }
}
