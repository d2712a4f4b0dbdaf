/**
 * Backups and lists in an object store that speaks S3. Nothing of them is staged on a local disk.
 * See journal/buckets.md.
 */
package quillstone.cli.bucket;
