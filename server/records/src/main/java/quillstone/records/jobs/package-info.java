/**
 * Long jobs on many documents, which clients know as tasks. A job runs on virtual threads of the
 * coordinator that was asked, and ends with it. Each is safe to ask for again.
 */
package quillstone.records.jobs;
