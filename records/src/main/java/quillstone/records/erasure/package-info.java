/**
 * Takes the text of taken-down documents off the disks, and says so in their receipts.
 *
 * <p>Each data node's {@link Eraser} makes a <em>pass</em> over its index and its log twice in each
 * allowed period, and whenever a replica has recovered. That needs nobody else. One coordinator's
 * {@link Registrar} has every node make a pass and report, and only then amends the receipts.
 * Neither remembers anything across a restart: the work left to do is read off the data.
 */
package quillstone.records.erasure;
