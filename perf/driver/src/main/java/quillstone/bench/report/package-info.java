/**
 * What was measured, as values that can be saved as JSON, merged across drivers and shown as text.
 * A <em>step</em> is one stretch of load at one pace.
 */
package quillstone.bench.report;
