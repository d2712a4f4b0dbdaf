/** Turns a JSON source into a row, the one time that a node cuts its text into terms. */
package quillstone.postings.analysis;
