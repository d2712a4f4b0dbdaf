package quillstone.model.wire;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * The number that stands for a case of a sealed type, or for an enum constant, in encoded values.
 * It is unique within its type, never changes, and is never used again. Tags from -64 to 63 take
 * one byte.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.TYPE, ElementType.FIELD})
public @interface Tag {
  int value();
}
