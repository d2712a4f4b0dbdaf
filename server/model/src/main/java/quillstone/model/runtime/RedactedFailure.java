package quillstone.model.runtime;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import quillstone.model.wire.MalformedException;

/**
 * A failure as a log may show it. Parsers and Lucene quote their input in a message, and a log
 * outlasts an erasure. So this has the classes and stack traces, and only messages of the kinds
 * that speak of files, sockets, memory and our own invariants.
 */
public final class RedactedFailure extends Exception {
  /**
   * Whether the operator has asked for searched words and whole messages in the log, which show why
   * a query was slow or failed. It is off because a log outlasts an erasure. Turn it on only to
   * debug, and delete the log afterwards. See journal/text-in-logs.md.
   */
  public static final boolean LOG_USER_TEXT = Boolean.getBoolean("quillstone.logUserText");

  /** Causes can form a cycle. */
  private static final int MAX_DEPTH = 16;

  private final String line;

  private RedactedFailure(Throwable failure, int depth) {
    super(null, depth < MAX_DEPTH ? causeOf(failure, depth) : null);
    boolean shown = failure.getMessage() == null || LOG_USER_TEXT || isSafe(failure, depth);
    line = shown ? failure.toString() : failure.getClass().getName() + ": (message withheld)";
    setStackTrace(failure.getStackTrace());
  }

  public static RedactedFailure of(Throwable failure) {
    Throwable cause = failure.getCause();
    boolean wrapper =
        failure instanceof CompletionException || failure instanceof ExecutionException;
    return new RedactedFailure(wrapper && cause != null ? cause : failure, 0);
  }

  /** One line, for a log statement that wants no stack trace. */
  public static String describe(Throwable failure) {
    return of(failure).toString();
  }

  @Override
  @SuppressWarnings("OverrideThrowableToString") // A trace must name the original class.
  public String toString() {
    return line;
  }

  private static @Nullable Throwable causeOf(Throwable failure, int depth) {
    Throwable cause = failure.getCause();
    return cause == null ? null : new RedactedFailure(cause, depth + 1);
  }

  /** A message may quote its cause's, so it is safe only if that is. */
  private static boolean isSafe(Throwable failure, int depth) {
    Throwable cause = failure.getCause();
    return (failure.getMessage() == null || isOfSafeKind(failure))
        && (cause == null || (depth < MAX_DEPTH && isSafe(cause, depth + 1)));
  }

  private static boolean isOfSafeKind(Throwable failure) {
    return switch (failure) {
      case IOException _ ->
          !failure.getClass().getName().matches(".*\\.(jackson|netty\\.handler)\\..*");
      case IllegalStateException _ -> isThrownByUs(failure);
      case UncheckedIOException _,
          CompletionException _,
          ExecutionException _,
          TimeoutException _,
          MalformedException _,
          NullPointerException _,
          IndexOutOfBoundsException _,
          VirtualMachineError _,
          LinkageError _ ->
          true;
      default -> failure.getClass().getName().matches("quillstone\\.(control|records)\\..*");
    };
  }

  private static boolean isThrownByUs(Throwable failure) {
    StackTraceElement[] trace = failure.getStackTrace();
    return trace.length > 0 && trace[0].getClassName().startsWith("quillstone.");
  }
}
