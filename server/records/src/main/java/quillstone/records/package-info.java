/**
 * What an archive must be able to show and to get back: receipts, erasure and backups.
 *
 * <p>None of it has stored state of its own. A receipt is the body of its takedown, so it is as
 * safe as the takedown is. A <em>listing</em> reads a shard from a replica that has proved itself
 * fresh, as a query does, and serves both the export of receipts and backups. <em>Erasure</em> is
 * done by each node alone, and then written into the receipt as a greater version of the takedown.
 */
package quillstone.records;
