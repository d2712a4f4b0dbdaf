/**
 * The work behind the writes: {@link Folds}, {@link Merges}, {@link Commits} and the {@link
 * Scrubber}. Only these threads write to the disk, so a stalled disk delays no search.
 */
package quillstone.index.upkeep;
