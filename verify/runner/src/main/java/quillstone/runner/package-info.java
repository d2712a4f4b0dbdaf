/**
 * What {@code bin/test} runs. It builds once, and then runs <i>jobs</i> side by side, longest
 * first. A job is one process: a test class or a part of one, the linters, or a run of the promise
 * checker. Most share the cores, and start only while enough of them are idle. Those that judge a
 * real deadline run last, on cores of their own. See docs/internals/testing.md.
 *
 * <p>The launcher runs this package from source, before anything is built. Only {@link
 * quillstone.runner.TestClassMain} may use a library.
 */
package quillstone.runner;
