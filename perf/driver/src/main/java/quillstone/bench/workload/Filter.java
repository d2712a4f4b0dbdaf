package quillstone.bench.workload;

/** A condition on a field other than the text. It adds nothing to the score. */
public sealed interface Filter {
  boolean accepts(Document document);

  /** The field {@code kind} has this value. */
  record Kind(String value) implements Filter {
    @Override
    public boolean accepts(Document document) {
      return value.equals(document.kind());
    }
  }

  /** The field {@code source} has this value. */
  record Source(String value) implements Filter {
    @Override
    public boolean accepts(Document document) {
      return value.equals(document.source());
    }
  }

  /** Two conditions at once. */
  record Both(Filter first, Filter second) implements Filter {
    @Override
    public boolean accepts(Document document) {
      return first.accepts(document) && second.accepts(document);
    }
  }

  /** Published on or between these days, counted from 1970. */
  record Published(int firstDay, int lastDay) implements Filter {
    @Override
    public boolean accepts(Document document) {
      Integer day = document.publishedDay();
      return day != null && firstDay <= day && day <= lastDay;
    }
  }
}
