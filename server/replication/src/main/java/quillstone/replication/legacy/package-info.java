/** Reads what only earlier releases stored: the provisional writes of 6880e6d3. */
package quillstone.replication.legacy;
