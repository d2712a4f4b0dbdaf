package quillstone.model.wire;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks an optional component of a record, which a reader that does not know it skips.
 *
 * <p>While it holds its empty value it takes no bytes, and bytes that lack it are read as that
 * value: null if the component is {@code @Nullable}, and otherwise zero, false, or an empty string,
 * list or map.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.RECORD_COMPONENT)
public @interface Added {
  /** The component's tag. It is unique within the record, and is never used again. */
  int value();
}
