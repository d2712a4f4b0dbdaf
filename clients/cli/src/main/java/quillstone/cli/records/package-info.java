/** The commands for takedowns, their receipts, and backups. */
package quillstone.cli.records;
