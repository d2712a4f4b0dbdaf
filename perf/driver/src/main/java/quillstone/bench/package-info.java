/**
 * The {@code bench} command: its options, and how they become a run. See docs/internals/bench.md.
 */
package quillstone.bench;
