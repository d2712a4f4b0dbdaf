/**
 * A backup as files. It holds each id's latest version as the <em>write</em> that makes it again,
 * and nothing of the cluster that it came from: no index, stamp or placement.
 */
package quillstone.records.backup;
