/**
 * The cluster's signatures on receipts and on lists of them. They are made when a receipt is read,
 * so a takedown pays nothing for them, and they cover its erasure too.
 */
package quillstone.records.signing;
