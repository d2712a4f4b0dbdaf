/**
 * Takes the text of taken-down documents off the disks, and says so in their receipts. A takedown
 * is <em>open</em> until its receipt says that.
 *
 * <p>Each data node's {@link Eraser} makes a <em>pass</em> over its index and its log twice in each
 * allowed period, and whenever a replica has recovered. That needs nobody else. A node that has
 * lost a shard is its <em>former holder</em> until its {@link Purger} has removed all of it. One
 * coordinator's {@link Registrar} asks the replicas what their passes have covered, and amends the
 * receipts. None of them remembers anything across a restart, and no clock decides anything but
 * when to try.
 */
package quillstone.records.erasure;
