/** What tests of every module may use. */
@NullMarked
package quillstone.testkit;

import org.jspecify.annotations.NullMarked;
