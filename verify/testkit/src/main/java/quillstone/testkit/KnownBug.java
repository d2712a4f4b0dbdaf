package quillstone.testkit;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import java.lang.reflect.Method;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;

/**
 * Marks a {@code @Test} that shows an open bug, and so is expected to fail an assertion. It is then
 * reported as skipped. If it passes it fails the build, so that the mark goes with the bug. Any
 * other exception is a fault of the test, and fails the build too.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(KnownBug.ExpectedFailure.class)
public @interface KnownBug {
  /** The bug's name, as in {@code journal/bugs/NAME.md}. */
  String value();

  /** Turns the outcome of a marked test around. */
  final class ExpectedFailure implements InvocationInterceptor {
    @Override
    public void interceptTestMethod(
        Invocation<Void> test, ReflectiveInvocationContext<Method> call, ExtensionContext context)
        throws Throwable {
      String bug = call.getExecutable().getAnnotation(KnownBug.class).value();
      try {
        test.proceed();
      } catch (AssertionError expected) {
        Assumptions.abort("known bug " + bug + ": " + expected.getMessage());
      }
      Assertions.fail(bug + " no longer shows. Remove its @KnownBug, and its line in the manual.");
    }
  }
}
