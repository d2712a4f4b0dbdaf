package quillstone.http;

/**
 * The heap for what one answer is built of. A handler takes it as it builds or gathers anything
 * that the size of its request does not bound. All is given back once the answer is rendered.
 * Thread-safe.
 */
public interface AnswerRoom {
  /** One thing that the answer needs. */
  interface Part {
    /** Holds so much from now on, or throws a 429, or a 400 if the answer could never fit. */
    void resize(long bytes);

    /** The same, for so much more. */
    void add(long bytes);
  }

  Part newPart();

  /** Throws the 400 again, if some part has had it. */
  void requireNeverOutgrown();
}
