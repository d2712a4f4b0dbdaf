/** Runs a cluster on this machine and breaks it, as far as docs/promises.md says that it may be. */
package quillstone.checker.fault;
