/** The {@code quillstone} command. It exits with 0 on success, 1 on failure and 2 on bad usage. */
package quillstone.cli;
