package quillstone.model.search;

/** A value that hits are sorted or counted by. */
public sealed interface Value {
  /** A date or number in the form that the mapping indexes. */
  record Numeric(long value) implements Value {}

  record Text(String value) implements Value {}

  record Score(float value) implements Value {}

  record Missing() implements Value {}
}
