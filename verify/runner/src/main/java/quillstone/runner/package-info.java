/**
 * What {@code bin/test} runs. It builds once, and then runs <i>jobs</i> side by side, longest
 * first. A job is one process on cores that no other job uses: a test class or a part of one, the
 * linters, or a run of the promise checker. So a test meets the same machine in a whole run as it
 * does alone. See docs/internals/testing.md.
 *
 * <p>The launcher runs this package from source, before anything is built. Only {@link
 * quillstone.runner.TestClassMain} may use a library.
 */
package quillstone.runner;
