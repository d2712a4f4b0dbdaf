/** The endpoints of receipts and of backups. */
package quillstone.records.api;
