/** Turns CourtListener's bulk files of court opinions into the NDJSON that {@code load} takes. */
package quillstone.bench.opinions;
